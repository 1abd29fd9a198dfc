package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// Its feeder has gone to another machine, which gets the place only once this backlog is built.
func TestTheBacklogThatASkippedReadoutHoldsIsBuiltWhileLaterEventsWaitForIt(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(time.Second)
	r.builder.cannot = "a"
	r.run(5 * time.Second)
	r.machines[2].stalled = true
	r.run(4 * time.Second)
	r.machines[0].spillFill = spillPressed
	r.run(5 * time.Second)
	r.builder.cannot = ""
	r.run(10 * time.Second)
	held, lacked := ids.Range{First: firstID, End: firstID + 5900}, ids.Range{First: firstID + 6100, End: firstID + 9000}
	if built := r.ids(1, all); !built.Covers(held) || built.Overlaps(lacked) || r.ids(1, without(2)).Overlaps(held) {
		t.Errorf("%v are built, and %v of them without it", built, r.ids(1, without(2)))
	}
}

// Slices that wait for the feeder would take all the builders' credit, and spilled events get only what is left.
func TestNoSliceWaitsForAFeederWhileItsReadoutHoldsABacklog(t *testing.T) {
	for _, spillFill := range []float64{0, 0.01} {
		r := newRig(t, 3)
		r.startRun()
		r.run(time.Second)
		r.builder.held = true
		r.run(5 * time.Second)
		r.machines[2].stalled, r.machines[2].spillFill = true, spillFill
		r.run(4 * time.Second)
		d := r.machines[r.dispatchers()[0]].lead.session.dispatcher
		if d.Withheld.Has(firstID+6100) != (spillFill > 0) || d.Withheld.Has(firstID+5900) {
			t.Errorf("with a spill of %v, %v are withheld", spillFill, d.Withheld)
		}
		r.builder.held = false
		if r.run(5 * time.Second); len(d.Withheld) > 0 || spillFill > 0 && !r.ids(1, all).Covers(ids.Range{First: firstID, End: firstID + 5900}) {
			t.Errorf("with a spill of %v, %v are built and %v still withheld", spillFill, r.ids(1, all), d.Withheld)
		}
	}
}

// Builders ask for work between the dispatcher's ticks too.
func TestSpilledEventsWaitFromTheMomentThatAReadoutIsNoLongerAsked(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(time.Second)
	s := r.machines[r.dispatchers()[0]].lead.session
	s.lead.peers[2].givenUp = true
	s.tick(r.now)
	if s.noteUnasked(); !s.dispatcher.DeferBacklog || s.dispatcher.DeferFrom != s.unasked[2] {
		t.Errorf("it is asked below %d, and spilled events wait from %d", s.unasked[2], s.dispatcher.DeferFrom)
	}
}

// A tick can fall between the judgement that a readout is back and the moment from which slices ask it again.
func TestSpilledEventsWaitUntilAReadoutThatIsBackIsAskedAgain(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(time.Second)
	r.kill(2)
	r.run(4 * time.Second)
	r.machines[0].spillFill = spillPressed
	r.run(5 * time.Second)
	s := r.machines[r.dispatchers()[0]].lead.session
	s.lead.peers[2].givenUp = false
	if s.tick(r.now); s.unasked[2] != 0 || !s.dispatcher.DeferBacklog {
		t.Errorf("it is asked below %d, and spilled events wait: %t", s.unasked[2], s.dispatcher.DeferBacklog)
	}
}
