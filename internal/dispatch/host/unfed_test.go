package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestAStopWaitsForAnUnfedReadoutOnlyIfOtherFeedersHaveReachedIt(t *testing.T) {
	for _, othersFed := range []bool{false, true} {
		r := newRig(t, 3)
		r.startRun()
		r.run(1500 * ms)
		for i, m := range r.machines {
			m.stalled = i == 2 || !othersFed
		}
		r.run(time.Second)
		r.stopRun()
		r.run(10 * time.Second)
		for _, m := range r.machines {
			m.overdue = true
		}
		r.run(3 * time.Second)
		if _, holdsUpStop := r.machines[2].duty.MayEndUnfed(1); r.ledger.Runs()[0].Ended == othersFed || holdsUpStop != othersFed {
			t.Errorf("with the others fed %v, the readout may end the fill: %[1]v", othersFed)
		}
	}
}

func TestAReadoutThatWasNeverFedIsAwaitedOnlyWhileEventsWaitForIt(t *testing.T) {
	for name, c := range map[string]struct {
		readouts, fed int
		then          func(*rig)
		awaited       bool
	}{
		"most are fed":          {3, 2, func(*rig) {}, true},
		"one of three is fed":   {3, 1, func(*rig) {}, true},
		"one of two is fed":     {2, 1, func(*rig) {}, true},
		"none is fed":           {3, 0, func(*rig) {}, false},
		"its boards are masked": {3, 2, func(r *rig) { r.mask(true, 4, 5) }, false},
		"a spill has run out":   {3, 2, func(r *rig) { r.machines[0].spillFill = 1 }, false},
	} {
		r := newRig(t, c.readouts)
		for _, m := range r.machines[c.fed:] {
			m.stalled = true
		}
		r.startRun()
		r.run(2 * time.Second)
		c.then(r)
		r.stopRun()
		r.run(4 * time.Second)
		if regard, _ := r.machines[c.readouts-1].duty.Regard(r.now); regard.Awaited != c.awaited {
			t.Errorf("if %s, the last readout is regarded as %+v", name, regard)
		}
	}
}

// endUnfed stops a run whose feeders have all fallen silent. The first readouts then give up on theirs.
func endUnfed(t *testing.T, readouts int) *rig {
	r := newRig(t, 3)
	r.startRun()
	r.run(1500 * ms)
	for _, m := range r.machines {
		m.stalled = true
	}
	r.run(3 * time.Second)
	r.stopRun()
	r.run(2 * time.Second)
	for _, m := range r.machines[:readouts] {
		m.overdue = true
	}
	r.run(2 * time.Second)
	return r
}

func TestAFillThatReadoutsEndUnfedOneByOneStillAwaitsItsFeeders(t *testing.T) {
	r := endUnfed(t, 2)
	r.machines[2].overdue = true
	r.run(3 * time.Second)
	for i, m := range r.machines {
		if state, _ := m.duty.State(); !r.ledger.Runs()[0].Ended || state.Awaited() != 1 || state.Fills[0].Abandoned {
			t.Errorf("readout %d holds %+v", i, state.Fills)
		}
	}
}

func TestNoReadoutEndsUnfedWhileAnotherStillWaitsForItsFeeders(t *testing.T) {
	r := endUnfed(t, 2)
	r.run(10 * time.Second)
	for i, m := range r.machines {
		if m.fills[1].Ended || m.duty.Barred(1) {
			t.Errorf("readout %d has given up", i)
		}
	}
}

// The last readout's disk hangs as it resolves to give up, and a new process gets its feeder.
func TestReadoutsReconsiderIfOneHasNotSavedThatItGivesUp(t *testing.T) {
	r := endUnfed(t, 2)
	last := r.machines[2]
	last.overdue, last.diskHangs = true, true
	r.run(2 * time.Second)
	if first := r.machines[0]; first.fills[1].Ended || !first.duty.Barred(1) {
		t.Errorf("readout 0 has ended: %v, and bars its feeders: %v", first.fills[1].Ended, first.duty.Barred(1))
	}
	r.kill(2)
	last.diskHangs, last.writing = false, false
	r.start(2)
	for _, m := range r.machines {
		m.stalled = false
	}
	if span := r.finish(1); span.Len() < 4500 {
		t.Errorf("a run that was stopped after 4.5 s has %v", span)
	}
	r.wantAllWhole(1)
}

func TestAReadoutTakesBackAnUnfedEndIfOtherFeedersReturn(t *testing.T) {
	for _, ended := range []int{1, 2} {
		r := endUnfed(t, ended)
		r.machines[2].stalled = false
		r.run(time.Second)
		r.machines[0].stalled, r.machines[1].stalled = false, false
		if span := r.finish(1); span.Len() < 4500 {
			t.Errorf("a run that was stopped after 4.5 s has %v", span)
		}
		r.wantAllWhole(1)
	}
}

// aged is a readout's buffer whose events were already a minute old when they arrived.
type aged struct{ *machine }

func (b aged) Progress(fill ids.Fill, fromBlock uint64, count int) (wire.FillProgress, bool) {
	p, open := b.machine.Progress(fill, fromBlock, count)
	p.Load.Age += time.Minute
	return p, open
}

func TestWithNoSpillASuccessorWaitsForTheOtherFeedersToo(t *testing.T) {
	r := endUnfed(t, 0)
	first := r.machines[2]
	first.duty.Buffers, first.stalled, first.spillFill, first.memoryFill = aged{first}, false, 1, 0.1
	r.run(2 * time.Second)
	host := r.dispatchers()[0]
	r.kill(host)
	r.start(host)
	r.run(2 * stragglersWithin)
	if spoiled := r.ids(1, without(1)); len(spoiled) > 0 {
		t.Errorf("%v have been built without the other feeders", spoiled)
	}
	r.mask(true, 0, 1, 2, 3)
	if r.run(5 * time.Second); !r.ledger.Runs()[0].Ended || r.ids(1, all).Span().Len() < 4500 {
		t.Errorf("a mask does not end the wait, and %v are built", r.ids(1, all))
	}
}

// restarted is a readout's buffer as a new process finds it, with every mark and event on its disk.
type restarted struct{ *machine }

func (b restarted) Progress(fill ids.Fill, fromBlock uint64, count int) (wire.FillProgress, bool) {
	p, open := b.machine.Progress(fill, fromBlock, count)
	p.Load.Recalled = p.NextID
	return p, open
}

// The last readout has never been fed. It would end the fill if it were not awaited for 5 s, and at any such moment after a restart.
func TestASecondFaultDoesNotEndTheWaitForAFirstFeeder(t *testing.T) {
	for name, fault := range map[string]func(r *rig){
		"the fed readouts restart": func(r *rig) {
			for i, m := range r.machines[:2] {
				r.kill(i)
				r.start(i)
				m.duty.Buffers = restarted{m}
			}
		},
		"the waiting readout is cut off": func(r *rig) { r.part(2, 0, 1, 3, 4) },
		"the fed readouts and the hosts are down": func(r *rig) {
			for _, i := range []int{0, 1, 3, 4} {
				r.kill(i)
			}
		},
		"the dispatcher is replaced": func(r *rig) { r.kill(r.dispatchers()[0]) },
	} {
		r := newSite(t, 3, 2)
		r.machines[2].stalled = true
		r.startRun()
		r.run(2 * time.Second)
		r.stopRun()
		r.run(4 * time.Second)
		fault(r)
		for began := r.now; r.now.Sub(began) < 10*time.Second; r.run(10 * ms) {
			if regard, _ := r.machines[2].duty.Regard(r.now); !regard.Awaited {
				t.Errorf("%v after %s, the last readout is no longer awaited", r.now.Sub(began), name)
				break
			}
		}
	}
}

// The run is cut short, and the operator masks a readout whose feeder is still away.
func TestATailWaitsForAReadoutThatWasMaskedAfterItsFill(t *testing.T) {
	for apart, whole := range map[time.Duration]bool{stragglersWithin / 3: true, stragglersWithin + 5*time.Second: false} {
		r := endUnfed(t, 3)
		r.mask(true, 4, 5)
		r.run(3 * time.Second)
		ended := r.ids(1, all).Span().End
		r.machines[0].stalled, r.machines[1].stalled = false, false
		r.run(apart)
		r.machines[2].stalled = false
		r.run(3 * time.Second)
		if built, spoiled := r.ids(1, all).Span(), r.ids(1, without(2)); built.End < ended+3000 || (len(spoiled) == 0) != whole {
			t.Errorf("with its feeder %v late, the tail is %d to %d, and %v were built without it", apart, ended, built.End, spoiled)
		}
	}
}

func TestASuccessorNeverSaysThatAllAreOverdueWhileOneStillWaits(t *testing.T) {
	r := endUnfed(t, 2)
	r.kill(0)
	r.start(0)
	for end := r.now.Add(3 * time.Second); r.now.Before(end); {
		r.run(ms)
		if regard, _ := r.machines[1].duty.Regard(r.now); !regard.SomeWait || !regard.SomeUnresolved {
			t.Fatalf("the readout is told %+v", regard)
		}
	}
}
