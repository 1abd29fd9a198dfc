// Package control is the control node: a member of the quorum that keeps the ledger while it leads, and answers the
// calls of package api. Its invariant is that no reply leaves the leader before the commit on which it rests is stored
// in the quorum (package term).
package control

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/quorum"
	"valmont.example/kestrel/internal/monitor/web"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Run is a control node. It returns when ctx ends.
func Run(ctx context.Context, env node.Env) error { return RunWith(ctx, env, readNothing) }

// RunWith is Run for a member that can check a script's word that blocks have been copied out of the site.
func RunWith(ctx context.Context, env node.Env, readBack ReadBack) error {
	listener, err := listen(env.Node, env.Credentials)
	if err != nil {
		return fmt.Errorf("%s: %w", env.Node.Name(), err)
	}
	s := &server{site: env.Site, node: env.Node, log: env.Log, readBack: readBack, began: time.Now()}
	member := quorum.New(quorum.Config{
		Site: env.Site, Node: env.Node, Dir: env.Dir, Credentials: env.Credentials, Log: env.Log, Check: ledger.CheckRecord, Era: ledger.Era,
		Confirmed: s.confirmed, Vouched: s.vouched, OwnsProcess: true,
	})
	s.hint, s.handovers.to = member.Leader, member.HandOver

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.serve(ctx, listener, member.Whereabouts) })
	group.Go(func() error { return member.Run(ctx, s.lead) })
	group.Go(func() error {
		pace.Repeat(ctx, model.ClockTolerance, func(context.Context) { s.noteClock() })
		return nil
	})
	group.Go(func() error {
		return web.Serve(ctx, env.Node, web.Config{Site: env.Site, Credentials: env.Credentials, Control: env.Control, Log: env.Log})
	})
	group.Go(func() error {
		member.WatchReach(ctx, func(name string, reached bool) {
			env.Metrics.Gauge(telemetry.Labelled(model.MemberUnreached, name)).SetFlag(!reached)
		})
		return nil
	})
	group.Go(func() error {
		insideAt := time.Now()
		return env.Heartbeats(ctx, func() bool {
			inside := member.InQuorum()
			if inside {
				insideAt = time.Now()
			}
			env.Metrics.Gauge("outside_quorum_s").Set(time.Since(insideAt).Seconds())
			env.Metrics.Gauge("ledger_bytes").Set(float64(member.DatabaseBytes()))
			env.Metrics.Gauge("ledger_disk_short").SetFlag(member.DiskIsShort())
			return inside
		}, func(orders model.Orders) {
			s.noteClock()
			s.clockSteps.NoteOrders(&orders)
		}, s.callers.tell)
	})
	return group.Wait()
}

func (s *server) noteClock() {
	now := time.Now()
	s.clockSteps.Note(now, now.Sub(s.began))
}

// confirmed reports whether this member leads, with a ledger that the stores have confirmed.
func (s *server) confirmed() (confirmed bool) {
	if l := s.leader.Load(); l != nil {
		l.apply(func(lg *ledger.Ledger, _ time.Time) { confirmed = lg.Confirmed() })
	}
	return confirmed
}

func listen(n site.Node, creds *credentials.Set) (net.Listener, error) {
	config := creds.ServerTLS()
	config.NextProtos = []string{rpc.NodeProtocol, "http/1.1"}
	return link.ListenTLS(n.TLSAddr(), config)
}

// serve answers calls on a TLS listener until ctx ends.
func (s *server) serve(ctx context.Context, listener net.Listener, whereabouts func() []site.Node) error {
	server := &http.Server{Handler: s.pointingToMembers(whereabouts, rpc.RefusingLateTries(s.routes())), ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, WriteTimeout: time.Minute}
	return link.ServeHTTP(ctx, server, listener, s.log)
}

// pointingToMembers adds the members' addresses to every reply, because they may have moved since the caller read its site
// file.
func (s *server) pointingToMembers(whereabouts func() []site.Node, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, n := range whereabouts() {
			if w.Header().Add(rpc.MembersHeader, n.Name()+"="+n.TLSAddr()); s.leader.Load() == nil && n.Name() == s.hint() {
				w.Header().Set(rpc.LeaderAddressHeader, n.TLSAddr())
			}
		}
		next.ServeHTTP(w, r)
	})
}
