package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func (r *rig) wantAwaited(want ...string) {
	r.Helper()
	if got := r.Status(r.clock).Backlog.Awaited; !slices.Equal(got, want) {
		r.Fatalf("stores %v are awaited, want %v", got, want)
	}
}

func (r *rig) stand(node string, standing model.Standing) {
	r.Helper()
	r.must(r.SetStanding("op", userapi.SetStanding{Node: node, Standing: standing}, r.clock))
}

func TestAProvisionalVerdictWinsWithOneRackDownIfTheOthersRanOn(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.disks[2].restart() // its own rack's restarts do not matter
	r.pass(time.Second)
	r.disks[2].silent, r.disks[5].silent = true, true
	r.elect()
	only := r.park(lackingBoards(1, span(0, 100)), 0, 1)
	r.pass(time.Second)
	r.wantWinners(0, only)
	r.wantAwaited()
}

func TestAProvisionalVerdictWaitsForTheLastRackIfAnotherMayHaveLostACopy(t *testing.T) {
	for name, lose := range map[string]func(r *rig){
		"wiped":   func(r *rig) { r.disks[0].wipe() },
		"damaged": func(r *rig) { f := r.disks[0].files[r.disks[0].sorted()[0]]; f.rotten, f.damaged = true, true },
		"lost from an open segment": func(r *rig) {
			d := r.disks[0]
			clear(d.files)
			d.next.Losses = 1
			r.pass(TickPeriod)
			d.next.Losses = 0
		},
		"written off": func(r *rig) {
			r.disks[0].silent = true
			r.pass(tracker.SilentAfter + time.Second)
			r.stand("store-0", model.Absent)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.cut(1, true)
			released := r.park(span(0, 100), 0, 2)
			r.disks[2].silent = true
			lose(r)
			r.pass(time.Second)
			r.elect()
			r.park(provisional(span(0, 100)), 3, 1)
			r.pass(time.Hour)
			r.wantWinners(0)
			r.wantAwaited("store-2")
			r.disks[2].silent = false
			r.pass(3 * time.Second)
			r.wantWinners(0, released)
			r.wantAwaited()
		})
	}
}

func TestAnOperatorEndsTheWaitForARackThatIsGone(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	for _, d := range r.disks { // the power was cut
		d.restart()
	}
	r.disks[2].silent, r.disks[5].silent = true, true
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 0, 1)
	r.pass(time.Minute)
	r.wantAwaited("store-2", "store-5")
	r.stand("store-2", model.Absent)
	r.pass(time.Second)
	r.wantWinners(0)
	r.stand("store-5", model.Absent)
	r.pass(time.Second)
	r.wantWinners(0, only)
}

// Builders may write to a store for a while after it is retired.
func TestARetiredStoreIsAwaitedOnlyInTheRunsThatKnewIt(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.stand("store-2", model.Retired)
	r.disks[2].silent = true
	r.disks[0].wipe()
	r.park(provisional(span(0, 100)), 0, 1)
	r.pass(time.Minute)
	r.wantAwaited("store-2")

	r.start("two")
	r.disks[0].wipe()
	later := lackingBoards(1, span(0, 100))
	later[0].Fill = 2
	r.park(later, 0, 1)
	r.pass(time.Second)
	if b := r.Status(r.clock).Backlog; b.Offers != 1 || b.Segments != 1 {
		t.Errorf("the backlog is %+v, want the first run's offer waiting and the second's claimed", b)
	}
}

func TestAStoreThatCannotFinishItsRoundIsAwaitedToo(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.disks[0].restart()
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 0, 1)
	stuck := r.disks[2]
	stuck.silent = true // to the rig, which would finish its rounds
	for range tracker.StalledAfter/time.Second + 2 {
		r.call(stuck)
		r.pass(time.Second)
	}
	r.wantWinners(0)
	r.wantAwaited("store-2")
	r.stand("store-2", model.Absent)
	r.pass(time.Second)
	r.wantWinners(0, only)
}

func TestTheOnlyRackThatIsLeftMustFinishItsRound(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.disks[0].unsealed = true
	r.silence(1, 2, 4, 5)
	for _, name := range []string{"store-1", "store-2", "store-4", "store-5"} {
		r.stand(name, model.Absent)
	}
	r.end(1)
	if r.pass(5 * time.Second); r.fills.List[0].Final() {
		t.Error("the fill has ended, though store-0 may have results past its end")
	}
	r.disks[0].unsealed = false
	if r.pass(5 * time.Second); !r.fills.List[0].Final() {
		t.Error("the fill does not end")
	}
}
