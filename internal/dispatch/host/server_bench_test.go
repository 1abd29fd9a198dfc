package host

import (
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/dispatch/dispatchtest"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

var benchKey = make([]byte, 32)

// socketLink gives each model builder a connection of its own to a dispatcher.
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
	conn, err := wire.Dial(l.Context(), from, l.to.DataAddr(), benchKey, wire.Hello{To: l.to.Name(), Purpose: wire.ForSlices, SliceBytes: dispatchtest.SliceBytes})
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

// modelBuffers is a readout's buffer under a constant beam.
type modelBuffers struct {
	beam     dispatchtest.Beam
	start    time.Time
	released ids.Set
}

func (m *modelBuffers) Progress(_ uint32, fromBlock uint64, count int) wire.FillProgress {
	at := min(max(time.Since(m.start), 0), m.beam.Length)
	p := wire.FillProgress{NextID: m.beam.IDAt(at), BeamNs: int64(at), Ended: at == m.beam.Length, FromBlock: fromBlock}
	for block := fromBlock; at > 0 && block <= uint64(at/time.Second) && len(p.Boundaries) < count; block++ {
		p.Boundaries = append(p.Boundaries, block*m.beam.Rate)
	}
	return p
}

// listeningDispatcher is readout 0 of the production site, with orders for a fill.
func listeningDispatcher(b *testing.B, buffers *modelBuffers) (*Server, site.Node) {
	listener, err := link.Listen("127.0.0.1:0", benchKey)
	if err != nil {
		b.Fatal(err)
	}
	s := &site.Site{Config: site.Config{ReadoutBuffer: dispatchtest.Timing.Buffer}}
	for i := range dispatchtest.Readouts {
		s.Nodes = append(s.Nodes, site.Node{Role: site.Readout, Index: i, Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port, FirstBoard: i, Boards: 1})
		s.FragmentBytes = append(s.FragmentBytes, dispatchtest.EventBytes/dispatchtest.Readouts)
	}
	d := NewServer(node.Env{Site: s, Node: s.Nodes[0], Metrics: telemetry.NewSet()}, nil)
	fill := model.OpenFill{Fill: model.Fill{Number: 1, Period: model.Period{Start: buffers.start, Block: time.Second}}, Schedule: model.Schedule{Menus: []model.MenuChange{{Menu: "a"}}}}
	d.Obey(model.Orders{Version: 1, Fill: &fill.Fill, Open: []model.OpenFill{fill}})
	d.act(func(n *Node, now time.Time) { n.Step(now) })
	go d.hear(b.Context())
	go wire.Serve(b.Context(), listener, s.Nodes[0], slog.Default(), map[wire.Purpose]wire.Handler{wire.ForSlices: d.ServeBuilder})
	return d, s.Nodes[0]
}

// drive steps the dispatcher and answers its calls, as the readouts would, until
// the beam is all released. It returns the worst wait.
func drive(d *Server, m *modelBuffers) (worst time.Duration) {
	var stepped time.Time
	due := make([]time.Time, dispatchtest.Readouts)
	for all := (ids.Range{End: m.beam.IDAt(m.beam.Length)}); !m.released.Covers(all) && worst < m.beam.Length; time.Sleep(time.Millisecond) {
		for peer := 0; peer < len(due); peer++ {
			if time.Now().Before(due[peer]) {
				continue
			}
			d.act(func(n *Node, now time.Time) {
				call, next, _ := n.CallFor(now, peer)
				about := call.Fills[0]
				if due[peer] = now.Add(next); !call.Brief {
					m.released = about.Released
				}
				n.Hear(now, peer, &wire.Status{
					Epoch: call.Epoch, Following: call.Claim, Fills: []wire.FillStatus{{FillID: about.FillID, FillProgress: m.Progress(1, about.FromBlock, about.Count)}},
				})
			})
		}
		if time.Since(stepped) >= dispatch.TickEvery {
			stepped = time.Now()
			d.act(func(n *Node, now time.Time) { n.Step(now) })
			worst = max(worst, m.beam.Waited(m.released, max(time.Since(m.start), 0)))
		}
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
	buffers := &modelBuffers{beam: beam, start: time.Now().Add(3 * time.Second)} // once the builders have joined
	d, address := listeningDispatcher(b, buffers)
	l := &socketLink{B: b, to: address, outboxes: make([]*wire.Outbox, dispatchtest.Builders), assigned: make(chan assigned, 1<<16)}
	b.Cleanup(l.readers.Wait)
	farm := dispatchtest.NewFarm(dispatchtest.Config{
		Builders: dispatchtest.Builders, EventBytes: dispatchtest.EventBytes, Step: time.Millisecond, FaultEvery: 100 * time.Millisecond,
	}, l)
	worst := make(chan time.Duration, 1)
	go func() { worst <- drive(d, buffers) }()
	time.Sleep(time.Until(buffers.start))
	start, cpu := buffers.start, cpuSeconds()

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
