package frontend

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/proto/profile"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var twoBoards = sync.OnceValues(func() (*beam.Source, error) {
	sc := scenario.Default()
	sc.Detector.Boards, sc.Detector.EventBytes = 48, 12000
	sc.Bad = scenario.Bad{Corrupt: 0.1, Missing: 0.1, Duplicate: 0.1, Poison: 0.01}
	return beam.NewSource(sc, 0, 2)
})

// rig is a generator with no readout. It must be made in a synctest bubble.
type rig struct {
	*testing.T
	*frontend
}

func newRig(t *testing.T, ringBytes int64) rig {
	source, err := twoBoards()
	must(t, err)
	f := &frontend{Config: Config{Source: source, Buffer: 2 * time.Second}, began: time.Now(), changed: make(chan struct{})}
	f.ring, err = ring.Private(ringBytes)
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var generating sync.WaitGroup
	generating.Go(func() { _ = f.generate(ctx, func(d time.Duration) error { time.Sleep(d); return nil }) })
	t.Cleanup(func() {
		cancel()
		generating.Wait()
		must(t, f.ring.Close())
	})
	return rig{t, f}
}

func (g rig) welcome(number uint32, in time.Duration, rate float64, phases ...profile.Phase) (r *run) {
	settings := api.Run{Number: number, Start: time.Now().Add(in), Block: time.Second, Rate: rate, Beam: phases,
		Faults: []profile.BoardFault{{Do: string(scenario.SilenceBoard), Board: 1, At: time.Millisecond, For: 20 * time.Millisecond}}}
	g.update(func() {
		r = g.admit(settings, board.Welcome{Run: number, StartUnixNs: settings.Start.UnixNano()}, g.runs)
	})
	return r
}

func (g rig) mark(r *run) time.Duration {
	synctest.Wait()
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Duration(r.markNs)
}

// written is the events of a run that the ring has, which are compared with the source.
func (g rig) written(r *run) (events ids.Set) {
	synctest.Wait()
	for position := g.ring.Tail(); ; {
		message, next, err := g.ring.Packet(position)
		if must(g, err); message == nil {
			return events
		}
		p, err := board.ParsePacket(message)
		if must(g, err); p.Run == r.Number {
			for i := range p.Len() {
				if id := p.First + i; !bytes.Equal(p.Data[p.Offsets[i]:p.Offsets[i+1]], r.source.Append(nil, r.Number, id, r.schedule.TimeOf(id))) || events.Has(id) {
					g.Fatalf("event %d has the wrong bytes, or came twice", id)
				}
			}
			events.Add(p.Range)
		}
		position = next
	}
}

func (g rig) want(r *run, first, end uint64) {
	g.Helper()
	if got := g.written(r); !slices.Equal(got, ids.Of(ids.Range{First: first, End: end})) || !r.written() {
		g.Errorf("run %d is at %d ns, with the events %v; want [%d,%d)", r.Number, r.markNs, got, first, end)
	}
}

func TestTheBeamFollowsTheClockThroughAGapToAShortLastBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newRig(t, 4<<20)
		r := g.welcome(3, 0, 1000, profile.Phase{For: time.Second, Rate: 1}, profile.Phase{For: 2 * time.Second}, profile.Phase{For: 500 * time.Millisecond, Rate: 2})
		for range 500 {
			time.Sleep(7 * time.Millisecond)
			if now, mark := time.Since(r.Start), g.mark(r); now < mark || now > mark+tick {
				t.Fatalf("at %v the mark is at %v", now, mark)
			}
		}
		time.Sleep(tick)
		g.want(r, 0, 2000)
	})
}

func TestAFastBeamIsSharedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newRig(t, 128<<20)
		r := g.welcome(3, time.Second, 30e6, profile.Phase{For: 3 * time.Millisecond, Rate: 1})
		time.Sleep(2 * time.Second)
		g.want(r, 0, 90000)
	})
}

func TestARunGivesWayToTheNextWithNoEventLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newRig(t, 4<<20)
		first := g.welcome(3, 0, 500)
		time.Sleep(time.Second)
		next := g.welcome(4, time.Second, 500, profile.Phase{For: time.Second, Rate: 1})
		time.Sleep(3 * time.Second)
		g.want(first, 0, 1000)
		g.want(next, 0, 500)
	})
}

func TestAGeneratorCatchesUpAsFarAsTheBufferAndItsOwnLifeReach(t *testing.T) {
	for _, c := range []struct {
		lived, late time.Duration
		first       uint64
	}{{time.Hour, 1500 * time.Millisecond, 0}, {time.Hour, 4600 * time.Millisecond, 2600}, {time.Second, 1500 * time.Millisecond, 500}} {
		synctest.Test(t, func(t *testing.T) {
			g := newRig(t, 8<<20)
			time.Sleep(c.lived)
			r := g.welcome(3, -c.late, 1000, profile.Phase{For: 6 * time.Second, Rate: 1})
			time.Sleep(6 * time.Second)
			g.want(r, c.first, 6000)
		})
	}
}

func TestAFullRingNeverHoldsUpTheBeam(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newRig(t, 256<<10)
		r := g.welcome(3, 0, 1000, profile.Phase{For: 2200 * time.Millisecond, Rate: 1})
		time.Sleep(2 * time.Second)
		if kept := g.written(r); !kept.Covers(ids.Range{End: 100}) || kept.Len() > 1000 || g.mark(r) != 2*time.Second {
			t.Errorf("at %v the ring has %v", g.mark(r), kept)
		}
		g.ring.Free(g.ring.Head())
		time.Sleep(time.Second)
		g.want(r, 2000, 2200)
	})
}
