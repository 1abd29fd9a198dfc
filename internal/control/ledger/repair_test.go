package ledger

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// archived completes one block, whose archive is on stores 0 and 1.
func archived(t *testing.T) (*rig, segment.ID) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, 100), 0, 1)
	r.drain(0, 1)
	return r, r.blocks(1)[0].Archive.Segment
}

func TestARolledBackStoreLosesItsNewFilesAndItsOldOnes(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	earlier := maps.Clone(r.disks[0].files)
	r.drain(0, 1)
	r.disks[0].files = earlier
	r.disks[0].restart()
	r.pass(2 * time.Second)
	r.wantOnlyArchives()
}

func TestAResultWhoseStoreWasWipedBeforeItsCommitIsMadeAgain(t *testing.T) {
	r, task := leased(t, 2)
	commit, _ := r.perform(task, 2, 3)
	r.disks[2].wipe()
	r.pass(time.Second)
	if err := r.Commit(commit, r.clock); !errors.Is(err, rpc.ErrLeaseLost) {
		t.Fatalf("the commit gave %v", err)
	}
	r.pass(time.Second)
	r.wantTwoRacks(task.Inputs[0].Segment)
	r.drain(2, 3)
	r.wantOnlyArchives()
}

func TestASilentStoresCopyIsMadeAgainAndTrimmedOnItsReturn(t *testing.T) {
	r, archive := archived(t)
	r.disks[0].silent = true
	r.pass(tracker.SilentAfter - time.Second)
	r.wantOn(archive, 0, 1)
	r.pass(2 * time.Second)
	if on := r.holders(archive); len(on) != 3 {
		t.Fatalf("the archive is on %v, want a third copy", on)
	}
	r.disks[0].silent = false
	r.pass(2 * time.Second)
	r.wantOnlyArchives()
}

func TestSilenceNeverWritesDataOff(t *testing.T) {
	r, _ := archived(t)
	r.disks[0].silent, r.disks[1].silent = true, true
	r.pass(time.Minute)
	if storage := r.Status(r.clock).Storage; storage.Unreachable != 1 || storage.Gone != 0 {
		t.Fatalf("storage is %+v", storage)
	}
	r.wantStates(model.Complete)

	for _, name := range []string{"store-0", "store-1"} {
		r.must(r.SetStanding("op", userapi.SetStanding{Node: name, Standing: model.Absent}, r.clock))
	}
	r.pass(time.Second)
	r.elect()
	r.wantStates(model.Damaged)

	r.must(r.SetStanding("op", userapi.SetStanding{Node: "store-0", Standing: model.Present}, r.clock))
	r.disks[0].restart()
	r.pass(time.Second)
	r.wantStates(model.Complete)
}

func TestTheMostEndangeredIsRepairedFirst(t *testing.T) {
	r := newRig(t, 2)
	leaving, lost := r.park(span(0, 50), 0, 1), r.park(span(50, 100), 3, 4)
	r.pass(time.Second)
	for _, d := range r.disks {
		d.next.Room.Full = true
	}
	r.disks[3].wipe()
	r.pass(time.Second)
	r.disks[2].next.Room.Full = false
	r.obey(r.disks[2], r.call(r.disks[2]))
	r.must(r.SetStanding("op", userapi.SetStanding{Node: "store-0", Standing: model.Retired}, r.clock))
	r.Tick(r.clock.Add(time.Second))
	if orders := r.call(r.disks[2]).Copy; len(orders) != 2 || orders[0].Segment != lost || orders[1].Segment != leaving {
		t.Fatalf("the orders are %+v, want %v and then %v", orders, lost, leaving)
	}
}

func TestAScrubIsSoundOnlyOnceDamageIsMended(t *testing.T) {
	r, archive := archived(t)
	r.disks[0].files[archive].rotten = true
	r.disks[1].silent = true
	scrub := r.Scrub("op", r.clock)
	r.pass(time.Minute)
	r.wantOn(archive, 0, 1) // the damaged copy is kept
	if storage := r.Status(r.clock).Storage; storage.Sound(scrub) || storage.Gone != 0 {
		t.Fatalf("storage is %+v", storage)
	}
	r.disks[1].silent = false
	r.pass(2 * time.Second)
	r.wantOnlyArchives()
	if storage := r.Status(r.clock).Storage; !storage.Sound(scrub) {
		t.Fatalf("storage is %+v", storage)
	}
}

func TestABlockWhoseDataIsDestroyedEndsAsDamaged(t *testing.T) {
	for name, destroy := range map[string]func(*rig, segment.ID){
		"wiped": func(r *rig, _ segment.ID) { r.disks[2].wipe(); r.disks[3].wipe() },
		"rotten": func(r *rig, id segment.ID) {
			r.disks[2].files[id].rotten, r.disks[3].files[id].rotten = true, true
			r.Scrub("op", r.clock)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.cut(2, true)
			destroyed := r.park(span(0, 30), 2, 3)
			r.pass(time.Second)
			destroy(r, destroyed)
			r.drain(0, 1)
			r.elect()
			r.wantStates(model.Open, model.Open) // the rest of the block is still to come
			r.park(span(30, 200), 0, 1)
			r.drain(0, 1)
			r.elect()
			r.wantStates(model.Damaged, model.Complete)
			if gone := r.blocks(1)[0].Gone; !slices.Equal(gone, ids.Of(ids.Range{End: 30})) {
				t.Fatalf("gone are %v, want [0,30)", gone)
			}
			if !slices.ContainsFunc(r.History(0), func(c model.Change) bool { return c.Action == "data destroyed" }) {
				t.Fatal("the history does not tell of the loss")
			}
		})
	}
}

func TestAStoreRetiresWithoutLoss(t *testing.T) {
	r, archive := archived(t)
	retire := func(name string) error {
		return r.SetStanding("op", userapi.SetStanding{Node: name, Standing: model.Retired}, r.clock)
	}
	for _, name := range []string{"store-0", "store-2", "store-5"} {
		r.must(retire(name))
	}
	if err := retire("store-3"); !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("retiring the last store of a second rack gave %v", err)
	}
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "new", Rack: 0})
	r.pass(TickPeriod)
	r.must(retire("store-3"))
	for range 30 {
		if r.pass(TickPeriod); len(r.holders(archive)) < 2 {
			t.Fatalf("the archive is on %v alone", r.holders(archive))
		}
	}
	r.wantOn(archive, 1, 6)
}

func TestADestroyedArchiveComesBackOnceItsFileIsIntactAgain(t *testing.T) {
	for name, notice := range map[string]func(*rig){
		"restart": func(r *rig) { r.disks[1].restart() },
		"scrub":   func(r *rig) { r.Scrub("op", r.clock) },
	} {
		t.Run(name, func(t *testing.T) {
			r, archive := archived(t)
			r.disks[0].files[archive].rotten, r.disks[1].files[archive].rotten = true, true
			r.Scrub("op", r.clock)
			r.pass(10 * time.Second)
			r.wantStates(model.Damaged)
			*r.disks[1].files[archive] = file{parts: span(0, 100)}
			notice(r)
			r.pass(10 * time.Second)
			r.wantStates(model.Complete)
			r.wantOnlyArchives()
		})
	}
}

func TestADestroyedArchiveIsForgottenOnceAFullerOneHasReplacedIt(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	real := []map[segment.ID]*file{maps.Clone(r.disks[0].files), maps.Clone(r.disks[1].files)}
	r.disks[0].wipe()
	r.disks[1].wipe()
	r.drain(0, 1)
	r.wantStates(model.Damaged)
	for i, files := range real {
		r.disks[i].files = files
		r.disks[i].restart()
	}
	r.drain(2, 3)
	r.drain(2, 3)
	r.wantStates(model.Complete)
	if storage := r.Status(r.clock).Storage; storage.Gone != 0 {
		t.Errorf("nothing is lost, and storage is %+v", storage)
	}
}

func TestUnderBeamRepairLeavesTheBufferItsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		used   int64
		lose   func(*rig)
		copied bool
	}{
		"silent, with room":    {500, func(r *rig) { r.silence(0) }, true},
		"silent, little room":  {680, func(r *rig) { r.silence(0) }, false},
		"wiped, little room":   {680, func(r *rig) { r.disks[0].wipe() }, false},
		"wiped and emptier":    {850, func(r *rig) { r.disks[0].wipe(); r.disks[0].next.Room.UsedBytes = 680 }, true},
		"wiped, nearly full":   {850, func(r *rig) { r.disks[0].wipe() }, false},
		"nearly full, no beam": {850, func(r *rig) { r.end(1); r.silence(0) }, true},
	} {
		r := newRig(t, 2)
		r.cut(1, false)
		parked := r.park(span(0, 100), 0, 1)
		for _, d := range r.disks {
			d.next.Room.UsedBytes = c.used
		}
		r.pass(time.Second)
		c.lose(r)
		r.pass(2 * time.Second)
		readable := slices.DeleteFunc(r.holders(parked), func(i int) bool { return r.disks[i].silent })
		if len(readable) == 2 != c.copied {
			t.Errorf("%s: the segment is on stores %v", name, readable)
		}
	}
}

func TestAFullBufferDoesNotStopTheRepairOfArchivesButAFullDiskIsSpared(t *testing.T) {
	r, archive := archived(t)
	for i, d := range r.disks {
		d.next.Room.Full, d.next.Room.DiskFull = true, i != 5
	}
	r.disks[0].wipe()
	r.pass(5 * time.Second)
	r.wantOn(archive, 1, 5)
}

func (r *rig) emptied(store int) bool { return r.members.Stores[store].Emptied }

func TestAStoreThatWasWrittenOffIsRetiredOnlyOnceItHasSaidWhatItHolds(t *testing.T) {
	r, archive := archived(t)
	r.disks[1].wipe()
	r.silence(0)
	r.stand("store-0", model.Absent)
	r.pass(5 * time.Second)
	if err := r.SetStanding("op", userapi.SetStanding{Node: "store-0", Standing: model.Retired}, r.clock); !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("retiring a store that is written off gave %v", err)
	}
	r.stand("store-0", model.Present)
	r.stand("store-0", model.Retired)
	r.pass(5 * time.Second)
	r.disks[0].silent = false
	for i := 0; i < 200 && !r.emptied(0); i++ {
		r.pass(TickPeriod)
	}
	delete(r.disks[0].files, archive)
	if r.wantTwoRacks(archive); !r.emptied(0) {
		t.Error("the store is never emptied")
	}
}

func TestAStoreIsNotRetiredIfThatWouldStopAllWriting(t *testing.T) {
	for name, disable := range map[string]func(r *rig){
		"silent": func(r *rig) { r.silence(2, 5) },
		"full":   func(r *rig) { r.disks[2].next.Room.DiskFull, r.disks[5].next.Room.DiskFull = true, true },
	} {
		r := newRig(t, 2)
		r.stand("store-4", model.Retired)
		disable(r)
		r.pass(time.Second)
		err := r.SetStanding("op", userapi.SetStanding{Node: "store-1", Standing: model.Retired}, r.clock)
		if !errors.Is(err, rpc.ErrConflict) || !strings.Contains(err.Error(), "store-2, store-5") {
			t.Errorf("with a rack %s, retiring gave %v", name, err)
		}
		r.stand("store-2", model.Retired) // it takes no writes anyway
	}
}

func TestAStoreThatCannotSealHoldsUpNoScrubAndIsRetired(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	d := r.disks[0]
	d.unsealed, d.failing, d.next.Room = true, true, model.Room{BufferBytes: 1000, Full: true, DiskFull: true, Failing: true}
	released := r.park(span(0, 100), 1) // its other copy is in the open file
	scrub := r.Scrub("op", r.clock)
	if r.pass(20 * time.Second); !r.Status(r.clock).Storage.AllClear(scrub) {
		t.Errorf("storage is %+v", r.Status(r.clock).Storage)
	}
	r.stand("store-0", model.Retired)
	if r.pass(20 * time.Second); !r.emptied(0) {
		t.Error("the store is never emptied")
	}
	r.wantTwoRacks(released)
}

func TestAStoreThatCannotSealIsAwaitedIfItMayHaveALastCopy(t *testing.T) {
	r := newRig(t, 2)
	r.disks[0].unsealed, r.disks[0].next.Room.Failing = true, true
	r.disks[1].wipe()
	r.stand("store-0", model.Retired)
	if r.pass(time.Minute); r.emptied(0) {
		t.Error("the store counts as emptied")
	}
	r.wantAwaited("store-0")
}

func TestAResultWhoseStoreHasFallenSilentBeforeItsCommitIsMadeAgain(t *testing.T) {
	r, task := leased(t, 2)
	commit, _ := r.perform(task, 2, 3)
	r.disks[2].silent = true
	for progress := range uint64(10) {
		r.pass(time.Second)
		r.must(r.Renew(nodeapi.Renewal{Lease: task.Lease, Progress: progress}, r.clock))
	}
	if storage := r.Status(r.clock).Storage; !storage.AllClear(0) {
		t.Fatalf("storage is %+v", storage)
	}
	if err := r.Commit(commit, r.clock); !errors.Is(err, rpc.ErrLeaseLost) {
		t.Fatalf("after the all-clear, a commit of one copy gave %v", err)
	}
}

func TestTheAllClearWaitsForTheRestOfALostRack(t *testing.T) {
	r, archive := archived(t)
	r.pass(5 * time.Second)
	r.disks[3].wipe()
	r.disks[0].silent = true // wiped too, and slower to start
	for range 100 {
		if r.pass(TickPeriod); r.Status(r.clock).Storage.UnderReplicated == 0 && len(r.holders(archive)) < 3 {
			t.Fatalf("the all-clear is given with the archive on stores %v", r.holders(archive))
		}
	}
}

func TestAStoreThatReturnsGivesTheOthersTheirRoomBack(t *testing.T) {
	r := newRig(t, 1)
	r.silence(3, 4, 5)
	r.cut(6, true)
	for i := range 60 {
		r.park(span(uint64(i)*10, uint64(i+1)*10), i%3, (i+1)%3)
	}
	pass := func(d time.Duration) {
		for range d / TickPeriod {
			for _, disk := range r.disks {
				disk.next.Room.UsedBytes = int64(len(disk.files))
			}
			r.pass(TickPeriod)
		}
	}
	pass(3 * time.Second)
	r.disks[0].silent = true
	pass(20 * time.Second)
	if len(r.disks[1].files) != 60 {
		t.Fatalf("repair has brought store-1 to %d segments", len(r.disks[1].files))
	}
	r.pageSegments = 5
	r.disks[0].restart()
	pass(10 * time.Second)
	for _, disk := range r.disks[:3] {
		if held := len(disk.files); held < 38 || held > 42 {
			t.Errorf("%s has %d of the 120 copies", disk.node.Name(), held)
		}
	}
}
