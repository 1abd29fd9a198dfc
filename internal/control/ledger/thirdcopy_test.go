package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// keepCopies restarts control with another archive_copies.
func (r *rig) keepCopies(copies int) {
	r.config.ArchiveCopies = copies
	r.elect()
}

// scrubbed asks for a scrub, and lets time pass only until the first all-clear.
func (r *rig) scrubbed() {
	r.Helper()
	scrub := r.Scrub("op", r.clock)
	for range 300 {
		if r.pass(TickPeriod); scrub > 0 && r.Status(r.clock).Storage.AllClear(scrub) {
			return
		}
	}
	r.Fatalf("scrub %d does not end: %+v", scrub, r.Status(r.clock).Storage)
}

func (r *rig) wantThreeRacks(id segment.ID) {
	r.Helper()
	var racks []int
	for _, i := range r.holders(id) {
		if !r.disks[i].silent && !r.disks[i].files[id].rotten {
			racks = append(racks, r.disks[i].node.Rack)
		}
	}
	if slices.Sort(racks); !slices.Equal(racks, []int{0, 1, 2}) {
		r.Fatalf("%v is on stores %v, and intact in racks %v", id, r.holders(id), racks)
	}
}

func TestAfterAScrubAnyTwoStoresAndControlCanBeWiped(t *testing.T) {
	for a := range 6 {
		for b := range a {
			r := newRig(t, 2)
			r.keepCopies(3)
			r.pass(time.Second)
			r.cut(2, true)
			r.park(span(0, 200), 0, 1)
			r.drain(0, 1)
			r.scrubbed()
			r.disks[a].wipe()
			r.disks[b].wipe()
			r.restore(nil)
			r.recover()
			r.pass(10 * time.Second)
			r.wantStates(model.Complete, model.Complete)
			for _, block := range r.blocks(1) {
				r.wantThreeRacks(block.Archive.Segment)
			}
		}
	}
}

func TestFiledArchivesFollowAChangeOfArchiveCopies(t *testing.T) {
	r, archive := archived(t)
	r.keepCopies(3)
	r.pass(5 * time.Second)
	r.wantThreeRacks(archive)
	reads := r.reads
	r.elect()
	if r.pass(5 * time.Second); r.reads != reads {
		t.Error("a new leader read the manifests of archives that have their three copies")
	}
}

func TestALostThirdCopyIsMadeAgain(t *testing.T) {
	for _, lose := range []func(r *rig, store int, id segment.ID){
		func(r *rig, store int, _ segment.ID) { r.disks[store].wipe() },
		func(r *rig, store int, _ segment.ID) { r.silence(store) },
		func(r *rig, store int, id segment.ID) { r.disks[store].files[id].rotten = true },
	} {
		r, archive := archived(t)
		r.keepCopies(3)
		r.pass(5 * time.Second)
		lose(r, r.holders(archive)[2], archive)
		r.scrubbed()
		r.wantThreeRacks(archive)
	}
}

func TestARackThatIsAwayCausesNoCopyOfAnArchiveAndHoldsUpNoScrub(t *testing.T) {
	r, archive := archived(t)
	r.keepCopies(3)
	r.pass(5 * time.Second)
	before := r.holders(archive)
	r.silence(2, 5)
	if r.scrubbed(); r.Status(r.clock).Storage.ArchiveRacks != 2 {
		t.Errorf("with a rack away, the status is %+v", r.Status(r.clock).Storage)
	}
	r.disks[2].restart()
	r.disks[5].restart()
	r.scrubbed()
	r.wantOn(archive, before...)
}

func TestAnArchiveFiledWhileARackWasAwayGetsItsThirdCopyLater(t *testing.T) {
	r, archive := archived(t)
	r.silence(2, 5)
	r.keepCopies(3)
	r.pass(20 * time.Second)
	r.disks[5].restart()
	r.pass(5 * time.Second)
	r.wantOn(archive, 0, 1, 5)
}

func TestAScrubGivesTheResultsOfOpenBlocksAThirdCopy(t *testing.T) {
	r := newRig(t, 2)
	r.keepCopies(3)
	r.pass(time.Second)
	r.cut(1, false)
	r.park(span(0, 50), 0, 1)
	r.drain(0, 1)
	result := r.blocks(1)[0].Sources[0].Segment
	r.wantTwoRacks(result)
	parked := r.park(span(50, 60), 0, 1)
	r.scrubbed()
	r.wantThreeRacks(result)
	r.wantTwoRacks(parked)
}

func TestAScrubDoesNotEndWhileAThirdCopyFails(t *testing.T) {
	r, archive := archived(t)
	r.disks[2].failing, r.disks[5].failing = true, true
	r.keepCopies(3)
	r.pass(time.Second)
	scrub := r.Scrub("op", r.clock)
	r.pass(10 * time.Second)
	if storage := r.Status(r.clock).Storage; storage.AllClear(scrub) || storage.UnderReplicated != 0 || storage.ShortOfThird != 1 {
		t.Errorf("%v is on stores %v, and the status is %+v", archive, r.holders(archive), storage)
	}
}

func TestAFourthCopyIsDeletedOnlyForThreeThatAreVerified(t *testing.T) {
	r, archive := archived(t)
	r.keepCopies(3)
	r.pass(5 * time.Second)
	r.silence(0)
	r.pass(5 * time.Second)
	r.disks[1].files[archive].rotten = true
	r.disks[0].restart()
	r.pass(10 * time.Second)
	r.wantThreeRacks(archive)
}
