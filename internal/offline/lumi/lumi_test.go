package lumi

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

func TestExposureOverSeveralSettings(t *testing.T) {
	b := Of(archive.Summary{State: model.Damaged, Events: 1000, DeadTime: 150, Incomplete: 50, Shares: []archive.Summary{
		{Rejected: 440, Saved: 10, Incomplete: 50, LinePrescales: map[string]float64{"z": 1, "d0": 1, "old": 2, "off": 0}},
		{Rejected: 400, DeadTime: 150, Masked: parcel.SetOf(7), LinePrescales: map[string]float64{"z": 1, "d0": 4}},
	}})
	if want := map[string]float64{"z": 1, "d0": 1.6, "old": 4}; b.Live != 800 || b.LiveTime != 0.8 || !maps.Equal(b.Prescales, want) {
		t.Errorf("got %+v", b)
	}
	if !slices.Equal(b.Flaws, []Flaw{DeadTime, Incomplete, Masked}) || b.Good([]Flaw{DeadTime, Masked}) || !b.Good(b.Flaws) {
		t.Errorf("the flaws are %v", b.Flaws)
	}
	if open := Of(archive.Summary{State: model.Open, Events: 5, Undecided: 5}); open.Good([]Flaw{DeadTime, Incomplete, Masked}) {
		t.Error("an open block is good")
	}
}

func TestGoodListHasTheFormThatCMSUses(t *testing.T) {
	list := GoodList{}
	for _, b := range []Block{{Run: 7}, {Run: 7, Block: 1}, {Run: 7, Block: 3}, {Run: 8, Block: 4}} {
		list.Add(b)
	}
	if text, _ := json.Marshal(list); string(text) != `{"7":[[0,1],[3,3]],"8":[[4,4]]}` {
		t.Errorf("got %s", text)
	}
}

func TestABlockWhoseArchiveIsDestroyedHasNoLiveTime(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	gone := c.Block(1)
	gone.State, gone.Gone, gone.Archive.Stores = model.Damaged, ids.Of(gone.Range()), nil
	s, err := c.Reader.Summary(t.Context(), gone, false)
	if err != nil || s.Saved+s.Rejected != 0 || s.DeadTime != 300 || s.Destroyed != 300 {
		t.Fatalf("%+v, %v", s, err)
	}
	if b := Of(s); b.Live != 0 || b.Good([]Flaw{DeadTime, Incomplete, Masked}) {
		t.Errorf("got %+v", b)
	}
}

func TestABlockIsGoodForALineOnlyIfThatWasOnThroughout(t *testing.T) {
	for line, good := range map[string]bool{"on": true, "resampled": true, "switched": false, "added": false, "off": false, "absent": false} {
		b := Of(archive.Summary{State: model.Complete, Events: 200, Shares: []archive.Summary{
			{Rejected: 100, LinePrescales: map[string]float64{"on": 1, "resampled": 1, "switched": 1, "off": 0}},
			{Rejected: 100, LinePrescales: map[string]float64{"on": 1, "resampled": 2.5, "switched": 0, "added": 1, "off": 0}},
		}})
		if b.Require([]string{"on", line}); b.Good(nil) != good || !slices.Equal(b.LinesOff, []string{"added", "off", "switched"}) {
			t.Errorf("for the line %s: %+v", line, b)
		}
	}
}

func TestABlockIsNotGoodForALineThatFailedInIt(t *testing.T) {
	c, failures := archivetest.Example(t).Serve(t), uint64(0)
	for n := range 3 {
		block := c.Block(n)
		trap, err := Read(t.Context(), c.Reader, model.RunInfo{}, block, []string{"trap", "z"})
		if err != nil {
			t.Fatal(err)
		}
		failures += trap.Failed["trap"]
		if trap.Failed["trap"] != block.Counts.Debug || slices.Contains(trap.Flaws, LineFailed) != (block.Counts.Debug > 0) {
			t.Errorf("block %d has %d events in debug, and the trap's line has %+v", n, block.Counts.Debug, trap)
		}
		if z, err := Read(t.Context(), c.Reader, model.RunInfo{}, block, []string{"z"}); err != nil || !z.Good([]Flaw{Incomplete}) {
			t.Errorf("a line that did not fail has %+v, %v", z, err)
		}
	}
	if failures == 0 {
		t.Error("no line failed")
	}
}

// A gap in the beam, an outage of all feeders and counters that stand still all give such a block.
func TestABlockWithNoCollisionIsGoodOnlyIfThatIsAllowed(t *testing.T) {
	b := Of(archive.Summary{State: model.Complete})
	allowed, err := ParseFlaws([]string{"empty"})
	if err != nil || b.Good(nil) || !b.Good(allowed) {
		t.Errorf("its flaws are %v, and allowing them gives %v", b.Flaws, err)
	}
}

func TestABlockIsGoodOnlyOnceItsBoardsAreKnownToHaveBeenLive(t *testing.T) {
	run := model.RunInfo{Flags: model.BoardFlags{Unwatched: ids.Of(ids.One(2)), Checking: true, Checked: 4}}
	run.Flags = run.Flags.With(model.BoardFlag{Boards: parcel.SetOf(5), Blocks: ids.Of(ids.One(1)), Cause: model.StuckBoard})
	for block, want := range [][]Flaw{{}, {BadBoards}, {Unchecked}, {}, {Unchecked}} {
		b := Of(archive.Summary{Block: uint64(block), State: model.Complete, Events: 9, Rejected: 9})
		if b.addRunsFlaws(run); !slices.Equal(b.Flaws, want) || !b.Good(want) {
			t.Errorf("block %d has the flaws %v, want %v", block, b.Flaws, want)
		}
	}
}

func TestOnlyTheNeededBoardsMustBeSound(t *testing.T) {
	run := model.RunInfo{Flags: model.BoardFlags{}.With(model.BoardFlag{Boards: parcel.SetOf(5), Blocks: ids.Of(ids.One(0)), Cause: model.StuckBoard})}
	for needed, want := range map[parcel.Set][]Flaw{parcel.SetOf(1, 2): {Incomplete}, parcel.SetOf(1, 5): {Incomplete, BadBoards}, parcel.SetOf(9): {Incomplete, Masked}} {
		b := Of(archive.Summary{State: model.Complete, Events: 9, Incomplete: 1, Shares: []archive.Summary{{Rejected: 4}, {Rejected: 5, Masked: parcel.SetOf(9)}}})
		b.addRunsFlaws(run)
		if b.NeedOnly(needed); !slices.Equal(b.Flaws, want) {
			t.Errorf("for the boards %v, the flaws are %v, want %v", needed, b.Flaws, want)
		}
	}
}
