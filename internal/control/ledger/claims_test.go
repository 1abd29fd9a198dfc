package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

func TestFirstClaimWinsAndLaterOnesWinOnlyTheRest(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	first := r.park(span(0, 60), 0, 1)
	r.pass(time.Second)
	overlap, repeat := r.park(span(40, 100), 2, 3), r.park(span(10, 20), 4, 5)
	r.pass(time.Second)
	r.elect()
	r.wantWinners(0, first, overlap)
	r.wantOn(repeat)
	if lost := r.blocks(1)[0].Sources[1].Lost[1]; !slices.Equal(lost, ids.Of(ids.Range{First: 40, End: 60})) {
		t.Fatalf("the later segment lost %v, want [40,60)", lost)
	}
	r.drain(0, 1)
	r.wantStates(model.Complete)
	r.wantOnlyArchives()
}

func TestAWinnerIsOnTwoRacksBeforeItDecidesOrALoserIsDeleted(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	for _, d := range r.disks {
		d.next.Room.Full, d.failing = true, true
	}
	oneRack, lone := r.park(span(0, 100), 0, 3), r.park(span(0, 100), 1)
	r.pass(3 * time.Second)
	r.wantWinners(0)
	r.wantOn(lone, 1)
	if task := r.Lease("farm-0", r.clock); task != nil {
		t.Fatalf("a segment in one rack was leased: %+v", task)
	}

	r.disks[4].next.Room.Full, r.disks[4].failing = false, false // in the lone segment's rack, so it can only help the other
	r.pass(2 * time.Second)
	r.wantWinners(0, oneRack)
	r.wantTwoRacks(oneRack)
	r.wantOn(lone)
}

func TestAnOldParcelLosesAfterItsBlockIsArchived(t *testing.T) {
	r := newRig(t, 2)
	r.disks[4].silent, r.disks[5].silent = true, true
	old := r.park(span(0, 100), 4, 5)
	r.park(span(0, 100), 0, 1)
	r.cut(1, true)
	r.drain(0, 1)
	archive := r.blocks(1)[0].Archive.Segment
	r.start("two")
	r.elect()
	r.disks[4].restart()
	r.disks[5].restart()
	r.drain(0, 1)
	r.wantOn(old)
	if got := r.blocks(1)[0].Archive.Segment; got != archive {
		t.Fatalf("the block's archive changed from %v to %v", archive, got)
	}
	r.wantOnlyArchives()
}

func TestAProvisionalVerdictLosesToAResultReleasedBeforeAPowerCut(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	released := r.park(span(0, 100), 4, 5)
	r.disks[4].silent, r.disks[5].silent = true, true
	r.elect()
	deadTime := r.park(provisional(span(0, 100)), 0, 1)
	r.pass(20 * time.Second)
	r.wantWinners(0)

	r.disks[4].restart() // one copy is enough, though it must be copied before it can win
	r.pass(3 * time.Second)
	r.wantWinners(0, released)
	r.wantOn(deadTime)
}

func TestDeadTimeWaitsForALoneCopyThatKeptPartOfTheEvents(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	partly := span(0, 100)
	partly[0].Grade = parcel.ProvisionalIncomplete
	r.park(provisional(span(0, 100)), 0, 1)
	quarantined := r.park(partly, 2)
	r.pass(3 * time.Second)
	r.wantWinners(0, quarantined)
}

func TestMixedSegmentsDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(append(span(0, 50), provisional(span(50, 100))...), 0, 1)
	r.park(append(span(50, 100), provisional(span(0, 50))...), 1, 2)
	r.pass(time.Second)
	sources := r.blocks(1)[0].Sources
	if len(sources) != 2 || !sources[0].Lost[1].Has(50) || !sources[1].Lost[1].Has(0) {
		t.Fatalf("each should have lost its provisional half: %+v", sources)
	}
}

func TestProvisionalVerdictsWinWhileMoreKeepComing(t *testing.T) {
	r := newRig(t, 2)
	for id := range uint64(50) {
		r.park(provisional(span(id, id+1)), 0, 1)
		r.pass(TickPeriod)
	}
	if waiting := r.Status(r.clock).Backlog.Offers; waiting > 5 {
		t.Fatalf("%d of 50 provisional offers still wait", waiting)
	}
}

func TestAnotherLedgersStoreIsRefused(t *testing.T) {
	r := newRig(t, 2)
	_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[0].node, Ledger: "other"}, r.clock)
	if !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("got %v, want a conflict", err)
	}
}

func TestUnsortedIDsAreRefused(t *testing.T) {
	r := newRig(t, 2)
	parts := []model.Part{{Fill: 1, IDs: ids.Set{{First: 5, End: 9}, {First: 0, End: 7}}}}
	_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[0].node, Offers: []nodeapi.Offer{{Parts: parts}}}, r.clock)
	if !errors.Is(err, rpc.ErrInvalid) {
		t.Fatalf("got %v, want invalid", err)
	}
}

// Only a claim leads to room being freed, so a claim must not wait for room.
func TestAFullBufferDoesNotKeepALoneCopyFromItsClaim(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	for _, d := range r.disks {
		d.next.Room.Full = true
	}
	lone := r.park(span(0, 50), 1)
	r.park(provisional(span(0, 100)), 0, 2)
	r.pass(3 * time.Second)
	r.wantWinners(0, lone)
	r.drain(0, 1)
	r.wantBlock(0, model.Damaged, 50, 0)
}
