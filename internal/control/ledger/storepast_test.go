package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// After a power cut any store may have an old disk, so the dead one may have the last copy of an ID that no other offers.
func TestADiskThatDiesInAPowerCutIsWrittenOffUnlessItMayHaveALastCopy(t *testing.T) {
	for _, lacking := range []uint64{0, 1} {
		r := newRig(t, 1)
		r.writeOffAfter(20 * time.Second)
		for _, d := range r.disks {
			d.restart()
		}
		r.disks[0].silent = true
		r.elect()
		r.withFarm(time.Minute, 0)
		r.park(span(lacking, 60*blockIDs), 1, 2)
		r.cut(60, false)
		r.withFarm(time.Minute, 0)
		if standing := r.members.StoreAt(0).Standing; (standing == model.Absent) != (lacking == 0) {
			t.Errorf("with %d IDs unaccounted for, the disk is %s", lacking, standing)
		}
	}
}

func TestADiskThatIsAddedBeforeARemovedOneIsForgottenJoins(t *testing.T) {
	for _, sync := range []nodeapi.StoreSync{{Vacancy: nodeapi.SeemsNew}, {Disk: "formatted beforehand", Boot: 9}} {
		r, _ := archived(t)
		removed := r.disks[5]
		r.stand("store-5", model.Retired)
		r.pass(time.Minute)
		r.silence(5)
		sync.Node, sync.Elsewhere = removed.node, []string{r.disks[2].id}
		if orders, _ := r.StoreSync(sync, r.clock); orders.Format || orders.Renumber != nil {
			t.Fatalf("in the removed disk's own place, the orders are %+v", orders)
		}
		r.disks[5].restart()
		r.pass(time.Minute)
		r.silence(5)
		sync.Elsewhere = append(sync.Elsewhere, removed.id)
		orders, err := r.StoreSync(sync, r.clock)
		if orders.Renumber == nil || *orders.Renumber != 6 {
			t.Fatalf("in a new place, the orders are %+v, %v", orders, err)
		}
		sync.Node.Index = 6
		r.addDisk(sync.Node)
		r.pass(time.Second)
		r.elect()
		if r.pass(10 * time.Second); !r.writesTo(6) {
			t.Errorf("the new disk gets no data: %+v", r.Orders().Stores)
		}
	}
}

func TestASecondDeadDiskIsWrittenOffThoughAVerdictOnItWaits(t *testing.T) {
	r := newRig(t, 2)
	r.writeOffAfter(20 * time.Second)
	r.disks[0].restart()
	r.pass(TickPeriod)
	r.disks[0].silent = true
	r.withFarm(time.Minute, 0)
	r.cut(1, false)
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 2)
	r.call(r.disks[1])
	r.disks[1].silent = true
	r.withFarm(time.Minute, 0)
	r.wantWinners(0, only)
}

func TestLimitADiskThatMayHaveALastCopyWaitsForAPerson(t *testing.T) {
	r := newRig(t, 1)
	r.writeOffAfter(20 * time.Second)
	for _, d := range r.disks {
		d.restart()
	}
	r.disks[0].silent = true
	r.elect()
	r.withFarm(2*time.Minute, 0)
	openbug.Limit(t, r.members.StoreAt(0).Standing != model.Absent, "a disk that does not return after a power cut waits for a person while it may have a last copy")
}

func TestAnAddedDiskDoesNotTakeTheNameOfOneThatHasOnlyChangedPorts(t *testing.T) {
	for _, inItsPlace := range []bool{false, true} {
		r, _ := archived(t)
		former := r.disks[5]
		r.silence(5)
		sync := nodeapi.StoreSync{Node: former.node, Disk: "formatted beforehand", Boot: 1 << 40, Seq: 1, Elsewhere: []string{former.id}}
		want := 6
		if inItsPlace {
			sync.Elsewhere, want = []string{r.disks[2].id}, 5
		}
		for range 3 {
			orders, err := r.StoreSync(sync, r.clock)
			if r.must(err); orders.Renumber != nil {
				sync.Node.Index = *orders.Renumber
			}
		}
		if sync.Node.Index != want || r.members.StoreAt(want).Disk != sync.Disk || !inItsPlace && r.members.StoreAt(5).Disk != former.id {
			t.Errorf("the new disk is store-%d and not store-%d, and store-5 is disk %q", sync.Node.Index, want, r.members.StoreAt(5).Disk)
		}
	}
}

// cutPowerAndLoseADisk restarts every store but the first, and ends the fill after one block.
func cutPowerAndLoseADisk(r *rig) {
	r.writeOffAfter(40 * time.Second)
	for _, d := range r.disks {
		d.restart()
	}
	r.disks[0].silent = true
	r.elect()
	r.cut(1, false)
	r.end(1)
}

func TestADiskThatDiesInAPowerCutIsWrittenOffThoughNoBeamFollows(t *testing.T) {
	r := newRig(t, 1)
	r.park(span(0, blockIDs), 1, 2)
	cutPowerAndLoseADisk(r)
	if r.withFarm(30*time.Second, 0); r.Runs()[0].Ended {
		t.Error("the fill does not wait for a machine that is slow to start")
	}
	if r.withFarm(time.Minute, 0); !r.Runs()[0].Ended || r.members.StoreAt(0).Standing != model.Absent {
		t.Errorf("the disk is %s, and the history is %+v", r.members.StoreAt(0).Standing, r.History(0))
	}
}

func TestAStoreIsNotRetiredIfTheBeamWouldNeedADrainedRack(t *testing.T) {
	r := newRig(t, 1)
	r.must(r.Drain("op", []string{"store-0", "store-3"}, time.Hour, r.clock))
	r.stand("store-1", model.Retired)
	if err := r.SetStanding("op", userapi.SetStanding{Node: "store-4", Standing: model.Retired}, r.clock); !errors.Is(err, rpc.ErrConflict) {
		t.Errorf("retiring the last store of a second rack gives %v", err)
	}
	r.stand("store-0", model.Retired)
}

func TestAnEndedFillWaitsForADeadDiskThatMayHaveALastCopy(t *testing.T) {
	r := newRig(t, 1)
	r.park(span(10, blockIDs), 1, 2)
	cutPowerAndLoseADisk(r)
	r.park(span(0, 10), 0)
	r.withFarm(2*time.Minute, 0)
	r.drain(1, 2)
	r.wantStates(model.Open)
	r.disks[0].restart()
	r.wantComplete(1, 1)
}

func TestTheNextFillDoesNotWaitForADeadDiskThatMayHaveALastCopy(t *testing.T) {
	r := newRig(t, 1)
	r.park(span(10, blockIDs), 1, 2)
	cutPowerAndLoseADisk(r)
	r.withFarm(2*time.Minute, 0)
	next := r.start("two").Number
	r.withFarm(5*time.Second, 0)
	r.park([]model.Part{{Fill: next, IDs: ids.Of(ids.Range{End: blockIDs})}}, 1, 2)
	report := nodeapi.BlockReport{Fill: next, Ended: true, Total: 1, Front: model.Front{NextID: blockIDs}, Blocks: []model.BlockCut{{End: blockIDs, Menu: "v1"}}}
	_, err := r.ReportBlocks(report, r.clock)
	r.must(err)
	r.withFarm(time.Minute, 0)
	r.drain(1, 2)
	if run := r.fills.Run(next.FirstRun()); !run.Drained() || run.Complete != 1 || r.members.StoreAt(0).Standing != model.Present {
		t.Errorf("the disk is %s, and the runs are %+v", r.members.StoreAt(0).Standing, r.Runs())
	}
}
