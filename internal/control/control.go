// Package control is the control node: a member of the quorum that, while it
// leads, keeps the ledger and answers the calls of package api.
package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/control/quorum"
	"valmont.example/kestrel/internal/control/web"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
)

// Run is a control node. It returns when ctx ends.
func Run(ctx context.Context, env node.Env) error {
	listener, err := link.ListenTLS(env.Node.TLSAddr(), env.Credentials.ServerTLS())
	if err != nil {
		return fmt.Errorf("%s: %w", env.Node.Name(), err)
	}
	member := quorum.New(quorum.Config{Site: env.Site, Node: env.Node, Dir: env.Dir, Credentials: env.Credentials, Log: env.Log})
	s := &server{site: env.Site, node: env.Node, log: env.Log, hint: member.Leader}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.serve(ctx, listener) })
	group.Go(func() error { return member.Run(ctx, s.lead) })
	group.Go(func() error {
		return web.Serve(ctx, env.Node, web.Config{Site: env.Site, Credentials: env.Credentials, Control: env.Control, Log: env.Log})
	})
	group.Go(func() error {
		insideAt := time.Now()
		env.Heartbeats(ctx, func() bool {
			inside := member.InQuorum()
			if inside {
				insideAt = time.Now()
			}
			env.Metrics.Gauge("outside_quorum_s").Set(time.Since(insideAt).Seconds())
			env.Metrics.Gauge("ledger_bytes").Set(float64(member.DatabaseBytes()))
			return inside
		}, nil)
		return nil
	})
	return group.Wait()
}

// serve answers calls on a TLS listener until ctx ends.
func (s *server) serve(ctx context.Context, listener net.Listener) error {
	httpServer := &http.Server{
		Handler:           s.pointingToLeader(s.routes()),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		WriteTimeout:      time.Minute,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// pointingToLeader tells callers where the leader is, in case it has moved since
// they read their site file.
func (s *server) pointingToLeader(next http.Handler) http.Handler {
	addrs := map[string]string{}
	for _, n := range s.site.Of(site.Control) {
		addrs[n.Name()] = n.TLSAddr()
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.leader.Load() == nil {
			w.Header().Set(api.LeaderAddressHeader, addrs[s.hint()])
		}
		next.ServeHTTP(w, r)
	})
}
