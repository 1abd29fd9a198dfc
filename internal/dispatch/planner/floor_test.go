package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
)

// floorBench drives a floor under a beam of 1,000 events a second, whose memory lasts for 2 s.
type floorBench struct {
	floor
	now time.Duration
	g   gauges
}

const benchLevels = 5

func newFloorBench() *floorBench {
	return &floorBench{g: gauges{room: 2000, rate: 1000, lost: -time.Hour}}
}

// run takes the backlog evenly to a share of the memory.
func (b *floorBench) run(d time.Duration, taken float64, moving bool) {
	each := (taken*b.g.room - b.g.inMemory) / float64(d/tickEvery)
	for end := b.now + d; b.now < end; b.now += tickEvery {
		if b.g.inMemory += each; moving {
			b.g.moved = b.now
		}
		b.g.reach, b.g.unfinished = b.g.inMemory, b.g.inMemory
		b.follow(timing.For(1, 2*time.Second), b.now, tickEvery, b.g, benchLevels)
	}
}

// fall empties the memory, and returns how long the floor then takes to go.
func (b *floorBench) fall() time.Duration {
	began := b.now
	for b.height > 0 && b.now < began+time.Minute {
		b.run(tickEvery, 0, true)
	}
	return b.now - began
}

func TestAnOutageRaisesTheFloorOnlyIfTheBacklogThenGrows(t *testing.T) {
	for after, rises := range map[float64]bool{0.6: false, 0.72: false, 0.8: true} {
		b := newFloorBench()
		b.run(1400*time.Millisecond, 0.7, false)
		if b.run(time.Second, after, true); (b.height > 0) != rises {
			t.Errorf("the memory went from 0.7 to %v, and the height is %d", after, b.height)
		}
	}
}

func TestEachRelapseMakesTheFloorFallMoreSlowlyUpToALimit(t *testing.T) {
	b := newFloorBench()
	for rise, want := range []time.Duration{tickEvery, time.Second, 2 * time.Second, 2 * time.Second} {
		b.run(time.Second, 0.7, true)
		if took := b.fall(); took != want {
			t.Errorf("after rise %d it fell in %v", rise+1, took)
		}
	}
	b.run(10*time.Second, 0, true)
	if b.run(time.Second, 0.7, true); b.fall() > tickEvery {
		t.Error("the relapses are never forgotten")
	}
}

func TestAGapInTheBeamLeavesTheFloorWhereItIs(t *testing.T) {
	b := newFloorBench()
	b.run(time.Second, 0.7, true)
	b.fall()
	b.run(time.Second, 0.7, true)
	b.g.rate = 0
	if b.run(time.Minute, 0, true); b.height != benchLevels {
		t.Errorf("the height is %d", b.height)
	}
}

func TestASpillThatEndsRaisesTheFloorOnlyUnderASteepShortage(t *testing.T) {
	for shortage, rises := range map[float64]bool{0.05: false, 0.5: true} {
		b := newFloorBench()
		b.g.spillEnds, b.g.inMemory, b.g.reach = true, 1100, 1100
		for ; b.now < 3*time.Second; b.now += tickEvery {
			b.g.moved, b.g.unfinished = b.now, shortage*b.g.rate*b.now.Seconds()
			b.follow(timing.For(1, 2*time.Second), b.now, tickEvery, b.g, benchLevels)
		}
		if (b.height > 0) != rises {
			t.Errorf("with a shortage of %v the height is %d", shortage, b.height)
		}
	}
}

// Slow syncs keep a quarter of a second unfinished. That is nearly half of the ring that a noisy board leaves, but no level would lessen it.
func TestASteadyBacklogInAShortRingDoesNotRaiseTheFloor(t *testing.T) {
	b := newFloorBench()
	for _, room := range []float64{2000, 510} {
		b.g.room = room
		for range 20 {
			b.run(100*time.Millisecond, 290/room, true)
			if b.run(tickEvery, 190/room, true); b.rises > 0 {
				t.Fatalf("with room for %v events, the floor rose at %v", room, b.now)
			}
		}
	}
}
