package ledger

import (
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func TestFlagsAreKeptByRunAndOutdateItsCopies(t *testing.T) {
	r := newRig(t, 1)
	f := r.fills.Get(1)
	f.BoardCheck = &model.BoardCheck{}
	r.fills.BeginRun(timeline.RunRecord{Fill: 1, First: 2, Marked: 2, Menu: "v1"})
	r.cut(5, false)
	r.park(span(0, 4*blockIDs), 0, 1)
	r.pass(2 * time.Second)
	if state := r.FillsToCheck(); len(state) != 1 || state[0].Built != 4 || state[0].Last {
		t.Fatalf("four blocks of five are built, and the checker is told %+v", state)
	}
	r.drain(0, 1)
	before := r.Runs()[0]
	copied := model.RunCopy{Complete: ids.Of(ids.Range{End: 2}), Finished: true, Flags: before.Flags.Edition()}
	if !copied.Done(before) || !before.Flags.Unchecked(0) {
		t.Fatalf("the run is %+v", before)
	}

	board := parcel.SetOf(3)
	r.NoteBoards(model.BoardFindings{
		Fill: 1, BoardCheck: model.BoardCheck{Read: 4, Checked: 3}, Stuck: []model.StuckBlocks{{Boards: board, Blocks: ids.Range{First: 1, End: 3}, Begins: true}},
	}, r.clock)
	r.elect()
	r.pass(time.Second)
	runs := r.Runs()
	for i, want := range []model.BoardFlags{
		{Bad: []model.BoardFlag{{Boards: board, Blocks: ids.Of(ids.One(1)), Cause: model.StuckBoard}}, Changes: 1},
		{Bad: []model.BoardFlag{{Boards: board, Blocks: ids.Of(ids.One(0)), Cause: model.StuckBoard}}, Changes: 1, Checking: true, Checked: 1},
	} {
		if !reflect.DeepEqual(runs[i].Flags, want) {
			t.Errorf("run %d has the flags %+v, want %+v", i+1, runs[i].Flags, want)
		}
	}
	if copied.Done(runs[0]) {
		t.Error("a copy without the flags needs nothing more")
	}
	if state := r.FillsToCheck(); len(state) != 1 || state[0].Read != 4 {
		t.Errorf("the next leader's checker is told %+v", state)
	}
}
