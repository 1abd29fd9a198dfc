package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// silence has stores go unheard for long enough to count as silent.
func (r *rig) silence(stores ...int) {
	for _, i := range stores {
		r.disks[i].silent = true
	}
	r.pass(tracker.SilentAfter + time.Second)
}

// archiving has block 0 ready for its archive without IDs 0 to 40, and that task leased.
func archiving(t *testing.T) (*rig, *nodeapi.Task) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.park(span(40, 100), 0, 1)
	r.drain(0, 1)
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
	r.pass(time.Second)
	return r, r.Lease("farm-0", r.clock)
}

func TestACommitIsRefusedIfItsGroundsHaveChanged(t *testing.T) {
	for name, c := range map[string]struct {
		begin  func(*testing.T) (*rig, *nodeapi.Task)
		change func(*rig, *nodeapi.Commit)
		want   error
	}{
		"the ledger is stale": {archiving, func(r *rig, _ *nodeapi.Commit) {
			_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[5].node, Mirror: mirrorwire.Report{Mark: mirrorwire.Position{Era: 1 << 60, Seq: 1}}}, r.clock)
			r.must(err)
		}, rpc.ErrLeaseLost},
		"the block has more results": {archiving, func(r *rig, _ *nodeapi.Commit) {
			r.park(span(0, 40), 0, 1)
			r.pass(2 * TickPeriod)
		}, rpc.ErrLeaseLost},
		"a store may be switched off": {archiving, func(r *rig, _ *nodeapi.Commit) { r.members.ByName["store-3"].Emptied = true }, rpc.ErrLeaseLost},
		"the archive has an undecided event": {archiving, func(_ *rig, c *nodeapi.Commit) {
			c.Counts.Rejected, c.Counts.Undecided = c.Counts.Rejected-1, 1
		}, rpc.ErrInvalid},
		"the input is written off": {func(t *testing.T) (*rig, *nodeapi.Task) { return leased(t, 2) }, func(r *rig, c *nodeapi.Commit) {
			r.segments.WriteOff(r.leases.ByNumber[c.Lease].Seg)
		}, rpc.ErrLeaseLost},
	} {
		t.Run(name, func(t *testing.T) {
			r, task := c.begin(t)
			commit, _ := r.perform(task, 2, 3)
			c.change(r, &commit)
			if err := r.Commit(commit, r.clock); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestAReportThatWasLongOnItsWayIsNotBelieved(t *testing.T) {
	for name, age := range map[string]func(r *rig, old *nodeapi.StoreSync){
		"overtaken":            func(_ *rig, old *nodeapi.StoreSync) { old.Seq-- },
		"to an earlier leader": func(r *rig, _ *nodeapi.StoreSync) { r.elect() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			d := r.disks[0]
			old := d.next
			old.Node, old.Mirror = d.node, d.replica.Report()
			old.Offers = []nodeapi.Offer{{Segment: segment.ID{Kind: segment.Buffer, Name: 7, Bytes: 1}, Parts: span(0, 100)}}
			age(r, &old)
			d.silent = true
			r.pass(time.Second)
			if _, err := r.StoreSync(old, r.clock); err != nil || r.Status(r.clock).Backlog.Offers != 0 {
				t.Errorf("the backlog is %+v, and the error %v", r.Status(r.clock).Backlog, err)
			}
		})
	}
}

func TestAnOutputIsLeftAloneWhileItsLeaseLasts(t *testing.T) {
	r, task := archiving(t)
	output := segment.ID{Kind: segment.Archive, Name: task.Lease, Bytes: 1}
	r.write(output, provisional(span(0, 100)), 2, 3) // dead time alone, which needs no proof
	r.pass(nodeapi.LeaseLife / 2)
	r.wantOn(output, 2, 3)
}

func TestALeftoverStaysWhileWhatReplacesItIsInDanger(t *testing.T) {
	for name, volumeBlocks := range map[string]int{"filed": 1, "not filed": 100} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.config.VolumeBlocks = volumeBlocks
			r.elect()
			r.cut(1, false)
			r.park(span(0, 100), 0, 1)
			r.drain(0, 1)
			r.silence(0, 1)
			leftover := segment.ID{Kind: segment.Result, Name: 1, Bytes: 1}
			r.write(leftover, span(0, 100), 2)
			r.pass(time.Minute)
			r.wantOn(leftover, 2)
			r.disks[0].silent, r.disks[1].silent = false, false
			r.pass(time.Minute)
			r.wantOn(leftover)
		})
	}
}

func TestASegmentWithANameThatTheLedgerNeverGaveIsKept(t *testing.T) {
	r, _ := archived(t)
	stranger := segment.ID{Kind: segment.Result, Name: 1 << 62, Bytes: 1}
	r.write(stranger, span(0, 100), 2)
	r.pass(time.Minute)
	r.wantOn(stranger, 2)
}

func TestALoserIsKeptIfItsWinnerIsDestroyed(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	r.silence(0, 1)
	r.stand("store-0", model.Absent)
	r.stand("store-1", model.Absent)
	r.pass(time.Second)
	loser := r.park(span(0, 100), 2, 3)
	r.pass(time.Minute)
	r.wantOn(loser, 2, 3)
}

func TestAResultPastTheEndOfAFreedBlockIsKept(t *testing.T) {
	r, request := transferred(t)
	if !r.tryFree(request, time.Minute) {
		t.Fatal("the blocks are not freed")
	}
	parts := span(300, 310)
	parts[0].Block = 2
	late := r.park(parts, 3, 4)
	r.pass(time.Minute)
	r.wantOn(late, 3, 4)
	if end := r.Runs()[0].IDs.End; end != 300 {
		t.Errorf("the run now ends at %d", end)
	}
}

func TestACompleteBlockTakesNoLateResult(t *testing.T) {
	r, _ := archived(t)
	parts := span(100, 110)
	parts[0].Block = 0
	r.park(parts, 3, 4)
	r.drain(0, 1)
	if b := r.blocks(1)[0]; b.State != model.Complete || b.End != 100 {
		t.Errorf("the block is now %+v", b)
	}
}

func TestNoTaskIsNamedBeforeTheLeadersTermIsSafe(t *testing.T) {
	r, _ := leased(t, 2)
	r.elect()
	r.call(r.disks[0])
	if task := r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-0"}, r.clock); task != nil {
		t.Errorf("got %+v", task)
	}
}

func TestACopyThatIsToBeDeletedNeverCountsAgain(t *testing.T) {
	r, _ := leased(t, 2)
	id := r.disks[0].sorted()[0]
	st := r.members.Stores[0]
	r.segments.DeleteCopy(st, id)
	r.segments.ForgetCopy(r.segments.ByID[id], st)
	r.disks[0].files[id].unsettled = true
	r.call(r.disks[0]) // the reply is lost
	if slices.Contains(r.segments.ByID[id].Source().Stores, "store-0") {
		t.Error("it counts")
	}
}

func TestAResultIsKeptIfTheArchiveOfOneOfItsBlocksIsDestroyed(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.park(span(0, 150), 2, 3)
	r.pass(time.Second)
	result, _ := r.perform(r.Lease("farm-0", r.clock), 2, 3)
	r.must(r.Commit(result, r.clock))
	r.drain(0, 1)
	r.wantStates(model.Complete, model.Open)
	r.silence(0, 1)
	r.stand("store-0", model.Absent)
	r.stand("store-1", model.Absent)
	r.park(span(150, 200), 2, 3)
	r.drain(2, 3)
	r.drain(2, 3)
	r.wantStates(model.Damaged, model.Complete)
	r.wantOn(result.Segment, 2, 3)
}

func TestARetiredStoreThatStillTakesWritesIsNotCalledEmpty(t *testing.T) {
	r := newRig(t, 2)
	r.stand("store-5", model.Retired)
	for range 100 {
		r.disks[5].next.Refusing = false
		r.pass(TickPeriod)
	}
	if r.members.Stores[5].Emptied {
		t.Error("it may be switched off")
	}
	if r.pass(time.Second); !r.members.Stores[5].Emptied {
		t.Error("it is never called empty")
	}
}
