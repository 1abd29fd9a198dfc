package ledger

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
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
	if err := r.Commit(late, r.clock); !errors.Is(err, rpc.ErrLeaseLost) {
		t.Fatalf("a commit under the old menu gave %v", err)
	}
	r.pass(time.Second)
	r.restore(nil)
	r.recover()
	r.pass(time.Second)
	r.wantInHistory("stage2 move", "run 1 from v1 to v2")
	if task := r.Lease("farm-1", r.clock); !slices.Equal(task.Moves, []model.Move{{Fill: 1, From: "v1", To: "v2"}}) {
		t.Fatalf("after recovery the task has the moves %v", task.Moves)
	}
	for _, c := range []struct {
		to   string
		want []model.Move
	}{
		{"v3", []model.Move{{Fill: 1, From: "v1", To: "v3"}, {Fill: 1, From: "v2", To: "v3"}}},
		{"v1", []model.Move{{Fill: 1, From: "v2", To: "v1"}, {Fill: 1, From: "v3", To: "v1"}}},
	} {
		r.MoveBacklog("op", 1, []string{"v1"}, c.to, r.clock)
		if task := r.Lease("farm-1", r.clock); !slices.Equal(task.Moves, c.want) {
			t.Errorf("after a move to %s the task has %v", c.to, task.Moves)
		}
	}
}

func TestAMoveFreesATaskThatNoNodeCouldRun(t *testing.T) {
	r, task := leased(t, 1)
	r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Menu: "v1"}, r.clock)
	request := nodeapi.LeaseRequest{Node: "farm-0", Refused: []string{"v1"}}
	if r.Ledger.Lease(request, r.clock) != nil {
		t.Fatal("a node got a task that it had refused")
	}
	if r.MoveBacklog("op", 1, []string{"v1"}, "v2", r.clock); r.Ledger.Lease(request, r.clock) == nil {
		t.Error("the task is still kept from the node")
	}
}

func TestAMoveCoversOneRunOfAFill(t *testing.T) {
	r := newRig(t, 1)
	_, err := r.StartRun("op", userapi.StartRun{Token: "two", Next: true}, nil, r.clock)
	r.must(err)
	second := r.fills.Run(2).First
	r.pass(time.Second)
	r.MoveBacklog("op", 1, []string{"v1"}, "v2", r.clock)
	r.MoveBacklog("op", 2, []string{"v1"}, "v3", r.clock)
	r.elect()
	r.park(span(0, 100*second+100), 0, 1)
	r.pass(time.Second)
	moves := r.Lease("farm-0", r.clock).Moves
	for block, want := range map[uint64]string{second - 1: "v2", second: "v3"} {
		sheet := parcel.Sheet{Fill: 1, Block: block, Setting: parcel.Setting{Menu: "v1"}, Verdicts: []parcel.Verdict{{Range: ids.One(100 * block)}}}
		covering := slices.DeleteFunc(slices.Clone(moves), func(m model.Move) bool { return len(m.Covers(&sheet)) == 0 })
		if len(covering) != 1 || covering[0].To != want {
			t.Errorf("block %d has the moves %+v; want one, to %s", block, covering, want)
		}
	}
}

// decidedUnder is the menu that stage two is told to use for a block that was parked under version.
func (r *rig) decidedUnder(version string, block uint64) string {
	sheet := parcel.Sheet{Fill: 1, Block: block, Setting: parcel.Setting{Menu: version}, Verdicts: []parcel.Verdict{{Range: ids.One(0)}}}
	for _, m := range r.fills.MovesFor(&tracker.Segment{Record: tracker.Record{Blocks: []persist.BlockKey{persist.KeyOf(1, block)}}}) {
		if len(m.Covers(&sheet)) > 0 {
			return m.To
		}
	}
	return version
}

func TestMovesSwitchesAndLinesCombineInAnyOrder(t *testing.T) {
	// The menu "-b" is "b" with a line off, and "a" is the rig's first. After the commands, want gives the menu that
	// decides the events of the menu in force, and then the one for the first block.
	for commands, want := range map[string]string{
		"move b, move a, switch b":                  "b a",
		"move b, move c, switch b":                  "b c",
		"move b, switch c, switch a":                "a b",
		"move b, switch a":                          "a b",
		"move b, switch a, move b":                  "b b",
		"move b, off":                               "-b b",
		"move b, off, on":                           "b b",
		"move b, off, switch a, off":                "-a b",
		"move b, switch -a, on":                     "a b",
		"move b, move c, switch b, move a, off, on": "a a",
	} {
		r := newRig(t, 1)
		names := strings.NewReplacer("a", r.txn.Head.Menu)
		for _, name := range []string{"-a", "b", "c"} {
			r.PutMenu("op", model.Menu{Version: names.Replace(name)}, r.clock)
		}
		for command := range strings.SplitSeq(commands, ", ") {
			r.pass(3 * time.Second)
			switch verb, name, _ := strings.Cut(command, " "); verb {
			case "move":
				_, from, err := r.BacklogMenus(1)
				r.must(err)
				r.MoveBacklog("op", 1, from, names.Replace(name), r.clock)
			case "switch":
				_, err := r.SwitchMenu("op", names.Replace(name), r.clock)
				r.must(err)
			default:
				switched := func(version string) model.Menu {
					return model.Menu{Version: map[string]string{"off": "-"}[verb] + strings.TrimPrefix(version, "-")}
				}
				successors := map[string]model.Menu{}
				for _, to := range r.MovedTo(r.clock) {
					successors[to] = switched(to)
				}
				_, err := r.SwitchLines("op", r.txn.Head.Menu, switched(r.txn.Head.Menu), successors, "", "", r.clock)
				r.must(err)
			}
		}
		coming := r.schedules.DueBlock(r.fills.Get(1))
		r.elect()
		if got := r.decidedUnder(r.txn.Head.Menu, coming) + " " + r.decidedUnder(names.Replace("a"), 0); got != names.Replace(want) {
			t.Errorf("after %s, the coming and the first block are decided under %s; want %s", commands, got, names.Replace(want))
		}
	}
}
