package ledger

import (
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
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
	noted := r.clock.UTC()
	r.elect()
	r.pass(time.Second)
	runs := r.Runs()
	for i, want := range []model.BoardFlags{
		{Bad: []model.BoardFlag{{Boards: board, Blocks: ids.Of(ids.One(1)), Cause: model.StuckBoard}}, Changes: 1, Amended: noted},
		{Bad: []model.BoardFlag{{Boards: board, Blocks: ids.Of(ids.One(0)), Cause: model.StuckBoard}}, Changes: 1, Amended: noted, Checking: true, Checked: 1},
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

// readBoards has the ledger take the word of a checker that has read all that it was offered.
func (r *rig) readBoards(offered []model.FillToCheck) {
	for _, state := range offered {
		check := model.BoardCheck{Read: state.Built, Checked: state.Built}
		r.NoteBoards(model.BoardFindings{Fill: state.Fill, BoardCheck: check, Events: state.Events, Again: state.Again, Finished: state.Last}, r.clock)
	}
}

func TestABlockThatGainsEventsIsUncheckedUntilTheyAreRead(t *testing.T) {
	for name, test := range map[string]struct {
		version      siteversion.Version
		whileReading bool
	}{
		"after the check":       {version: siteversion.Fourth},
		"while it is read":      {version: siteversion.Fourth, whileReading: true},
		"before site version 4": {version: siteversion.Third},
	} {
		t.Run(name, func(t *testing.T) {
			r := allDead(t, 2)
			r.txn.Head.SiteVersion, r.fills.ChecksBoards, r.fills.Get(1).BoardCheck = test.version, true, &model.BoardCheck{}
			offered := r.FillsToCheck()
			if !test.whileReading {
				r.readBoards(offered)
			}
			r.park(span(blockIDs, blockIDs+60), 1, 3)
			r.drain(1, 3)
			if test.whileReading {
				r.readBoards(offered)
			}
			r.elect()
			r.pass(time.Second)
			if flags := r.Runs()[0].Flags; flags.Unchecked(0) || !flags.Unchecked(1) {
				t.Fatalf("block 1 has gained events, and the flags are %+v", flags)
			}
			offered = r.FillsToCheck()
			if test.version == siteversion.Third {
				if len(offered) > 0 {
					t.Errorf("the checker is told %+v", offered)
				}
				return
			}
			if len(offered) != 1 || !offered[0].Again || offered[0].Events[1].Built.Len() != 60 || r.UnreadBlocks()[1] != 1 {
				t.Fatalf("the checker is told %+v, and the farm %v", offered, r.UnreadBlocks())
			}
			if r.readBoards(offered); r.Runs()[0].Flags.Unchecked(1) || len(r.FillsToCheck()) > 0 {
				t.Errorf("the events have been read, and the flags are %+v", r.Runs()[0].Flags)
			}
		})
	}
}
