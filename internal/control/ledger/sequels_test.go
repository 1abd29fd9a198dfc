package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAHoldOfARunCoversItsTail(t *testing.T) {
	for _, early := range []bool{true, false} {
		r := newGateRig(t, waitForever)
		r.give("a", 1, ids.Range{})
		if r.fills.Get(1).TailFrom = 2; early {
			r.must(r.HoldRun("op", 1, true, r.clock))
		}
		if r.parkBlocks(4, 1, true); !early {
			r.must(r.HoldRun("op", 1, true, r.clock))
		}
		r.elect()
		if r.work(3 * time.Second); len(r.used) > 0 {
			t.Fatalf("with a hold from before the tail: %v, blocks were decided with %v", early, r.used)
		}
		r.give("b", 1, ids.Range{})
		r.must(r.HoldRun("op", 1, false, r.clock))
		r.work(3 * time.Second)
		r.wantUsed("b b b b")
	}
}

func TestAMoveOfARunCoversItsTail(t *testing.T) {
	r := newGateRig(t)
	f := r.fills.Get(1)
	move := func(to string) {
		r.PutMenu("op", model.Menu{Version: to}, r.clock)
		r.MoveBacklog("op", 1, []string{"v1"}, to, r.clock)
		r.pass(time.Second)
	}
	want := func(when, to string) {
		t.Helper()
		moves := r.fills.MovesFor(&tracker.Segment{Record: tracker.Record{Blocks: []persist.BlockKey{persist.KeyOf(1, 3)}}})
		covers := func(m model.Move) bool {
			return m.From == "v1" && m.To == to && m.Blocks.First <= 3 && (m.Blocks.End == 0 || m.Blocks.End > 3)
		}
		if !slices.ContainsFunc(moves, covers) || f.DecidingMenu(3) != to {
			t.Errorf("%s, its block has the moves %+v, and none to %s", when, moves, to)
		}
	}
	move("v2")
	f.TailFrom = 2
	want("before the tail is opened", "v2")
	r.parkBlocks(4, 1, false)
	r.elect()
	r.pass(time.Second)
	f = r.fills.Get(1)
	want("once the tail is open", "v2")
	move("v3")
	want("after a further move", "v3")
}

func TestATailKeepsTheHoldAndMoveOfEveryRunWhoseBlocksItTakes(t *testing.T) {
	for nextFrom, covered := range map[uint64]bool{3: true, 2: false} {
		for _, early := range []bool{true, false} {
			r := newGateRig(t)
			command := func() {
				r.must(r.HoldRun("op", 1, true, r.clock))
				r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
				r.MoveBacklog("op", 1, []string{"v1"}, "v2", r.clock)
			}
			r.beginRun(nextFrom)
			if r.fills.Get(1).TailFrom = 2; early {
				command()
			}
			if r.parkBlocks(4, 1, true); !early {
				command()
			}
			r.elect()
			r.work(3 * time.Second)
			if held, moved := r.used[2] == "", r.fills.Get(1).DecidingMenu(2) == "v2"; held != covered || moved != covered {
				t.Errorf("with the next run from block %d and early commands (%v), the tail is held: %v, and moved: %v", nextFrom, early, held, moved)
			}
			r.must(r.HoldRun("op", 1, false, r.clock))
			r.work(3 * time.Second)
			r.wantComplete(3, 2)
		}
	}
}

func TestAHoldCoversATailThatOpensAfterItsRunHasDrained(t *testing.T) {
	for _, resumed := range []bool{false, true} {
		r := newGateRig(t)
		r.parkBlocks(2, 1, false)
		r.work(3 * time.Second)
		r.must(r.HoldRun("op", 1, true, r.clock))
		r.cut(2, true)
		if r.pass(3 * time.Second); resumed {
			r.must(r.HoldRun("op", 1, false, r.clock))
		}
		if r.elect(); !r.fills.Run(1).Drained() {
			t.Fatal("the run has not drained")
		}
		if sequel := r.gates.BeginUnasked(r.fills.Get(1).FurtherRun()); r.gates.Held(sequel.Number) == resumed {
			t.Errorf("the run was resumed: %v, and its sequel is held: %v", resumed, resumed)
		}
	}
}

func TestAResumeEndsTheHoldOfADrainedTailToo(t *testing.T) {
	r := newGateRig(t)
	r.park(span(blockIDs, 2*blockIDs), 0, 1)
	r.work(3 * time.Second)
	r.fills.Get(1).TailFrom = 1
	r.must(r.HoldRun("op", 1, true, r.clock))
	r.park(span(0, blockIDs), 0, 1)
	r.cut(2, true)
	r.work(5 * time.Second)
	r.must(r.HoldRun("op", 1, false, r.clock))
	r.work(5 * time.Second)
	if late := r.gates.BeginUnasked(r.fills.Get(1).FurtherRun()); r.gates.Held(late.Number) {
		t.Errorf("late run %d is held, although the only hold was ended", late.Number)
	}
}
