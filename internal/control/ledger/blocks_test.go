package ledger

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestADoubleDoesNotMakeUpForAMissingID(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, 50), 0, 1)
	r.park(span(49, 99), 1, 2)
	r.drain(0, 1)
	r.wantStates(model.Open)
	r.park(span(99, 100), 2, 3)
	r.drain(0, 1)
	r.wantStates(model.Complete)
}

// CMS once left blocks open when the input fell to a trickle.
func TestBlocksCloseAtATrickleAndWithNoFurtherInput(t *testing.T) {
	r := newRig(t, 2)
	r.park(span(0, 100), 0, 1)
	r.park([]model.Part{{Fill: 1, Block: 1, IDs: ids.Of(ids.One(100))}}, 2, 3)
	r.drain(0, 1) // the results are in before the blocks' ranges are
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Blocks: []model.BlockCut{
		{Block: 0, End: 100}, {Block: 1, First: 100, End: 101}, {Block: 2, First: 101, End: 101},
	}}, r.clock)
	r.must(err)
	r.drain(0, 1)
	r.wantStates(model.Complete, model.Complete, model.Complete)
	r.wantOnlyArchives()
}

// CMS once ended a run at its empty blocks, with data queued behind them.
func TestEmptyBlocksAndTheRunsEndDoNotHideAFullOne(t *testing.T) {
	r := newRig(t, 2)
	r.HoldStageTwo("op", true, r.clock)
	r.park([]model.Part{{Fill: 1, Block: 2, IDs: ids.Of(ids.Range{End: 100})}}, 0, 1)
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Ended: true, Total: 4, Blocks: []model.BlockCut{
		{Block: 0}, {Block: 1}, {Block: 2, End: 100}, {Block: 3, First: 100, End: 100},
	}}, r.clock)
	r.must(err)
	r.elect()
	r.drain(0, 1)
	r.wantStates(model.Complete, model.Complete, model.Open, model.Complete)
	if run := r.Runs()[0]; !run.Ended || run.Drained {
		t.Fatalf("the run should have ended and not drained: %+v", run)
	}
	page, err := r.Blocks(userapi.BlockQuery{Run: 1, ID: new(uint64(0))})
	if r.must(err); page.Blocks[0].Block != 2 {
		t.Fatalf("event 0 is in block %d, want 2", page.Blocks[0].Block)
	}

	r.HoldStageTwo("op", false, r.clock)
	r.drain(0, 1)
	if run := r.Runs()[0]; !run.Drained || run.Totals.Rejected != 100 {
		t.Fatalf("the run should have drained with 100 decisions: %+v", run)
	}
}

// CMS once had counts that disagreed with its files.
func TestTheLedgerAgreesWithTheFilesAcrossMenusAndLeaders(t *testing.T) {
	r := newRig(t, 2)
	for b := range uint64(4) {
		r.park(span(b*blockIDs, b*blockIDs+130), int(b), int(b+1)) // each runs into the next block, the last past the readouts' end
		r.PutMenu("op", model.Menu{Version: string(rune('a' + b)), Levels: 1}, r.clock)
		_, err := r.SwitchMenu("op", string(rune('a'+b)), r.clock)
		r.must(err)
		r.drain(2, 3)
		r.elect()
	}
	r.cut(4, true)
	r.drain(0, 1)
	r.wantOnlyArchives()
	if run := r.Runs()[0]; run.Complete != 5 || run.Totals.Rejected != 430 {
		t.Fatalf("want 5 complete blocks with 430 decisions: %+v", run)
	}
}

func TestBlockReportsMayRepeatButNotSkipOrOverlap(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.cut(3, false)
	next, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Ended: true, Total: 5, Blocks: []model.BlockCut{{Block: 4, First: 400, End: 500}}}, r.clock)
	if r.must(err); next != 3 || r.Runs()[0].Ended {
		t.Fatalf("after a gap next is %d, and the run is %+v", next, r.Runs()[0])
	}
	_, err = r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Blocks: []model.BlockCut{{Block: 3, First: 400, End: 300}}}, r.clock)
	if !errors.Is(err, rpc.ErrInvalid) {
		t.Fatalf("a block that ends before it begins gave %v", err)
	}
	_, err = r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Blocks: []model.BlockCut{{Block: 3, First: 299, End: 400}}}, r.clock)
	if r.must(err); r.blocks(1)[3].Range() != (ids.Range{First: 300, End: 400}) {
		t.Fatalf("an overlapping block was recorded with %v", r.blocks(1)[3].Range())
	}
}

func TestASecondRunStartsWhileTheFirstDrains(t *testing.T) {
	r := newRig(t, 2)
	if again := r.start("one"); again.Number != 1 {
		t.Fatalf("a repeated start gave run %d", again.Number)
	}
	if _, err := r.StartRun("op", userapi.StartRun{Token: "two"}, nil, r.clock); !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("a start during a run gave %v", err)
	}
	r.cut(1, false)
	r.end(1)
	r.start("two")
	r.park(append(span(0, 100), model.Part{Fill: 2, IDs: ids.Of(ids.Range{End: 7})}), 0, 1)
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 2, Ended: true, Total: 1, Blocks: []model.BlockCut{{End: 7}}}, r.clock)
	r.must(err)
	r.drain(0, 1)
	if runs := r.Runs(); runs[0].Totals.Rejected != 100 || runs[1].Totals.Rejected != 7 {
		t.Fatalf("want 100 and 7 decisions: %+v", runs)
	}
	r.wantOnlyArchives()
}

func TestTheOrdersVersionChangesOnlyWithTheOrders(t *testing.T) {
	r := newRig(t, 2)
	version := r.Orders().Version
	want := func(what string, changed bool) {
		t.Helper()
		if got := r.Orders().Version; (got != version) != changed {
			t.Fatalf("%s took the version from %d to %d", what, version, got)
		}
		version = r.Orders().Version
	}
	r.park(span(0, 100), 0, 1)
	r.cut(1, false)
	r.drain(0, 1)
	r.must(r.Join(site.Node{Role: site.Farm, Index: 9, Host: "h"}, r.clock))
	r.elect()
	want("work, a new farm node and a new leader", false)
	r.must(r.Join(site.Node{Role: site.Store, Index: 9, Host: "h"}, r.clock))
	want("a new store", true)
	r.must(r.SetStanding("op", userapi.SetStanding{Node: "readout-1", Standing: model.Absent}, r.clock))
	want("an absent readout", true)
	r.elect()
	want("another leader", false)
	if orders := r.Orders(); len(orders.Stores) != 7 || len(orders.Absent) != 1 || string(orders.Menus[orders.Menu].Text) != "name: first" {
		t.Fatalf("the new leader's orders are %+v", orders)
	}
}
