package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
)

func TestAMoveFencesLeasesAndSurvivesRecovery(t *testing.T) {
	r, before := leased(t, 2)
	late, _ := r.perform(before, 2, 3)
	if _, versions, err := r.BacklogMenus(0); err != nil || !slices.Contains(versions, "v1") {
		t.Fatalf("the backlog has %v, %v", versions, err)
	}
	if given, _ := r.answer(func() { r.MoveBacklog("op", 1, []string{"v1"}, "v2", r.clock) }); given {
		t.Error("the move was confirmed before it was on the stores")
	}
	if err := r.Commit(late, r.clock); !errors.Is(err, api.ErrLeaseLost) {
		t.Fatalf("a commit under the old menu gave %v", err)
	}
	r.pass(time.Second)
	r.restore(nil)
	r.recover()
	r.pass(time.Second)
	r.wantInHistory("stage2 move", "run 1 from v1 to v2")
	if task := r.Lease("farm-1", r.clock); !slices.Equal(task.Moves, []api.Move{{Run: 1, From: "v1", To: "v2"}}) {
		t.Fatalf("after recovery the task has the moves %v", task.Moves)
	}
	for _, c := range []struct {
		to   string
		want []api.Move
	}{
		{"v3", []api.Move{{Run: 1, From: "v1", To: "v3"}, {Run: 1, From: "v2", To: "v3"}}},
		{"v1", []api.Move{{Run: 1, From: "v2", To: "v1"}, {Run: 1, From: "v3", To: "v1"}}},
	} {
		r.MoveBacklog("op", 1, []string{"v1"}, c.to, r.clock)
		if task := r.Lease("farm-1", r.clock); !slices.Equal(task.Moves, c.want) {
			t.Errorf("after a move to %s the task has %v", c.to, task.Moves)
		}
	}
}

func TestAMoveFreesATaskThatNoNodeCouldRun(t *testing.T) {
	r, task := leased(t, 1)
	r.Ledger.Fail(api.Failure{Lease: task.Lease, Menu: "v1"}, r.clock)
	request := api.LeaseRequest{Node: "farm-0", Refused: []string{"v1"}}
	if r.Ledger.Lease(request, r.clock) != nil {
		t.Fatal("a node got a task that it had refused")
	}
	if r.MoveBacklog("op", 1, []string{"v1"}, "v2", r.clock); r.Ledger.Lease(request, r.clock) == nil {
		t.Error("the task is still kept from the node")
	}
}

func TestAMoveCoversOneRunOfAFill(t *testing.T) {
	r := newRig(t, 1)
	_, err := r.StartRun("op", api.StartRun{Token: "two", Next: true}, nil, r.clock)
	r.must(err)
	second := r.fills.run(2).First
	r.pass(time.Second)
	r.MoveBacklog("op", 1, []string{"v1"}, "v2", r.clock)
	r.MoveBacklog("op", 2, []string{"v1"}, "v3", r.clock)
	r.elect()
	r.park(span(0, 100*second+100), 0, 1)
	r.pass(time.Second)
	moves := r.Lease("farm-0", r.clock).Moves
	for block, want := range map[uint64]string{second - 1: "v2", second: "v3"} {
		sheet := parcel.Sheet{Run: 1, Block: block, Setting: parcel.Setting{Menu: "v1"}, Verdicts: []parcel.Verdict{{Range: ids.One(100 * block)}}}
		covering := slices.DeleteFunc(slices.Clone(moves), func(m api.Move) bool { return len(m.Covers(&sheet)) == 0 })
		if len(covering) != 1 || covering[0].To != want {
			t.Errorf("block %d has the moves %+v; want one, to %s", block, covering, want)
		}
	}
}
