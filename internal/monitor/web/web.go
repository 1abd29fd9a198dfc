// Package web is the control room: a page, Prometheus metrics and health checks.
// Every control member serves them from the leader's answers, and so does `kestrel room`.
//
// Package view chooses the words and colours. The page, in page/, has no build step. Its tests
// drive Chromium if it is on PATH, and this checks its types:
//
//	npx -p typescript tsc --noEmit --checkJs --strict --target es2022 page/*.js
package web

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

// Control is the part of an userapi.Client that the control room uses.
type Control interface {
	Status(context.Context) (model.Status, error)
	Past(context.Context, time.Duration) (model.Past, error)
	Lines(context.Context) ([]model.LineRate, error)
	Menus(context.Context) ([]model.Menu, error)
	Histograms(context.Context, userapi.HistogramQuery) (model.RunHistograms, error)

	StartRun(context.Context, userapi.StartRun) (model.Run, error)
	StopRun(context.Context, ids.Run) (model.Run, error)
	SwitchMenu(context.Context, string) (model.Menu, error)
	MaskBoards(context.Context, userapi.MaskBoards) (model.Mask, error)
	Acknowledge(context.Context, string) error
}

// Config is what a control room needs.
type Config struct {
	Site        *site.Site
	Credentials *credentials.Set // those of Control
	Control     Control
	Log         *slog.Logger
}

// URL is the address of a control node's page.
func URL(n site.Node) string {
	if n.Loopback() {
		return "http://" + n.WebAddr() + "/"
	}
	return "https://" + n.WebAddr() + "/"
}

// Serve serves on a node's web port until ctx ends. On loopback it is plain HTTP,
// and anyone may look. Anywhere else it is TLS, and a certificate says who calls.
func Serve(ctx context.Context, n site.Node, c Config) error {
	listener, err := listen(n, c.Credentials)
	if err != nil {
		return fmt.Errorf("control room: %w", err)
	}
	return serve(ctx, c, listener, c.byCertificate)
}

func listen(n site.Node, creds *credentials.Set) (net.Listener, error) {
	if n.Loopback() {
		return link.ListenTCP(n.WebAddr())
	}
	return link.ListenTLS(n.WebAddr(), creds.WebTLS())
}

func (c Config) byCertificate(r *http.Request) credentials.Identity {
	if r.TLS == nil {
		return credentials.Identity{Role: credentials.Reader}
	}
	return c.Credentials.Caller(r.TLS)
}

// ServeOwn serves one user on loopback until ctx ends, with all that the user's
// credentials allow. It tells ready an address that holds a new secret, without
// which the machine's other users get nothing.
func ServeOwn(ctx context.Context, port int, c Config, ready func(url string)) error {
	listener, err := link.ListenTCP(fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return err
	}
	secret := rand.Text()
	ready(fmt.Sprintf("http://%s/#%s", listener.Addr(), secret))
	return serve(ctx, c, listener, func(r *http.Request) credentials.Identity {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+secret)) != 1 {
			return credentials.Identity{}
		}
		return c.Credentials.Identity
	})
}

func serve(ctx context.Context, c Config, listener net.Listener, identify func(*http.Request) credentials.Identity) error {
	server := &http.Server{Handler: newHandler(ctx, c, identify), ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second}
	return link.ServeHTTP(ctx, server, listener, c.Log)
}
