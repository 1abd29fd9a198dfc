package ledger

import (
	"fmt"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func under(first, end uint64, masked ...int) timeline.DecidedShare {
	return timeline.DecidedShare{Setting: parcel.Setting{Masked: parcel.SetOf(masked...)}, IDs: ids.Of(ids.Range{First: first, End: end})}
}

// toldOnceClosed returns what the history gains when the fill's first blocks count as closed.
func (r *rig) toldOnceClosed(blocks uint64) (details []string) {
	f, entries := r.fills.Get(1), r.HistoryLen()
	f.FirstOpen = blocks
	r.Ledger.blocks.TellChanges(f)
	for _, entry := range r.History(entries) {
		details = append(details, entry.Detail)
	}
	return details
}

func TestTheDecisionsAloneSayWhereAMaskBegan(t *testing.T) {
	for name, c := range map[string]struct {
		decided    []timeline.DecidedShare
		begins     []uint64
		exceptions string
	}{
		"as ordered":                {[]timeline.DecidedShare{under(100, 200, 1)}, []uint64{100, 200, 300}, "[]"},
		"a later mask reaches back": {[]timeline.DecidedShare{under(50, 150, 1, 2)}, []uint64{100, 200, 300}, "[{[1 2] [[50,150)]}]"},
		"a late mask":               {[]timeline.DecidedShare{under(50, 150)}, []uint64{150, 200, 300}, "[]"},
		"two late masks":            {[]timeline.DecidedShare{under(100, 250)}, []uint64{250, 250, 300}, "[]"},
		"a late unmask":             {[]timeline.DecidedShare{under(250, 350, 1, 2)}, []uint64{100, 200, 350}, "[]"},
		"two dispatchers in turn":   {[]timeline.DecidedShare{under(100, 120), under(120, 130, 1), under(130, 140)}, []uint64{140, 200, 300}, "[{[1] [[120,130)]}]"},
	} {
		r := newRig(t, 1)
		r.cut(5, false)
		f := r.fills.Get(1)
		// A dispatcher has claimed that the first mask began at ID 190.
		f.Schedule.Masks = []model.MaskChange{{FromID: 100, NotBefore: 190, Boards: parcel.SetOf(1)}, {FromID: 200, Boards: parcel.SetOf(1, 2)}, {FromID: 300}}
		f.NoteMasks(f.Span(), []timeline.DecidedShare{under(0, 500, 2)}) // the blocks have closed once before
		f.NoteMasks(f.Span(), c.decided)
		r.fills.Save(f)
		r.elect()
		r.toldOnceClosed(5)
		run := r.Runs()[0]
		var begins []uint64
		for _, change := range run.Masks {
			begins = append(begins, change.Begins())
		}
		if !slices.Equal(begins, c.begins) || fmt.Sprint(run.MaskExceptions) != c.exceptions {
			t.Errorf("%s: the masks begin at %v, except %v; want %v and %s", name, begins, run.MaskExceptions, c.begins, c.exceptions)
		}
	}
}

func TestTheHistoryNamesTheWaitingEventsThatAMaskCovered(t *testing.T) {
	r := newRig(t, 1)
	r.cut(5, false)
	r.park(span(0, 40), 0, 1)
	r.drain(0, 1)
	if mask := r.mask(1, true); mask.CoversFromID == nil || *mask.CoversFromID != 40 {
		t.Errorf("the operator is told that the mask holds %s", mask.Since())
	}
	f := r.fills.Get(1)
	f.Schedule.Masks = []model.MaskChange{{FromID: 250, Boards: parcel.SetOf(1)}}
	f.NoteMasks(f.Span(), []timeline.DecidedShare{under(0, 40), under(40, 500, 1)})
	want := []string{"the mask [1], which began at ID 250 of run 1, also covered 210 waiting events, from ID 40 to 249"}
	if early, due, again := r.toldOnceClosed(2), r.toldOnceClosed(3), r.toldOnceClosed(4); len(early)+len(again) > 0 || !slices.Equal(due, want) {
		t.Errorf("the history gets %q, then %q, then %q", early, due, again)
	}
}

func TestTheDecisionsAloneSayWhereAMenuBegan(t *testing.T) {
	late := []string{"menu new began 2 blocks late, at block 5 of run 1"}
	for menu, want := range map[string][]string{"old": late, "old, moved": late, "new": nil, "of a move": nil} {
		r := newRig(t, 1)
		r.cut(9, false)
		f := r.fills.Get(1)
		f.Schedule.Menus = []model.MenuChange{{Menu: "of a move"}, {FromBlock: 1, Menu: "old"}, {DueBlock: 3, FromBlock: 8, Menu: "new"}}
		f.Moves = map[string]string{"new": "of a move", "old": "old, moved"}
		f.NoteMenu(4, menu)
		if early, got := r.toldOnceClosed(5), r.toldOnceClosed(6); len(early) > 0 || !slices.Equal(got, want) {
			t.Errorf("with the menu %q in block 4, the history gets %q and then %q", menu, early, got)
		}
	}
}

func TestABlockOfAMenuThatWasTakenBackLacksEveryLaterChange(t *testing.T) {
	r := newRig(t, 1)
	r.cut(9, false)
	f := r.fills.Get(1)
	f.Schedule.Menus = []model.MenuChange{{Menu: "old"}, {Menu: "first"}, {FromBlock: 1, Menu: "second"}}
	for block := range uint64(5) {
		f.NoteMenu(block, "old")
	}
	want := []string{"menu first began 5 blocks late, at block 5 of run 1", "menu second began 4 blocks late, at block 5 of run 1"}
	if got := r.toldOnceClosed(6); !slices.Equal(got, want) {
		t.Errorf("the history gets %q", got)
	}
}

func TestTheHistorySaysThatAChangeNeverBeganIfItsFillEndedFirst(t *testing.T) {
	r := newRig(t, 1)
	r.cut(5, false)
	f := r.fills.Get(1)
	f.Ended = true
	f.Schedule.Masks = []model.MaskChange{{FromID: 400, Boards: parcel.SetOf(1)}, {FromID: 550, Boards: parcel.SetOf(1, 2)}}
	f.Schedule.Menus = []model.MenuChange{{Menu: "old"}, {FromBlock: 3, Menu: "new"}}
	f.NoteMasks(f.Span(), []timeline.DecidedShare{under(0, 450), under(450, 500, 2)})
	f.NoteMenu(4, "old")
	want := []string{
		"the mask [1] was due at ID 400, but run 1 ended before it could begin",
		"the mask [1-2], which had not begun when run 1 ended, covered 50 waiting events, from ID 450 to 499",
		"menu new had not begun when its fill ended, 2 blocks after it was due and before block 5 of run 1",
	}
	if got := r.toldOnceClosed(5); !slices.Equal(got, want) {
		t.Errorf("the history gets %q", got)
	}
}

func TestDeadTimeDoesNotPassForTheBeginningOfALateUnmask(t *testing.T) {
	r := newRig(t, 1)
	r.cut(2, false)
	f := r.fills.Get(1)
	f.Schedule.Masks = []model.MaskChange{{Boards: parcel.SetOf(1)}, {FromID: 20}, {FromID: 180, Boards: parcel.SetOf(1)}}
	r.Ledger.blocks.NoteDecided(f, f.BlockAt(0), []timeline.DecidedShare{under(0, 50, 1), under(51, 98, 1)})
	r.Ledger.blocks.NoteDecided(f, f.BlockAt(1), []timeline.DecidedShare{under(102, 130, 1), under(135, 180), under(180, 200, 1)})
	if began := f.MasksBegun(f.Span())[2].BeganID; began != 130 {
		t.Errorf("the unmask is said to begin at ID %d", began)
	}
}

func TestABlockOfDeadTimeDoesNotPassForTheBeginningOfALateUnmask(t *testing.T) {
	for want, first := range map[uint64][]timeline.DecidedShare{
		230: {under(0, 100, 1)},
		90:  {under(0, 90, 1), under(90, 100)}, // the next mask has covered the events after the dead time
	} {
		r := newRig(t, 1)
		r.cut(3, false)
		f := r.fills.Get(1)
		f.Schedule.Masks = []model.MaskChange{{Boards: parcel.SetOf(1)}, {FromID: 20}, {FromID: 280, Boards: parcel.SetOf(1)}}
		r.Ledger.blocks.NoteDecided(f, f.BlockAt(1), nil)
		r.Ledger.blocks.NoteDecided(f, f.BlockAt(0), first)
		r.Ledger.blocks.NoteDecided(f, f.BlockAt(2), []timeline.DecidedShare{under(200, 230, 1), under(230, 280), under(280, 300, 1)})
		if began := f.MasksBegun(f.Span())[2].BeganID; began != want {
			t.Errorf("the unmask began at ID %d, and is said to begin at %d", want, began)
		}
	}
}
