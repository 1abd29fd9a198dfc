package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// doTask does the next task, with its output on the given stores.
func (r *rig) doTask(stores ...int) segment.ID {
	r.Helper()
	commit, _ := r.perform(r.Lease("farm-0", r.clock), stores...)
	r.must(r.Commit(commit, r.clock))
	return commit.Segment
}

func TestAResultStaysWhileTheArchiveOfOneOfItsBlocksIsAway(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.park(span(0, 200), 0, 1)
	r.pass(time.Second)
	result := r.doTask(0, 1)
	r.doTask(3, 4)
	r.silence(3, 4)
	r.drain(0, 1)
	r.wantOn(result, 0, 1)
	r.disks[3].restart()
	r.disks[4].restart()
	r.pass(15 * time.Second)
	r.wantOn(result)
}

func TestACommitIsRefusedIfADiskOfItsOutputHasFailed(t *testing.T) {
	for _, worksAgain := range []bool{false, true} {
		r := newRig(t, 2)
		parked := r.park(span(0, 50), 0, 1)
		r.pass(time.Second)
		commit, _ := r.perform(r.Lease("farm-0", r.clock), 3, 4)
		r.disks[3].setFaulty(true)
		r.pass(TickPeriod)
		r.disks[3].setFaulty(!worksAgain)
		r.pass(TickPeriod)
		if err := r.Commit(commit, r.clock); !errors.Is(err, rpc.ErrLeaseLost) {
			t.Errorf("the commit gave %v", err)
		}
		r.pass(time.Second)
		r.wantOn(parked, 0, 1)
	}
}

func TestAnInputStaysUntilItsResultIsOnTwoRacksThatAreHeard(t *testing.T) {
	r := newRig(t, 2)
	parked := r.park(span(0, 50), 0, 1)
	r.silence(3)
	for _, d := range r.disks {
		d.failing = true
	}
	r.doTask(3, 4)
	r.pass(10 * time.Second)
	r.wantOn(parked, 0, 1)
	for _, d := range r.disks {
		d.failing = false
	}
	r.pass(10 * time.Second)
	r.wantOn(parked)
}

func TestAnOldOrderToDeleteIsWithdrawnOnceItsFileIsTheLastCopy(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	parked := r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	sick := r.disks[0]
	sick.setFaulty(true)
	sick.silent = true // it calls below, and can delete nothing
	passReadOnly := func() {
		for range 5 * time.Second / TickPeriod {
			r.pass(TickPeriod)
			orders := r.call(sick)
			orders.Delete = nil
			r.obey(sick, orders)
		}
	}
	passReadOnly()
	if !r.members.StoreAt(0).IsToDelete(parked) {
		t.Fatal("the copy on the faulty disk is not to be deleted")
	}
	for _, i := range r.holders(parked)[1:] {
		r.disks[i].wipe()
	}
	passReadOnly()
	sick.setFaulty(false)
	sick.silent = false
	r.drain(0, 1)
	r.wantStates(model.Complete)
}

func TestScrubbedEventsOutliveTheTwoStoresOfTheirNewArchive(t *testing.T) {
	for name, c := range map[string]struct {
		later []int // the stores of the result that follows the scrub
		dead  uint64
	}{"the later result survives": {[]int{0, 1}, 0}, "the later result is destroyed": {[]int{3, 4}, 50}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.keepCopies(3)
			r.pass(time.Second)
			r.cut(1, true)
			r.park(span(0, 50), 0, 1)
			r.drain(0, 1)
			r.scrubbed()
			r.park(span(50, 100), 0, 1)
			r.pass(time.Second)
			r.doTask(c.later...)
			r.disks[2].failing, r.disks[5].failing = true, true
			archive := r.doTask(3, 4)
			r.pass(2 * time.Second)
			r.wantOn(archive, 3, 4)
			r.disks[3].wipe()
			r.disks[4].wipe()
			r.disks[2].failing, r.disks[5].failing = false, false
			r.elect()
			for range 4 {
				r.drain(0, 1)
			}
			b := r.blocks(1)[0]
			if b.Counts.Rejected != 100-c.dead || b.Counts.DeadTime != c.dead || b.Archive == nil || b.Archive.Segment == archive {
				t.Fatalf("the block is %+v", b)
			}
			r.wantThreeRacks(b.Archive.Segment)
			if slices.ContainsFunc(r.disks, func(d *disk) bool { return d.count(segment.Result) > 0 }) {
				t.Errorf("results are left over in %v", r.files())
			}
		})
	}
}

func TestADiskThatKeepsSpoilingFilesDoesNotStopTheOthersDeletions(t *testing.T) {
	r := newRig(t, 2)
	spent := r.park(span(0, 10), 1, 2)
	var others []segment.ID
	for i := range uint64(20) {
		others = append(others, r.park(span(10+i, 11+i), 3, 4))
	}
	r.pass(time.Second)
	r.doTask(1, 2)
	for _, id := range others {
		r.disks[3].files[id].rotten, r.disks[3].files[id].damaged = true, true
		r.pass(TickPeriod)
	}
	r.wantOn(spent)
}

func TestDamageWithdrawsTheOrdersThatHaveBeenWaiting(t *testing.T) {
	r := newRig(t, 2)
	spent := r.park(span(0, 10), 0, 1)
	r.pass(time.Second)
	result := r.doTask(3, 4)
	slow := r.disks[0]
	slow.silent = true // it calls below, and deletes nothing
	ordered := func() bool {
		orders := r.call(slow)
		named := slices.Contains(orders.Delete, spent)
		orders.Delete = nil
		r.obey(slow, orders)
		return named
	}
	for range 5 * time.Second / TickPeriod {
		r.pass(TickPeriod)
		ordered()
	}
	if !ordered() {
		t.Fatal("the input is not to be deleted")
	}
	r.disks[3].files[result].rotten, r.disks[3].files[result].damaged = true, true
	r.pass(TickPeriod)
	if ordered() {
		t.Error("the order stands")
	}
}
