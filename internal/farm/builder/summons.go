package builder

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/link"
)

// summons is a connection that a new dispatcher has opened to this node.
type summons struct {
	from site.Node
	conn *link.Socket
	in   *wire.Reader
	done chan struct{} // closed once the builder has finished with the connection
}

// ServeSummons has the builder leave its dispatcher for the one that calls.
func (b *Builder) ServeSummons(ctx context.Context, conn *link.Socket, in *wire.Reader, _ wire.Hello) error {
	from, err := wire.ReadJSON[site.Node](in, wire.KindSummons)
	if err != nil {
		return err
	}
	s := &summons{from: from, conn: conn, in: in, done: make(chan struct{})}
	select {
	case b.summonses <- s:
		<-s.done
	case <-ctx.Done():
	}
	return nil
}

// findWork serves one dispatcher after another until ctx ends. It asks the readouts who dispatches, unless a summons comes first.
func (b *Builder) findWork(ctx context.Context, attempts *sync.WaitGroup) {
	next := b.readouts[b.Node.Index%len(b.readouts)]
	for summoned := (*summons)(nil); summoned != nil || ctx.Err() == nil; {
		serving, stop := context.WithCancel(ctx)
		interrupted := make(chan *summons, 1)
		go func() {
			defer stop()
			select {
			case s := <-b.summonses:
				interrupted <- s
			case <-serving.Done():
				interrupted <- nil
			}
		}()
		if summoned == nil {
			next = b.workFor(serving, next, attempts)
		} else {
			next = b.answer(serving, summoned, attempts)
			close(summoned.done)
		}
		stop()
		if summoned = <-interrupted; summoned == nil {
			select {
			case summoned = <-b.summonses:
			case <-time.After(b.limits.Timing.Gather + rand.N(askingSpread(b.builders, b.now()-time.Duration(b.givenAt.Load()))+1)):
			}
		}
	}
}

// askingSpread is the longest extra time that a builder waits before it asks another node for work. The builders of a large
// farm would otherwise all arrive at a new dispatcher together. A builder that has lately had a slice does not wait, since
// the beam needs it, and a summons ends any wait.
func askingSpread(builders int, idleFor time.Duration) time.Duration {
	const largeFarm, perBuilder = 100, time.Millisecond
	return min(time.Duration(max(builders-largeFarm, 0))*perBuilder, idleFor)
}

// answer works for the dispatcher that has sent a summons, and returns the node to try next.
func (b *Builder) answer(ctx context.Context, s *summons, attempts *sync.WaitGroup) site.Node {
	hello := b.hello()
	hello.Version, hello.Speaks, hello.From, hello.To = wire.Version, siteversion.Spoken(), b.Node.Name(), s.from.Name()
	if wire.Send(s.conn, wire.JSON(wire.KindHello, hello), pongWithin) != nil {
		return s.from
	}
	return b.serve(ctx, s.from, s.conn, s.in, attempts)
}
