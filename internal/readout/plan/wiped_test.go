package plan

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

func (r *readouts) round() Term { return r.keepers[0].record.Promised >> 40 }

// loseEveryThird takes a third of the readouts down, and returns them.
func (r *readouts) loseEveryThird() (lost []int) {
	for i := 2; i < len(r.keepers); i += 3 {
		lost, r.down[i] = append(lost, i), true
	}
	return lost
}

func TestAWipedDispatcherIsBackAfterThreeSecondsWhateverItsIndex(t *testing.T) {
	for _, holder := range []int{1, 11, 479} {
		r := newReadouts(480)
		r.keepers[holder].ask()
		r.pass(time.Second)
		r.dispatching(t, holder)
		r.restart(holder, Record{})
		r.down[0] = true // so that only the followers' inquiries can tell it in time
		r.pass(stuckAfter + 300*time.Millisecond)
		if r.keepers[holder].Callees() != Everybody {
			t.Fatalf("readout %d has not begun to take over", holder)
		}
		r.down[0] = false
		r.pass(300 * time.Millisecond)
		r.dispatching(t, holder)
	}
}

func TestBlankReadoutsCallOnePeerAtATimeWhileTheFirstIsLate(t *testing.T) {
	const n = 480
	start := time.Unix(1e9, 0)
	for _, self := range []int{1, 240, n - 1} {
		k, called := NewKeeper(start, self, n, 0, Record{}), map[Callees]bool{}
		for late := time.Duration(0); late < stuckAfter+2*n*inquiryTurn; late += inquiryTurn / 2 {
			k.Step(start.Add(late), Progress{})
			called[k.Callees()] = true
		}
		if delete(called, Nobody); called[Everybody] || called[Callees(self)] || len(called) != n-1 {
			t.Errorf("readout %d called %d of the others; everybody at once: %v", self, len(called), called[Everybody])
		}
	}
}

// It can then keep its fragments until there is a dispatcher again.
func TestABlankReadoutGetsThePlanFromAPeerWhileTheDispatcherIsDead(t *testing.T) {
	r := newReadouts(5)
	r.down[0], r.down[3] = true, true
	r.restart(2, Record{})
	r.pass(stuckAfter + 4*inquiryTurn)
	if got := r.keepers[2].Record(); !got.Plan.Active() || got.Informed {
		t.Errorf("its record is %+v", got)
	}
}

func TestAnInquiryIsNoSignOfADispatcher(t *testing.T) {
	r := newReadouts(3)
	r.down[0] = true
	for range 50 {
		r.keepers[1].Answer(r.now, r.keepers[2].SyncFor(1))
		r.pass(100 * time.Millisecond)
	}
	if callees := r.keepers[1].Callees(); callees != 0 {
		t.Errorf("readout 1 calls %d, and not its silent dispatcher", callees)
	}
}

func TestADispatcherThatAnswersButCannotCallIsGivenUpOn(t *testing.T) {
	r := newReadouts(3)
	r.down[0] = true
	for i := range 100 {
		if i == 50 {
			r.spill = nearlyFull
		}
		r.keepers[0].Step(r.now, Progress{Run: 1, BeamNs: int64(r.now.Sub(r.run.Start))})
		for _, k := range r.keepers[1:] {
			if k.Callees() == 0 {
				k.Hear(r.now, 0, r.keepers[0].Answer(r.now, k.SyncFor(0)))
			}
		}
		r.pass(100 * time.Millisecond)
	}
	if !r.dispatching(t, 1).IsAbsent(0) {
		t.Error("readout 0 is not recorded absent")
	}
}

func TestWipedReadoutsThatAreOrderedAbsentShareOneTakeover(t *testing.T) {
	r := newReadouts(48)
	lost := r.loseEveryThird()
	r.order("first", lost...)
	r.pass(time.Second)
	before := r.round()
	for _, i := range lost {
		r.restart(i, Record{})
		r.order("first", lost...)
		r.pass(2 * readmitEvery)
		if call := r.keepers[0].SyncFor(i); call.Vouched || r.keepers[i].record.Informed {
			t.Fatalf("readout %d is vouched for in a term from before its return", i)
		}
	}
	if r.round() != before {
		t.Fatalf("%d takeovers for readouts that are still absent", r.round()-before)
	}
	for ; len(lost) > 0; lost = lost[1:] {
		r.order("first", lost[1:]...)
		r.pass(time.Second)
		if r.dispatching(t, 0).IsAbsent(lost[0]) || !r.keepers[lost[0]].record.Informed {
			t.Fatalf("readout %d is not back", lost[0])
		}
	}
	if r.round() != before+1 {
		t.Errorf("%d takeovers", r.round()-before)
	}
}

// Without a plan it is never ready, and with an old one it takes a finished run until its spill is full.
func TestAReadoutWhoseTakeoverIsPutOffFollowsThePlan(t *testing.T) {
	r := newReadouts(5)
	r.order("first", 3)
	r.pass(time.Second)
	before := r.round()
	r.restart(3, Record{})
	follows := func(what string) {
		t.Helper()
		r.order("first", 3)
		r.pass(time.Second)
		if got, want := r.keepers[3].Record(), r.dispatching(t, 0); got.Plan.Stamp != want.Stamp || got.Informed {
			t.Errorf("after %s it has plan %v and not %v; informed: %v", what, got.Plan.Stamp, want.Stamp, got.Informed)
		}
		if r.keepers[0].SyncFor(3).Plan != nil {
			t.Errorf("after %s it is sent the plan again and again", what)
		}
	}
	follows("its return")
	r.run.Stop = true
	follows("the stop")
	r.keepers[0].Finish(1)
	follows("the run's end")
	r.run = api.Run{Number: 2, Start: r.now, Block: time.Second}
	follows("the next run's start")
	if run := r.keepers[3].record.Plan.Run.Number; run != 2 || r.round() != before {
		t.Errorf("it is in run %d, after %d takeovers", run, r.round()-before)
	}
}

// It kept up until a moment ago, so the dispatcher does not take it for stuck.
func TestAReadoutWhoseTakeoverIsPutOffStaysAbsentUntilThen(t *testing.T) {
	r := newReadouts(5)
	r.order("first", 3)
	r.pass(time.Second)
	r.restart(3, Record{})
	r.pass(300 * time.Millisecond)
	r.down[3] = true // so that no answer of its own brings the takeover
	r.order("first")
	r.pass(time.Second)
	if !r.dispatching(t, 0).IsAbsent(3) {
		t.Error("it is present in a term from before its return")
	}
}

func TestWipedReadoutsThatSpillMadeAbsentReturnInBatches(t *testing.T) {
	r := newReadouts(480)
	lost := r.loseEveryThird()
	r.spill = nearlyFull
	r.pass(stuckAfter + time.Second)
	r.spill = 0
	before := r.round()
	for _, i := range lost {
		r.restart(i, Record{})
		r.pass(300 * time.Millisecond)
	}
	r.pass(300 * time.Millisecond)
	if absent := r.dispatching(t, 0).Absent; len(absent) > 0 {
		t.Errorf("%d are still absent after the last has returned", len(absent))
	}
	if takeovers := r.round() - before; takeovers != 6 {
		t.Errorf("%d takeovers in 48 s, and not one every %v and one for the last", takeovers, readmitEvery)
	}
}

// Readouts 1 and 2 went on without readout 0. With 2's promise forgotten, 0 and 2 would be a second majority.
func TestAWipedReadoutIsNeverPresentInATermFromBeforeItsReturn(t *testing.T) {
	r := newReadouts(3)
	old := r.keepers[0]
	r.order("first", 2)
	r.pass(time.Second)
	r.down[0] = true
	r.order("second", 0)
	r.pass(time.Second)
	r.dispatching(t, 1)
	r.down[0], r.down[1], r.controlDown = false, true, true
	r.restart(2, Record{})
	r.order("first", 2)
	r.pass(time.Second)
	r.order("first", 1)
	for range 100 {
		r.pass(100 * time.Millisecond)
		if r.keepers[2].record.Informed || old.Leading() && old.held() && !old.record.Plan.IsAbsent(2) {
			t.Fatalf("readout 0 goes on with readout 2, from %+v", old.record)
		}
	}
	r.controlDown = false
	r.pass(time.Second)
	if p := r.dispatching(t, 0); p.Menus["second"] == nil {
		t.Errorf("readout 1's change is lost: %+v", p.Settings)
	}
}

func TestAReadoutKnowsHowLongNoDispatcherHasCalled(t *testing.T) {
	r := newReadouts(4)
	r.pass(10 * time.Second)
	for i, k := range r.keepers {
		if uncalled := k.Uncalled(r.now); uncalled > time.Second {
			t.Errorf("readout %d of a sound site has had no call for %v", i, uncalled)
		}
	}
	r.down[0] = true
	r.restart(2, Record{}) // it asks its peers for the plan, which is no call to them
	if r.pass(10 * time.Second); r.keepers[2].Uncalled(r.now) < 9*time.Second || r.keepers[3].Uncalled(r.now) < 9*time.Second {
		t.Errorf("with no dispatcher, the last calls were %v and %v ago", r.keepers[2].Uncalled(r.now), r.keepers[3].Uncalled(r.now))
	}
}

func TestADispatcherThatTakesOverAnewDoesNotCountAsUncalled(t *testing.T) {
	r := newReadouts(4)
	r.pass(30 * time.Second)
	r.down[3] = true
	r.restart(2, Record{})
	r.pass(time.Second)
	if k := r.keepers[0]; k.role != asking || k.Uncalled(r.now) > 0 {
		t.Errorf("in role %d it has had no call for %v", k.role, k.Uncalled(r.now))
	}
}
