package dispatch

import (
	"testing"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestADispatcherThatTakesOverUnderOverloadParksNothingInAFullBuffer(t *testing.T) {
	for _, overloaded := range []bool{false, true} {
		b := newBench(1)
		b.fill, b.stalled[b.all[0]] = 0.9, true
		b.Report(0, b.all[0], wire.Report{Credit: timing.Depth, BufferFill: b.fill, Recent: Rung{Early: overloaded}})
		b.run(100 * ms)
		// Without a recent slice, the builder's figure may be from before a pause in the beam.
		if parks := b.given[0].ParkAfter > 0; parks == overloaded {
			t.Errorf("overloaded: %v; the first slice parks after %v", overloaded, b.given[0].ParkAfter)
		}
	}
}

func TestADispatcherThatTakesOverKeepsTheRungUntilSlowSlicesHaveShownItsCapacity(t *testing.T) {
	for _, beam := range []bool{true, false} {
		b := newBench(1)
		b.stalled[b.all[0]] = true
		b.run(10 * ms)
		menu, last := wire.MenuCosts{Levels: make([]wire.LevelCost, 4)}, Rung{Level: 3, Early: true}
		b.planner.Follow(menu)
		b.Report(b.now, b.all[0], wire.Report{Credit: timing.Depth, Menus: []wire.MenuCosts{menu}, Recent: last})
		b.beam = beam
		if b.run(1500 * ms); (b.Ladder() == last) != beam {
			t.Errorf("the beam goes on: %v; the rung is %+v", beam, b.Ladder())
		}
	}
}

// Its first slices are whole, and cannot be taken back from the readout's queue.
func TestANewDispatcherDoesNotOverloadAReadoutThatHasJustSlowed(t *testing.T) {
	r := newRig(large(1).with(medium))
	r.run(2 * s)
	r.ports[0].speed = 0.2
	r.pauseFarm(300 * ms)
	r.takeOver()
	if lostOnlyAtFirst(t, r) {
		t.Error(r)
	}
}

func TestANewDispatcherDoesNotFloodStoresThatHaveJustSlowed(t *testing.T) {
	r := newRig(large(1).with(dearParking))
	r.run(2 * s)
	r.stores = 0.25
	r.pauseFarm(400 * ms)
	r.takeOver()
	if lostOnlyAtFirst(t, r) {
		t.Error(r)
	}
}
