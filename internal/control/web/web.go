// Package web is the control room: a read-only page, Prometheus metrics and health
// checks, which every control member serves from the leader's status.
package web

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"valmont.example/kestrel/internal/control/view"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/site"
)

//go:embed page
var files embed.FS

// Config says where to serve, and what.
type Config struct {
	Node        site.Node
	Credentials *credentials.Set
	Log         *slog.Logger
	// Status asks the leader. It is called at most once a second, and only on demand.
	Status func(context.Context) (api.Status, error)
}

// URL is the address of a control node's page.
func URL(n site.Node) string {
	if n.Loopback() {
		return "http://" + n.WebAddr() + "/"
	}
	return "https://" + n.WebAddr() + "/"
}

// Serve serves on the node's web port until ctx ends: plain HTTP on loopback, and
// anywhere else TLS, to holders of the cluster's credentials only.
func Serve(ctx context.Context, c Config) error {
	listener, err := listen(c)
	if err != nil {
		return fmt.Errorf("control room: %w", err)
	}
	return serve(ctx, c, listener)
}

func listen(c Config) (net.Listener, error) {
	if c.Node.Loopback() {
		return link.ListenTCP(c.Node.WebAddr())
	}
	return link.ListenTLS(c.Node.WebAddr(), c.Credentials.WebTLS())
}

func serve(ctx context.Context, c Config, listener net.Listener) error {
	server := &http.Server{
		Handler:        watchScrapers(c.Credentials, newHandler(&source{ctx: ctx, ask: c.Status})),
		ReadTimeout:    10 * time.Second,
		WriteTimeout:   30 * time.Second,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func newHandler(s *source) http.Handler {
	page, err := fs.Sub(files, "page")
	if err != nil {
		panic(err) // the folder is built in
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.Handle("GET /view.json", gzhttp.GzipHandler(http.HandlerFunc(s.serveView)))
	mux.Handle("GET /metrics", metricsHandler(s))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReady)
	return guard(mux)
}

// guard admits a verified certificate, or plain HTTP addressed to loopback. The
// second check stops another site's page from reading this one by pointing its own
// name at 127.0.0.1.
func guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		local := r.TLS == nil && site.IsLoopback((&url.URL{Host: r.Host}).Hostname())
		if !local && credentials.Peer(r.TLS).Role == "" {
			http.Error(w, "use a loopback address, or a reader's certificate", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

// serveView gives the last view with its age, which the page goes on counting by
// its own clock. No two machines' clocks are compared.
func (s *source) serveView(w http.ResponseWriter, _ *http.Request) {
	last := s.latest()
	reply := struct {
		View   *view.View `json:"view"`
		AgeS   float64    `json:"age_s"`
		StaleS float64    `json:"stale_s"`
	}{StaleS: staleAfter.Seconds()}
	if !last.at.IsZero() {
		reply.View, reply.AgeS = new(view.Of(last.status)), time.Since(last.at).Seconds()
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // fails only if the browser has gone
}

func (s *source) serveReady(w http.ResponseWriter, _ *http.Request) {
	if !s.latest().fresh() {
		http.Error(w, "no control leader answers", http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, "ok")
}

// watchScrapers has the site warn before a scraper's certificate ends, and all its alerts with it.
func watchScrapers(own *credentials.Set, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/metrics" {
			own.Watch(r.TLS)
		}
		next.ServeHTTP(w, r)
	})
}
