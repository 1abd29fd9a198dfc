package frontend

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/feeder"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/boardtest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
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

// rig is a generator that feeds a pipe. It must be made in a synctest bubble.
type rig struct {
	*boardtest.Readout
	source *beam.Source
}

// welcomed is a fill, as the test knows it.
type welcomed struct {
	model.Fill
	schedule beam.Schedule
}

func newRig(t *testing.T, ringBytes int64) rig { return newRigInTurn(t, ringBytes, 0) }

func newRigInTurn(t *testing.T, ringBytes int64, turn float64) rig {
	return newRigWith(t, ringBytes, func(c *Config) { c.Turn = turn })
}

func newRigWith(t *testing.T, ringBytes int64, adjust func(*Config)) rig {
	source, err := twoBoards()
	must(t, err)
	g := rig{&boardtest.Readout{TB: t}, source}
	c := Config{Config: feeder.Config{Synthetic: true, Boards: 2, RingBytes: ringBytes, Lanes: 1, Dial: g.Dial}, Source: source, Buffer: 2 * time.Second}
	adjust(&c)
	ctx, cancel := context.WithCancel(t.Context())
	var generating sync.WaitGroup
	generating.Go(func() {
		if err := c.serve(ctx, func(d time.Duration) error { time.Sleep(d); return nil }); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		cancel()
		generating.Wait()
	})
	synctest.Wait()
	return g
}

func (g rig) welcome(number ids.Fill, in time.Duration, rate float64, phases ...profile.Phase) *welcomed {
	settings := model.Fill{Number: number, Period: model.Period{
		Start: time.Now().Add(in), Block: time.Second, Rate: rate, Beam: phases,
		Faults: []profile.BoardFault{{Do: string(scenario.SilenceBoard), Board: 1, At: time.Millisecond, For: 20 * time.Millisecond}},
	}}
	g.Welcome(settings, board.Status{})
	return &welcomed{settings, beam.NewSchedule(rate, phases)}
}

// mark is the newest mark. All must agree with the schedule.
func (g rig) mark(r *welcomed) (newest time.Duration) {
	got := g.Got()
	for _, m := range slices.Concat(got.Marks, got.Ends) {
		if m.Fill != uint64(r.Number) {
			continue
		}
		if newest = time.Duration(m.BeamNs); m.NextID != r.schedule.IDAt(m.BeamNs) {
			g.Fatalf("the mark %+v is wrong", m)
		}
	}
	return newest
}

// written is the events of a run that have come, which are compared with the source.
func (g rig) written(r *welcomed) (events ids.Set) {
	source := g.source.WithFaults(r.Faults, r.schedule)
	for _, p := range g.Got().Packets {
		if p.Fill != r.Number {
			continue
		}
		for i := range p.Len() {
			if id := p.First + i; !bytes.Equal(p.Data[p.Offsets[i]:p.Offsets[i+1]], source.Append(nil, r.Number, id, r.schedule.TimeOf(id))) || events.Has(id) {
				g.Fatalf("event %d has the wrong bytes, or came twice", id)
			}
		}
		events.Add(p.Range)
	}
	return events
}

func (g rig) want(r *welcomed, first, end uint64) {
	g.Helper()
	ended := slices.ContainsFunc(g.Got().Ends, func(m board.Mark) bool { return m.Fill == uint64(r.Number) && m.NextID == end })
	if got, mark := g.written(r), g.mark(r); !slices.Equal(got, ids.Of(ids.Range{First: first, End: end})) || !ended {
		g.Errorf("run %d is at %v, with the events %v; want [%d,%d) and its end", r.Number, mark, got, first, end)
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
		g := newRig(t, 2<<20-4096)
		r := g.welcome(3, 0, 8000, profile.Phase{For: 2200 * time.Millisecond, Rate: 1})
		time.Sleep(2 * time.Second)
		kept := g.written(r)
		if !kept.Covers(ids.Range{End: 800}) || kept.Len() > 8000 || g.mark(r) != 2*time.Second {
			t.Errorf("at %v the ring has %v", g.mark(r), kept)
		}
		g.Tell(3, board.Status{ReleasedBelow: 16000}) // the room is freed at the next mark
		time.Sleep(time.Second)
		if got := g.written(r).Minus(kept); !got.Covers(ids.Range{First: 16160, End: 17600}) || got.Overlaps(ids.Range{End: 16000}) {
			t.Errorf("with room again, %v came", got)
		}
	})
}
