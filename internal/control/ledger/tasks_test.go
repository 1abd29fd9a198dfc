package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// leased parks a block and gives its judging to farm-0.
func leased(t *testing.T, farms int) (*rig, *nodeapi.Task) {
	r := newRig(t, farms)
	r.cut(1, false)
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	return r, r.Lease("farm-0", r.clock)
}

func TestAStaleCommitChangesNothing(t *testing.T) {
	for name, endLease := range map[string]func(*rig){
		"expired":    func(r *rig) { r.pass(nodeapi.LeaseLife + time.Second) },
		"new leader": (*rig).elect,
	} {
		t.Run(name, func(t *testing.T) {
			r, stale := leased(t, 2)
			late, _ := r.perform(stale, 2, 3)
			endLease(r)
			if next := r.Lease("farm-1", r.clock); next.Lease <= stale.Lease {
				t.Fatalf("lease %x follows %x", next.Lease, stale.Lease)
			}
			if err := r.Commit(late, r.clock); !errors.Is(err, rpc.ErrLeaseLost) {
				t.Fatalf("the stale commit gave %v", err)
			}
			r.drain(0, 1)
			r.wantStates(model.Complete)
			r.wantOnlyArchives()
		})
	}
}

func TestAResultIsHiddenAndKeptUntilItsCommitFreesTheBuffer(t *testing.T) {
	r, task := leased(t, 2)
	buffer := task.Inputs[0].Segment
	commit, _ := r.perform(task, 2, 3)
	for i := range uint64(20) {
		r.pass(nodeapi.RenewPeriod)
		r.must(r.Renew(nodeapi.Renewal{Lease: task.Lease, Progress: i / 4}, r.clock))
	}
	r.wantWinners(0, buffer)
	r.wantOn(buffer, 0, 1)
	r.wantOn(commit.Segment, 2, 3)

	r.must(r.Commit(commit, r.clock))
	r.elect() // before the stores hear of it, and before the farm node does
	r.must(r.Commit(commit, r.clock))
	r.pass(time.Second)
	r.wantWinners(0, commit.Segment)
	r.wantOn(buffer)
}

func TestAWrongResultIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*nodeapi.Commit){
		"as many IDs, but others": func(c *nodeapi.Commit) { c.Parts[0].IDs[0].First, c.Parts[0].IDs[0].End = 1, 101 },
		"another block":           func(c *nodeapi.Commit) { c.Parts[0].Block = 1 },
		"one rack":                func(c *nodeapi.Commit) { c.Stores = []string{"store-0", "store-3"} },
		"another name":            func(c *nodeapi.Commit) { c.Segment.Name++ },
	} {
		t.Run(name, func(t *testing.T) {
			r, task := leased(t, 2)
			commit, _ := r.perform(task, 2, 3)
			spoil(&commit)
			if err := r.Commit(commit, r.clock); !errors.Is(err, rpc.ErrInvalid) {
				t.Fatalf("got %v, want invalid", err)
			}
			r.drain(0, 1)
			r.wantStates(model.Complete)
			for _, d := range r.disks { // one with verdicts that no archive has is kept
				delete(d.files, commit.Segment)
			}
			r.wantOnlyArchives()
		})
	}
}

func TestAnEventIsConvictedOnlyOnASecondNode(t *testing.T) {
	killer := nodeapi.EventRef{Fill: 1, ID: 7}
	r, _ := leased(t, 2)
	r.pass(nodeapi.LeaseLife + time.Second) // the node's own death counts against no event
	task := r.Lease("farm-1", r.clock)
	if task.Confirms(killer, "farm-1") {
		t.Fatal("an expired lease counted as a crash")
	}
	r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Crashes: []nodeapi.EventRef{killer}}, r.clock)
	r.elect()
	if r.Lease("farm-1", r.clock) != nil {
		t.Fatal("the segment went back to the node on which it crashed")
	}
	task = r.Lease("farm-0", r.clock)
	if !task.Confirms(killer, "farm-0") || task.Confirms(nodeapi.EventRef{Fill: 1, ID: 8}, "farm-0") {
		t.Fatalf("the second node should try event 7 alone: %+v", task)
	}
}

func TestALoneFarmNodeConvictsOnItsSecondTry(t *testing.T) {
	killer := nodeapi.EventRef{Fill: 1, ID: 7}
	r, task := leased(t, 1)
	r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Crashes: []nodeapi.EventRef{killer}}, r.clock)
	if task = r.Lease("farm-0", r.clock); task == nil || !task.Confirms(killer, "farm-0") {
		t.Fatalf("got %+v", task)
	}
}

func TestACrashWaitsForASecondNodeOnlyWhileOneCouldCome(t *testing.T) {
	killer := nodeapi.EventRef{Fill: 1, ID: 7}
	for other, waits := range map[string]time.Duration{"is dead": custody.WitnessWait, "cannot run the menu": 0} {
		r, task := leased(t, 2)
		r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Crashes: []nodeapi.EventRef{killer}}, r.clock)
		if waits == 0 {
			r.Ledger.Fail(nodeapi.Failure{Lease: r.Lease("farm-1", r.clock).Lease, Menu: "v1"}, r.clock)
			r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-1", Refused: []string{"v1"}}, r.clock)
		}
		began := r.clock
		for task = r.Lease("farm-0", r.clock); task == nil && r.clock.Sub(began) < time.Minute; task = r.Lease("farm-0", r.clock) {
			r.pass(time.Second)
		}
		if task == nil || !task.Confirms(killer, "farm-0") || r.Witnesses("v1", r.clock) != 1 || (r.clock.Sub(began)-waits).Abs() > 2*time.Second {
			t.Errorf("when the other node %s, the first gets %+v after %v", other, task, r.clock.Sub(began))
		}
	}
}

// Only stage two and repair can make room, so neither may wait for room.
func TestAFullBufferStopsNeitherStageTwoNorRepair(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	parked := r.park(span(0, 100), 0, 1)
	for _, d := range r.disks {
		d.next.Room.UsedBytes = d.next.Room.BufferBytes
	}
	r.pass(time.Second)
	r.disks[0].wipe()
	r.pass(time.Second)
	r.wantTwoRacks(parked)
	r.drain(0, 1)
	r.wantStates(model.Complete)
}

func TestAHoldStopsJudgingButNotArchiving(t *testing.T) {
	r, task := leased(t, 2)
	r.park(span(100, 200), 0, 1)
	commit, _ := r.perform(task, 2, 3)
	r.must(r.Commit(commit, r.clock))
	r.HoldStageTwo("op", true, r.clock)
	r.elect()
	if task = r.Lease("farm-0", r.clock); task == nil || task.Kind != nodeapi.Archive {
		t.Fatalf("got %+v, want the block's archive task", task)
	}
	r.pass(time.Second)
	if task = r.Lease("farm-0", r.clock); task != nil || r.Status(r.clock).Backlog.Segments != 1 {
		t.Fatalf("got %+v, want the other segment to wait", task)
	}
}

// Rule 9.
func TestALeaseThatStopsAdvancingIsTakenOver(t *testing.T) {
	r, task := leased(t, 2)
	stall := func(task *nodeapi.Task) time.Duration {
		began := r.clock
		for r.Renew(nodeapi.Renewal{Lease: task.Lease, Step: model.Judging}, r.clock) == nil && r.clock.Sub(began) < time.Minute {
			r.pass(nodeapi.RenewPeriod)
		}
		return r.clock.Sub(began)
	}
	if took := stall(task); took > nodeapi.StallLimit+time.Second || r.Status(r.clock).Backlog.Stalled["farm-0"] != model.Judging {
		t.Fatalf("after %v the backlog is %+v", took, r.Status(r.clock).Backlog)
	}
	if r.Lease("farm-0", r.clock) != nil {
		t.Fatal("the task went straight back to the node on which it stalled")
	}
	if took := stall(r.Lease("farm-1", r.clock)); took < 2*nodeapi.StallLimit {
		t.Errorf("a task that may be only slow got %v at its second try", took)
	}
	r.drain(0, 1)
	r.wantStates(model.Complete)
	if r.pass(gating.TroubleMemory); len(r.Status(r.clock).Backlog.Stalled) > 0 {
		t.Error("the stall is never forgotten")
	}
}

func TestSuspectsWaitInTheirOwnQueueAndFreeTheBuffer(t *testing.T) {
	r, task := leased(t, 2)
	buffer, suspects := task.Inputs[0].Segment, span(7, 9)
	first, _ := r.perform(task, 2, 3)
	first.Suspects = suspects
	r.must(r.Commit(first, r.clock))
	r.elect()
	r.drain(0, 1)
	r.wantOn(buffer)
	r.wantStates(model.Open)

	task = r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-1", Suspects: true}, r.clock)
	if task == nil || !task.Suspects || task.Inputs[0].Segment != first.Segment {
		t.Fatalf("got %+v", task)
	}
	second := nodeapi.Commit{Lease: task.Lease, Segment: segment.ID{Kind: segment.Result, Name: task.Lease, Bytes: 1}, Parts: suspects}
	second.Stores = r.write(second.Segment, suspects, 2, 3)
	r.must(r.Commit(second, r.clock))
	r.elect()
	if task = r.Lease("farm-0", r.clock); task == nil || task.Kind != nodeapi.Archive || len(task.Inputs) != 2 || r.Status(r.clock).Backlog.Suspects > 0 {
		t.Fatalf("got %+v, want the archive of both results", task)
	}
}

func TestATaskGoesOnlyToNodesThatCanRunItsMenu(t *testing.T) {
	r, task := leased(t, 2)
	r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Menu: "new"}, r.clock)
	behind := r.park(span(100, 200), 0, 1)
	r.pass(time.Second)
	unable := nodeapi.LeaseRequest{Node: "farm-0", Refused: []string{"new"}}
	if got := r.Ledger.Lease(unable, r.clock); got == nil || got.Inputs[0].Segment != behind || r.Ledger.Lease(unable, r.clock) != nil {
		t.Errorf("a node that cannot run the first task's menu got %+v", got)
	}
	if got := r.Lease("farm-1", r.clock); got == nil || got.Inputs[0].Segment != task.Inputs[0].Segment || len(r.Status(r.clock).Backlog.RefusedMenus) != 1 {
		t.Errorf("a node that can got %+v", got)
	}
}

func TestADestroyedResultWithOnlySuspectsIsJudgedWhenItReturns(t *testing.T) {
	r, task := leased(t, 2)
	first, _ := r.perform(task, 2, 3)
	first.Suspects = first.Parts
	r.must(r.Commit(first, r.clock))
	r.drain(0, 1)
	r.silence(2, 3)
	r.stand("store-2", model.Absent)
	r.stand("store-3", model.Absent)
	r.drain(0, 1)
	r.pass(2 * custody.ReviewKeptEvery)
	r.wantStates(model.Damaged)

	r.stand("store-2", model.Present)
	r.disks[2].restart()
	r.pass(10 * time.Second)
	task = r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-1", Suspects: true}, r.clock)
	if task == nil || task.Inputs[0].Segment != first.Segment {
		t.Fatalf("got %+v, want the suspects that have returned", task)
	}
}
