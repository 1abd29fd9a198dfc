package sim

// Some schedules run the product's movers, with folders on the real disk as their destinations. A mover uses goroutines,
// timers and files as it likes, so it cannot be a set of coroutines. It runs in a bubble of testing/synctest instead, whose
// clock the schedule advances, and its calls and connections pass through the simulated network. A seed fixes the site and
// the faults of such a schedule, but not the order of what a mover does within one instant.

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/mover"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
)

const (
	// moverTick is how often the movers get to run.
	moverTick = 4 * time.Millisecond
	// moverTimeout is how long a mover waits for control's answer.
	moverTimeout = 5 * time.Second
)

// bubble lets the movers' goroutines and the schedule take turns, so that they never run at the same time.
type bubble struct {
	mu       sync.Mutex
	toWorld  []func() // what the movers have sent since the last tick
	toMovers []func() // what has arrived for them
}

func (b *bubble) post(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.toWorld = append(b.toWorld, do)
}

// tick brings the bubble's clock up to the schedule's, and lets the movers run until all their goroutines wait.
func (b *bubble) tick(w *world) {
	time.Sleep(time.Until(epoch.Add(w.now)))
	for _, deliver := range b.toMovers {
		deliver()
	}
	synctest.Wait()
	b.mu.Lock()
	posted := b.toWorld
	b.toWorld, b.toMovers = nil, nil
	b.mu.Unlock()
	for _, do := range posted {
		do()
	}
	w.schedule(w.now+moverTick, nil, func() { b.tick(w) })
}

// addMovers gives a site that is built two movers.
func (d *destinations) addMovers() {
	w := d.world
	w.movers = w.addMachines(site.Mover, 2, d.startMover)
	for _, m := range w.machines {
		m.cutUntil = make([]time.Duration, len(w.machines))
	}
	for _, m := range w.movers {
		w.after(w.between(0, time.Second), m.boot)
	}
	w.after(0, func() { d.bubble.tick(w) })
}

// moverNode is what the product's mover needs around it: control, connections to the stores, and a log.
type moverNode struct {
	*process
	destinations *destinations
}

func (d *destinations) startMover(p *process) {
	n, end := moverNode{p, d}, p.endContext
	p.endContext = func() { // a mover that is ending still touches its files, so the schedule waits for it
		end()
		synctest.Wait()
	}
	c := mover.Config{
		Node: p.node, Boot: uint64(p.now), Site: &site.Site{Dir: d.nodesDir},
		Control: n, Log: slog.New(slog.DiscardHandler),
	}
	c.Site.Transfer = p.transferPolicy
	if p.trace != nil {
		c.Log = slog.New(slog.NewTextHandler(n, nil))
	}
	stores := storeclient.Config{Dial: n.dialStore, Stores: nodesOf(p.stores)}
	d.bubble.toMovers = append(d.bubble.toMovers, func() {
		go func() {
			var err error
			if c.Reader, err = archive.NewReader(p.ctx, c.Site, n, storeclient.New(stores)); err == nil {
				defer c.Reader.Close()
				mover.Serve(p.ctx, c)
			}
		}()
	})
}

// Write adds a line of the mover's log to the schedule's story.
func (n moverNode) Write(line []byte) (int, error) {
	text := string(line[:len(line)-1])
	n.destinations.bubble.post(func() { n.logf("%s", text) })
	return len(line), nil
}

// sent returns a request as it would arrive, sharing no memory with the sender's.
func sent[Request any](request Request) (arrived Request) {
	text, err := json.Marshal(request)
	if err = errors.Join(err, json.Unmarshal(text, &arrived)); err != nil {
		panic(err)
	}
	return arrived
}

// askAsMover is askDurably for one of a mover's goroutines. The reply shares no memory with the ledger.
func askAsMover[Reply any](ctx context.Context, n moverNode, do func(*ledger.Ledger, time.Time) (Reply, error)) (reply Reply, _ error) {
	type answer struct {
		text []byte
		err  error
	}
	var givenUp atomic.Bool
	defer givenUp.Store(true)
	b, answered := &n.destinations.bubble, make(chan answer, 1)
	serve := func(l *ledger.Ledger, now time.Time) ([]byte, error) {
		if givenUp.Load() { // the real client would not send it again
			return nil, nil
		}
		reply, err := do(l, now)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	}
	b.post(func() {
		n.after(0, func() {
			askDurably(n.process, serve, func(text []byte, err error) {
				b.toMovers = append(b.toMovers, func() { answered <- answer{text, err} })
			})
		})
	})
	select {
	case a := <-answered:
		if a.err != nil {
			return reply, a.err
		}
		return reply, json.Unmarshal(a.text, &reply)
	case <-time.After(moverTimeout):
		return reply, rpc.ErrUnavailable
	case <-ctx.Done():
		return reply, ctx.Err()
	}
}

// These two are mover.Control.

func (n moverNode) MoverSync(ctx context.Context, report nodeapi.MoverReport) (nodeapi.MoverOrders, error) {
	report = sent(report)
	return askAsMover(ctx, n, func(l *ledger.Ledger, now time.Time) (nodeapi.MoverOrders, error) {
		n.destinations.reported(report)
		return l.MoverSync(sent(report), now) // the call may be served twice
	})
}

func (n moverNode) Free(ctx context.Context, request userapi.Free) (int, error) {
	request = sent(request)
	return askAsMover(ctx, n, func(l *ledger.Ledger, now time.Time) (int, error) {
		n.destinations.askedToFree(l, request, now)
		return l.Free(n.node.Name(), request, now)
	})
}

// These five are archive.Ledger.

func (n moverNode) Runs(ctx context.Context) ([]model.RunInfo, error) {
	return askAsMover(ctx, n, func(l *ledger.Ledger, _ time.Time) ([]model.RunInfo, error) { return l.Runs(), nil })
}

func (n moverNode) Blocks(ctx context.Context, query userapi.BlockQuery) (userapi.BlockPage, error) {
	return askAsMover(ctx, n, func(l *ledger.Ledger, _ time.Time) (userapi.BlockPage, error) {
		page, err := l.Blocks(query)
		n.destinations.shown(page.Blocks)
		return page, err
	})
}

func (n moverNode) Menu(ctx context.Context, version string) (model.Menu, error) {
	return askAsMover(ctx, n, func(l *ledger.Ledger, _ time.Time) (model.Menu, error) { return l.Menu(version) })
}

func (n moverNode) Stores(context.Context) ([]site.Node, error) { return nodesOf(n.stores), nil }

func (moverNode) Close() {}

// dialStore returns a connection of the bubble's, whose bytes are passed on to and from a simulated one.
func (n moverNode) dialStore(_ context.Context, store site.Node) (net.Conn, error) {
	b, arrived := &n.destinations.bubble, make(chan []byte, 1024)
	near, far := net.Pipe()
	var link *conn
	b.post(func() {
		if n.dead {
			return
		}
		link = n.dial(n.stores[store.Index])
		n.spawn(func() {
			for buffer := make([]byte, 64<<10); ; {
				size, err := link.Read(buffer)
				if err != nil {
					b.toMovers = append(b.toMovers, func() { close(arrived) })
					return
				}
				part := slices.Clone(buffer[:size])
				b.toMovers = append(b.toMovers, func() { arrived <- part })
			}
		})
	})
	onLink := func(do func()) {
		b.post(func() {
			if !n.dead {
				do()
			}
		})
	}
	go func() {
		defer onLink(func() { _ = link.Close() }) // it cannot fail
		_, _ = io.Copy(writerFunc(func(part []byte) { onLink(func() { _, _ = link.Write(part) }) }), far)
	}()
	go func() {
		defer func() { _ = far.Close() }() // it cannot fail
		for {
			select {
			case part, open := <-arrived:
				if !open {
					return
				}
				_, _ = far.Write(part) // if the mover has hung up, the rest is dropped
			case <-n.ctx.Done():
				return
			}
		}
	}()
	return near, nil
}

// writerFunc is a writer that gives a copy of each write to a function.
type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) {
	f(slices.Clone(p))
	return len(p), nil
}
