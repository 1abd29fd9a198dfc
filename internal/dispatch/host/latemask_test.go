package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

func TestALateMaskStaysWhereItBeganThoughItsDispatcherNeverTellsControl(t *testing.T) {
	for name, remove := range map[string]func(r *rig, host int){
		"killed": (*rig).kill,
		"paused": func(r *rig, host int) { r.machines[host].frozen = func() bool { return true } },
	} {
		for _, hostHears := range []bool{false, true} {
			r := newSite(t, 3, 2)
			r.startRun()
			r.run(1500 * ms)
			host := r.dispatchers()[0]
			for _, m := range r.machines {
				m.deaf = true
			}
			from := r.mask(true, 3).FromID
			r.run(2 * time.Second)
			if hostHears { // from a readout
				r.machines[0].deaf = false
				r.run(500 * ms)
			}
			remove(r, host)
			for _, m := range r.machines {
				m.deaf = false
			}
			r.run(2 * time.Second)
			began := r.ledger.Orders().Open[0].Masks[0].Begins()
			span := r.finish(1)
			masked, unmasked := r.ids(1, func(b built) bool { return !b.Setting.Masked.Empty() }), r.ids(1, func(b built) bool { return b.Setting.Masked.Empty() })
			const oneCall = 10 // the readouts know what they have told, and not how much of that was given out
			if unmasked.Span().End <= from || unmasked.Span().End > began || !masked.Covers(ids.Range{First: began, End: span.End}) || masked.Span().First+oneCall < began {
				t.Errorf("%s, host hears: %v: %v were masked and %v not, for a mask that was due at %d and is postponed to %d", name, hostHears, masked, unmasked, from, began)
			}
		}
	}
}

// Readout 2 may drop the packets of its masked board until it hears of the unmask, and a restart makes it forget how far it did.
func TestALateUnmaskBeginsAfterAllThatARestartedReadoutMayHaveDropped(t *testing.T) {
	for _, down := range []time.Duration{100 * ms, 1500 * ms} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(500 * ms)
		r.mask(true, 5)
		r.run(2 * time.Second)
		for _, m := range r.machines {
			m.deaf = true
		}
		due := r.mask(false, 5).FromID
		r.builder.unlinked = []int{0} // so the events wait
		r.run(1500 * ms)
		reached := r.machines[2].fills[1].NextID
		r.kill(2)
		for _, m := range r.machines {
			m.deaf = false
		}
		r.builder.unlinked = nil
		r.run(down)
		r.start(2)
		r.run(2 * time.Second)
		span := r.finish(1)
		masked := r.ids(1, func(b built) bool { return !b.Setting.Masked.Empty() })
		if reached <= due || !masked.Covers(ids.Range{First: due, End: reached}) || masked.Span().End > min(reached+1000, span.End-1) {
			t.Errorf("down for %v: the unmask was due at %d, the readout had reached %d, and %v were masked", down, due, reached, masked)
		}
	}
}

// recalling is a readout's buffer whose earlier process had saved its boundaries.
type recalling struct {
	*machine
	boundaries []uint64
}

func (b recalling) RecalledBoundaries(ids.Fill) []uint64 { return b.boundaries }

// As above, but the dispatcher dies too, and the other readouts forget what they have told it.
func TestASuccessorBeginsALateUnmaskAfterAllThatAReadoutMayHaveDropped(t *testing.T) {
	for _, down := range []time.Duration{10 * ms, 1500 * ms} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(500 * ms)
		r.mask(true, 5)
		r.run(2 * time.Second)
		for _, m := range r.machines {
			m.deaf = true
		}
		due := r.mask(false, 5).FromID
		r.builder.unlinked = []int{0} // so the events wait
		r.run(1500 * ms)
		dropper := r.machines[2]
		reached := dropper.fills[1].NextID
		for _, i := range []int{r.dispatchers()[0], 0, 1, 2} {
			r.kill(i)
		}
		r.start(0)
		r.start(1)
		for _, m := range r.machines {
			m.deaf = false
		}
		r.builder.unlinked = nil
		r.run(down)
		r.start(2)
		dropper.duty.Buffers = recalling{dropper, dropper.fills[1].Boundaries}
		r.run(3 * time.Second)
		span := r.finish(1)
		masked := r.ids(1, func(b built) bool { return !b.Setting.Masked.Empty() })
		if reached <= due || !masked.Covers(ids.Range{First: due, End: reached}) || masked.Span().End > min(reached+1600, span.End-1) {
			t.Errorf("down for %v: the unmask was due at %d, the readout had reached %d, and %v were masked", down, due, reached, masked)
		}
	}
}

func TestAMaskThatWasLiftedLongAgoDoesNotReturnWithASuccessor(t *testing.T) {
	for _, readouts := range [][]int{{2}, {0, 1, 2}} {
		for _, down := range []time.Duration{10 * ms, 300 * ms, 1500 * ms} {
			r := newSite(t, 3, 2)
			r.startRun()
			r.run(500 * ms)
			r.mask(true, 5)
			r.run(2 * time.Second)
			lifted := r.mask(false, 5).FromID
			r.run(6 * time.Second)
			r.kill(r.dispatchers()[0])
			for _, i := range readouts {
				r.kill(i)
			}
			r.run(down)
			for _, i := range readouts {
				r.start(i)
			}
			r.run(3 * time.Second)
			r.finish(1)
			if masked := r.ids(1, func(b built) bool { return !b.Setting.Masked.Empty() }); masked.Span().End != lifted {
				t.Errorf("with %v down for %v, %v were masked, and the mask ended at %d", readouts, down, masked, lifted)
			}
		}
	}
}

// Readout 2 returns with its disk from before the unmask. Two more boundaries have not passed, so its report reaches the beam's head.
func TestAnOldDiskDoesNotBringALiftedMaskBack(t *testing.T) {
	for _, readouts := range [][]int{{2}, {0, 1, 2}} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(500 * ms)
		r.mask(true, 5)
		r.run(2550 * ms)
		old := r.machines[2]
		disk, boundaries, released := old.disk, old.fills[1].Boundaries, old.fills[1].Released.Clone()
		told := old.told[1]
		lifted := r.mask(false, 5).FromID
		r.run(1700 * ms)
		r.kill(r.dispatchers()[0])
		for _, i := range readouts {
			r.kill(i)
		}
		r.run(100 * ms)
		old.disk, old.fills[1].Released, old.told[1] = disk, released, told
		for _, i := range readouts {
			r.start(i)
		}
		old.duty.Buffers = recalling{old, boundaries}
		r.run(3 * time.Second)
		r.finish(1)
		if masked := r.ids(1, func(b built) bool { return !b.Setting.Masked.Empty() }); masked.Span().End != lifted {
			t.Errorf("after a restart of %v, %v were masked, and the mask ended at %d", readouts, masked, lifted)
		}
	}
}

// Readout 2 has saved its releases, but not the orders with the unmask. It must not conclude that the unmask came late.
func TestUnsavedOrdersDoNotBringALiftedMaskBack(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(500 * ms)
	r.mask(true, 5)
	r.run(2550 * ms)
	unsaved := r.machines[2]
	disk := unsaved.disk
	lifted := r.mask(false, 5).FromID
	r.run(1700 * ms)
	for _, i := range []int{r.dispatchers()[0], 0, 1, 2} {
		r.kill(i)
	}
	r.run(100 * ms)
	unsaved.disk = disk
	for i := range 3 {
		r.start(i)
	}
	unsaved.duty.Buffers = recalling{unsaved, unsaved.fills[1].Boundaries}
	r.run(3 * time.Second)
	if masked := r.ids(1, func(b built) bool { return !b.Setting.Masked.Empty() }); masked.Span().End != lifted {
		t.Errorf("%v were masked, and the mask ended at %d", masked, lifted)
	}
}
