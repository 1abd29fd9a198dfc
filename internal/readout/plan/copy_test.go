package plan

import (
	"math"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

func wantSameRun(t *testing.T, got, want *Plan) {
	t.Helper()
	if !reflect.DeepEqual(got.Settings, want.Settings) || !reflect.DeepEqual(got.Menus, want.Menus) || got.StopBlock != want.StopBlock {
		t.Errorf("the plan was %+v and is %+v", want, got)
	}
}

func TestALoneReadoutThatIsWipedGetsThePlanFromControl(t *testing.T) {
	r := newReadouts(1)
	r.order("second")
	r.pass(3 * time.Second)
	r.run.Stop = true
	r.order("second")
	r.pass(time.Second)
	before := *r.dispatching(t, 0)
	r.restart(0, Record{})
	r.order("second")
	r.controlDown = true
	r.pass(time.Minute)
	if r.keepers[0].Leading() {
		t.Fatal("it guessed the plan")
	}
	r.controlDown = false
	r.pass(time.Second)
	wantSameRun(t, r.dispatching(t, 0), &before)
}

func TestAReadoutThatWasAbsentDoesNotGoOnFromItsOldPlan(t *testing.T) {
	for _, oldLeader := range []bool{false, true} {
		r := newReadouts(2)
		if oldLeader { // readout 1 will not know that it was replaced
			r.keepers[1].ask()
			r.keepers[0].follow(r.keepers[1].record.Promised)
			r.pass(time.Second)
			r.dispatching(t, 1)
		}
		r.down[1], r.spill = true, 1
		r.pass(6 * time.Second)
		r.order("second")
		r.pass(3 * time.Second)
		before := *r.dispatching(t, 0)
		r.restart(0, Record{})
		r.down[1], r.spill = false, 0
		r.pass(6 * time.Second)
		leader := r.keepers[0].record.Promised.Readout()
		wantSameRun(t, r.dispatching(t, leader), &before)
	}
}

func TestAChangeWaitsForControlOnlyWhereReadoutsAreTooFew(t *testing.T) {
	for readouts, want := range map[int]uint64{1: 2, 2: 2, 3: math.MaxUint64, 480: math.MaxUint64} {
		r := newReadouts(readouts)
		r.order("second")
		r.controlDown = true
		r.pass(2 * controlPatience)
		if limit := r.keepers[0].BlockLimit(); limit != want {
			t.Errorf("with %d readouts, blocks below %d may be given out", readouts, limit)
		}
		r.spill = nearlyFull
		r.pass(time.Second)
		r.dispatching(t, 0) // the wait ends short of dead time
	}
}

func TestALoneReadoutThatKeepsItsDiskNeedsNoControl(t *testing.T) {
	r := newReadouts(1)
	r.order("second")
	r.pass(time.Second)
	before := *r.dispatching(t, 0)
	r.controlDown = true
	r.restart(0, r.keepers[0].Record())
	r.pass(200 * time.Millisecond)
	wantSameRun(t, r.dispatching(t, 0), &before)
}

func TestAWipedReadoutChangesNoBlockOfAFedRunUntilItIsFed(t *testing.T) {
	r := newReadouts(1)
	r.run.Number, r.run.External = 2, true
	r.progress = []Progress{{Run: 2, BeamNs: 7e9}}
	r.order("first")
	r.pass(time.Second)
	r.restart(0, Record{})
	r.progress[0].BeamNs = 0
	r.order("second")
	r.pass(time.Second)
	r.progress[0].BeamNs = 9e9
	r.pass(time.Second)
	if p := r.dispatching(t, 0); p.SettingOf(9).Menu != "first" || p.SettingOf(10).Menu != "second" {
		t.Errorf("settings %+v", p.Settings)
	}
}

func TestARunThatHasEndedIsNotTakenUpAgainFromAnOldCopy(t *testing.T) {
	r := newReadouts(1)
	_, err := r.control.StartRun("test", api.StartRun{Menu: "first"}, nil, r.now)
	if err == nil {
		_, err = r.control.ReportBlocks(api.BlockReport{Run: 1, Ended: true}, r.now)
	}
	if err != nil {
		t.Fatal(err)
	}
	r.restart(0, Record{})
	for range 10 {
		if r.pass(100 * time.Millisecond); r.keepers[0].Leading() && r.keepers[0].record.Plan.Active() {
			t.Fatal("it dispatches the run")
		}
	}
	if p := r.dispatching(t, 0); p.Run.Number != 1 {
		t.Errorf("the plan is %+v", p)
	}
}
