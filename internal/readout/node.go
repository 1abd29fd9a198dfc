// Package readout is the readout node. It holds its boards' fragments until they
// are durable elsewhere, sends them on builders' grants and, when its turn comes, hosts the dispatcher.
package readout

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site/node"
)

// callTimeout bounds a write to a peer, and the wait for an answer that needs no work.
const callTimeout = 2 * time.Second

type readout struct {
	node.Env
	intake *intake
	duty   *duty
}

// Run is one readout node, until ctx ends.
func Run(ctx context.Context, env node.Env) error {
	r := &readout{Env: env, intake: newIntake(env)}
	defer r.intake.close()
	r.duty = newDuty(env, Buffers(r.intake.bufferOf))
	peers, err := link.Listen(env.Node.DataAddr(), env.Credentials.DataKey)
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = peers.Close() })
	group.Go(func() error { return r.intake.serve(ctx) })
	group.Go(func() error { return r.follow(ctx) })
	group.Go(func() error { r.duty.step(ctx, r.intake.heed); return nil })
	group.Go(func() error { r.duty.hear(ctx); return nil })
	group.Go(func() error { r.duty.save(ctx); return nil })
	group.Go(func() error { env.Heartbeats(ctx, r.ready, r.duty.obey); return nil })
	group.Go(func() error { r.accept(ctx, peers); return nil })
	return group.Wait()
}

func (r *readout) ready() bool { return r.intake.ready() && r.duty.ready() }

func (r *readout) accept(ctx context.Context, l net.Listener) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer func() { _ = conn.Close() }()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			if err := r.serve(ctx, link.NewSocket(conn.(*net.TCPConn))); errors.Is(err, wire.ErrMalformed) {
				r.Log.Warn("dropped a connection", "from", conn.RemoteAddr(), "error", err)
			}
		}()
	}
}

func (r *readout) serve(ctx context.Context, conn *link.Socket) error {
	in := wire.NewReader(conn)
	hello, err := wire.ReadJSON[wire.Hello](in, wire.KindHello)
	if err != nil {
		return err
	}
	if hello.Version != wire.Version {
		return fmt.Errorf("%w: %s speaks version %d, and this node %d", wire.ErrMalformed, hello.From, hello.Version, wire.Version)
	}
	switch hello.Purpose {
	case wire.ForGrants:
		return r.serveGrants(ctx, conn, in)
	case wire.ForCalls:
		return r.duty.answerCalls(conn, in)
	case wire.ForSlices:
		return r.duty.serveBuilder(ctx, conn, in, hello)
	}
	return fmt.Errorf("%w: unknown purpose %q", wire.ErrMalformed, hello.Purpose)
}
