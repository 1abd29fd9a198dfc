package ledger

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// wantKept demands that a block of run 1 has kept results for that many events, which can be read on two racks.
func (r *rig) wantKept(block int, events uint64) {
	r.Helper()
	b := r.blocks(1)[block]
	var read ids.Set
	for _, source := range b.Kept {
		r.wantTwoRacks(source.Segment)
		parts, _ := r.counted(source)
		for _, p := range parts {
			read.AddSet(p.IDs.Within(b.Range()))
		}
	}
	if b.KeptEvents != events || read.Len() != events {
		r.Fatalf("block %d has kept results for %d events, and %v can be read; want %d", block, b.KeptEvents, read, events)
	}
	if events > 0 {
		r.wantInHistory("results kept", "export --kept")
	}
}

func TestAWholeResultThatOldDisksHidIsKeptBesideTheVerdictThatWasShown(t *testing.T) {
	r, _, back := onOldDisks(t, parcel.ProvisionalIncomplete)
	shown := r.blocks(1)[0]
	back()
	r.wantKept(0, 60)
	now := r.blocks(1)[0]
	now.Kept, now.KeptEvents = nil, 0
	if !reflect.DeepEqual(now, shown) {
		t.Errorf("the complete block was %+v, and is %+v", shown, now)
	}
	for _, d := range r.disks {
		if d.count(segment.Buffer) > 0 {
			t.Errorf("%s still has %v in its buffer", d.node.Name(), d.sorted())
		}
	}
}

func TestAKeptResultIsRepairedAndOutlivesFreeingAndRecovery(t *testing.T) {
	r, _, back := onOldDisks(t, parcel.ProvisionalIncomplete)
	back()
	kept := r.blocks(1)[0].Kept[0].Segment
	for _, fault := range []func(){
		func() { r.disks[r.holders(kept)[0]].wipe() },
		r.elect,
		func() { r.disks[r.holders(kept)[1]].wipe() },
		r.freeFirstBlockWholly,
		func() { r.restore(nil); r.recover() },
	} {
		fault()
		r.drain(1, 3)
		r.pass(2 * custody.ReviewKeptEvery)
		r.wantKept(0, 60)
	}
}

func TestABetterLoserIsKeptThoughTheLeaderChangesAtAnyMoment(t *testing.T) {
	for step := range 25 {
		r := newRig(t, 2)
		r.cut(1, true)
		r.park(lackingBoards(3, span(0, 50)), 1, 3)
		r.pass(2 * time.Second)
		r.park(lackingBoards(1, span(20, 100)), 0, 2) // it wins the IDs from 50 on, and is judged on those first
		for range step {
			r.pass(TickPeriod)
			if task := r.Lease("farm-0", r.clock); task != nil {
				commit, _ := r.perform(task, 1, 3)
				r.must(r.Commit(commit, r.clock))
			}
		}
		r.elect()
		r.drain(1, 3)
		r.drain(1, 3)
		r.wantBlock(0, model.Complete, 0, 0)
		r.wantKept(0, 30)
	}
}

// A store is written off after another rack has restarted, and IDs 90 to 100 then count as incomplete. It returns with whole results.
func TestAWrittenOffStoresLoserIsKeptOnlyIfItBeatsAVerdict(t *testing.T) {
	for end, kept := range map[uint64]uint64{90: 0, 91: 1} {
		r := newRig(t, 2)
		r.cut(1, true)
		r.silence(0)
		loser := r.park(span(0, end), 0)
		r.disks[1].restart()
		r.park(append(span(0, 90), lackingBoards(1, span(90, 100))...), 1, 2)
		r.pass(time.Second)
		r.stand("store-0", model.Absent)
		r.drain(1, 2)
		r.drain(1, 2)
		r.elect()
		r.stand("store-0", model.Present)
		r.disks[0].silent = false
		r.pass(3 * custody.ReviewKeptEvery)
		r.wantOn(loser, 0) // until a farm node has compared it
		r.drain(1, 2)
		r.wantStates(model.Complete)
		r.wantKept(0, kept)
		r.wantOn(loser)
	}
}

// The loser lacks other boards than the winner, and passed stage one on ten events that the winner rejects.
func TestALoserThatIsNoBetterIsKeptOnlyForTheEventsThatStageTwoSelects(t *testing.T) {
	for _, selected := range []uint64{0, 3} {
		r, _, _ := onOldDisks(t, parcel.ProvisionalIncomplete)
		r.park(lackingBoards(2, span(0, 100)), 0, 2)
		r.pass(2 * time.Second)
		r.must(r.Commit(nodeapi.Commit{Lease: r.Lease("farm-0", r.clock).Lease, Selected: span(10, 20)}, r.clock))
		commit, _ := r.perform(r.Lease("farm-0", r.clock), 1, 3)
		if selected > 0 {
			commit.Selected = span(10, 10+selected)
		}
		r.must(r.Commit(commit, r.clock))
		r.drain(1, 3)
		r.wantKept(0, selected)
		if selected == 0 {
			r.wantOnlyArchives()
		}
	}
}

func TestAComparisonThatNamesOtherIDsIsRefusedAndDoneAgain(t *testing.T) {
	r, _, _ := onOldDisks(t, parcel.ProvisionalIncomplete)
	r.park(span(0, 60), 0, 2)
	r.pass(2 * time.Second)
	if err := r.Commit(nodeapi.Commit{Lease: r.Lease("farm-0", r.clock).Lease, Better: span(0, 61)}, r.clock); !errors.Is(err, rpc.ErrInvalid) {
		t.Errorf("got %v, want invalid", err)
	}
	r.drain(1, 3)
	r.wantKept(0, 60)
}

// The rest of the block may be waiting for the loser's room in the buffer.
func TestALoserLeavesTheBufferBeforeItsBlockCloses(t *testing.T) {
	for missing, kept := range map[int]uint64{1: 50, 3: 0} {
		r := newRig(t, 2)
		r.cut(1, false)
		r.park(lackingBoards(2, span(0, 50)), 1, 3)
		r.pass(2 * time.Second)
		loser := r.park(lackingBoards(missing, span(0, 50)), 0, 2)
		r.drain(1, 3)
		r.wantStates(model.Open)
		r.wantOn(loser)
		r.wantKept(0, kept)
	}
}

func TestASecondJudgementOfAKeptResultIsDeleted(t *testing.T) {
	r := allDead(t, 1)
	r.freeFirstBlockWholly()
	r.park(span(20, 50), 0, 2)
	var rival nodeapi.Commit
	for range 200 {
		r.pass(TickPeriod)
		task := r.Lease("farm-0", r.clock)
		if task == nil {
			continue
		}
		if commit, _ := r.perform(task, 1, 3); task.Kept && rival.Lease == 0 {
			rival = commit
			r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Reason: "the stores' answers were lost"}, r.clock)
		} else {
			r.must(r.Commit(commit, r.clock))
		}
	}
	if rival.Lease == 0 {
		t.Fatal("the kept result was never judged")
	}
	r.pass(3 * custody.ReviewKeptEvery)
	r.wantKept(0, 30)
	r.wantOn(rival.Segment)
}
