package readout

import (
	"context"
	"math"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/dispatch/dispatchtest"
	"valmont.example/kestrel/internal/site"
)

var benchKey = make([]byte, 32)

// socketLink gives each model builder a connection of its own to a session.
type socketLink struct {
	*testing.B
	to       site.Node
	outboxes []*wire.Outbox
	assigned chan assigned
	readers  sync.WaitGroup
}

type assigned struct {
	wire.Assign
	builder int
	over    *wire.Outbox
}

func (l *socketLink) Join(builder int) {
	from := site.Node{Role: site.Farm, Index: builder, Host: l.to.Host}
	conn, err := wire.Dial(l.Context(), from, l.to, benchKey, wire.Hello{Purpose: wire.ForSlices, SliceBytes: dispatchtest.SliceBytes})
	if err != nil {
		l.Fatal(err)
	}
	out := wire.NewOutbox(l.Context(), conn)
	l.outboxes[builder] = out
	l.readers.Go(func() {
		for in := wire.NewReader(conn); ; {
			kind, body, err := in.Next()
			if err != nil {
				return
			}
			if kind != wire.KindAssign {
				continue
			}
			a, err := wire.DecodeAssign(body)
			if err != nil {
				l.Error(err)
			}
			l.assigned <- assigned{a, builder, out}
		}
	})
}

func (l *socketLink) Leave(builder int)                 { l.outboxes[builder].Close() }
func (l *socketLink) Report(builder int, r wire.Report) { l.outboxes[builder].Post(r.Append(nil)) }

// listeningSession is a session with no hold and no other readouts.
func listeningSession(b *testing.B) (*session, site.Node) {
	listener, err := link.Listen("127.0.0.1:0", benchKey)
	if err != nil {
		b.Fatal(err)
	}
	context.AfterFunc(b.Context(), func() { _ = listener.Close() })
	r := &readout{}
	s := &session{
		readout: r, ctx: b.Context(), start: time.Now(), outboxes: map[*dispatch.Builder]*wire.Outbox{},
		dispatcher: dispatch.New(dispatch.Config{Timing: dispatchtest.Timing, Readouts: dispatchtest.Readouts, EventBytes: dispatchtest.EventBytes}),
	}
	s.dispatcher.Allow(math.MaxUint64)
	r.session.Store(s)
	go r.accept(b.Context(), listener)
	return s, site.Node{Role: site.Readout, Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port}
}

// driveSession marks the beam every millisecond until it is all released, and returns the worst wait.
func driveSession(s *session, beam dispatchtest.Beam) (worst time.Duration) {
	var ticked time.Duration
	for drained := false; !drained && worst < beam.Length; time.Sleep(time.Millisecond) {
		s.act(func(d *dispatch.Dispatcher, now time.Duration) {
			beam.Mark(d, now)
			if now-ticked >= dispatch.TickEvery {
				s.orders, ticked, drained = d.Tick(now, s.orders), now, d.Drained()
				worst = max(worst, beam.Waited(d.Released(), now))
			}
		})
	}
	return worst
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkTwiceProduction serves 2,000 model builders over loopback at 60 MHz, by
// the clock, with ten faults a second. Its CPU time includes the builders' half.
func BenchmarkTwiceProduction(b *testing.B) {
	beam := dispatchtest.Beam{Rate: 2 * dispatchtest.Rate, Length: 15 * time.Second}
	s, address := listeningSession(b)
	l := &socketLink{B: b, to: address, outboxes: make([]*wire.Outbox, dispatchtest.Builders), assigned: make(chan assigned, 1<<16)}
	b.Cleanup(l.readers.Wait)
	farm := dispatchtest.NewFarm(dispatchtest.Config{
		Builders: dispatchtest.Builders, EventBytes: dispatchtest.EventBytes, Step: time.Millisecond, FaultEvery: 100 * time.Millisecond,
	}, l)
	start, cpu := time.Now(), cpuSeconds()
	s.act(func(*dispatch.Dispatcher, time.Duration) { s.start = start })
	worst := make(chan time.Duration, 1)
	go func() { worst <- driveSession(s, beam) }()

	slices, riding := 0, 0
	for ; len(worst) == 0; farm.Advance() {
		time.Sleep(time.Until(start.Add(farm.Now + farm.Step)))
		for range len(l.assigned) {
			if a := <-l.assigned; a.over == l.outboxes[a.builder] {
				slices, riding = slices+1, riding+len(a.Release.Set)
				farm.Assign(a.builder, a.Assign)
			}
		}
	}
	b.ReportMetric(float64(slices)/beam.Length.Seconds(), "slices/beam-s")
	b.ReportMetric(float64(riding)/float64(slices), "riding-B")
	b.ReportMetric(float64((<-worst).Milliseconds()), "worst-wait-ms")
	b.ReportMetric((cpuSeconds()-cpu)/time.Since(start).Seconds(), "cores")
}
