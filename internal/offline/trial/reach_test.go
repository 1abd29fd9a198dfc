package trial

import (
	"fmt"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/trigger"
)

func init() {
	trigger.Register(trigger.Spec{Name: "last_digit", Version: 1, Stage: 1, Columns: []string{"digit"}, New: func(trigger.Setup) trigger.Algorithm {
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) { out.Add(float64(in.Event.ID % 10)) })
	}})
}

// keeping returns a menu that saves so many tenths of the events.
func keeping(t *testing.T, tenths int) *menu.Menu {
	return menutest.Parse(t, fmt.Sprintf(`{name: m, streams: {s: {priority: protected}},
  lines: [{name: l, stream: s, stage1: [{algorithm: last_digit}], stage2: ["any(last_digit, digit < %d)"]}]}`, tenths))
}

// switchedRun has three open blocks, under the first three menus, and has parked the events of the first so many. Any further
// menu is yet to begin.
func switchedRun(t *testing.T, parked int, menus ...*menu.Menu) *archivetest.Cluster {
	sc := archivetest.Scenario()
	sc.Bad = scenario.Bad{}
	run, err := archivetest.TakeUnder(sc, []*menu.Menu{keeping(t, 10)}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	run.Menus = append(slices.Clone(menus), run.Menus...)
	for i := range 3 {
		run.Blocks[i].Cut.Menu, run.Blocks[i].Sheet.Menu = menus[i].Version, menus[i].Version
	}
	c := stillRunning(t, run, menus[len(menus)-1])
	c.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block { return blocks[:3] })
	for i, b := range run.Blocks[:3] {
		if c.Reopen(i); i < parked {
			b.Sheet.Verdicts = []parcel.Verdict{{Range: b.Cut.Range(), Held: true, Outcome: parcel.Outcome{Reason: parcel.Parked, Passed: parcel.SetOf(0)}}}
			c.Reopen(i, c.Put(t, segment.Buffer, b.Parcel))
		}
	}
	return c
}

func TestAMoveIsTriedOnEachMenuThatItReaches(t *testing.T) {
	tight, loose := keeping(t, 4), keeping(t, 10)
	for name, c := range map[string]*archivetest.Cluster{
		"the first":                   switchedRun(t, 3, loose, tight, tight),
		"the last":                    switchedRun(t, 3, tight, tight, loose),
		"one that has parked nothing": switchedRun(t, 2, tight, tight, loose),
		"one that has yet to begin":   switchedRun(t, 3, tight, tight, tight, loose),
	} {
		for _, to := range []*menu.Menu{tight, loose} {
			shifts, err := shiftsOf(t, to, c.Reader, archivetest.Number)
			harmed := slices.IndexFunc(shifts, func(s Shift) bool { return s.Discards || s.Rare() != "" || s.Blind() })
			if err != nil || (harmed >= 0) != (to == tight) || harmed >= 0 && (shifts[harmed].From != loose.Version || !shifts[harmed].Discards) {
				t.Errorf("the loose menu is %s, and a move to the tight one (%v) gives %+v and %v", name, to == tight, shifts, err)
			}
		}
	}
}

func TestAMenuWithNoSampleHasAnEmptyShift(t *testing.T) {
	tight, loose := keeping(t, 4), keeping(t, 10)
	c := stillRunning(t, func() *archivetest.Run {
		run, err := archivetest.TakeUnder(archivetest.Scenario(), []*menu.Menu{tight}, func(int) int { return 0 })
		if err != nil {
			t.Fatal(err)
		}
		run.Menus = append(run.Menus, loose)
		return run
	}(), loose)
	if shift, err := onlyShift(t, tight, c.Reader, archivetest.Number); err != nil || shift.Events != 0 || shift.From != loose.Version {
		t.Errorf("the events that the tight menu has saved vouch for the loose one: %+v and %v", shift, err)
	}
}

func TestAMenuIsTriedAgainWhereAnEarlierMoveHasEnded(t *testing.T) {
	tight, loose := keeping(t, 4), keeping(t, 10)
	c := switchedRun(t, 3, loose, loose, loose, tight, loose)
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Moves = []model.Move{{Fill: archivetest.Number, From: loose.Version, To: tight.Version, Blocks: ids.Range{End: 5}}}
		return blocks
	})
	if shifts, err := shiftsOf(t, tight, c.Reader, archivetest.Number); err != nil || len(shifts) != 2 || shifts[0].Discards || !shifts[1].Discards {
		t.Errorf("the move gives %+v and %v", shifts, err)
	}
}

func TestAMenuWhoseMoveHasJustEndedIsTriedOnWhatItParkedBefore(t *testing.T) {
	tight, loose := keeping(t, 4), keeping(t, 10)
	c := switchedRun(t, 2, loose, loose, loose, tight, loose)
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Moves = []model.Move{{Fill: archivetest.Number, From: loose.Version, To: tight.Version, Blocks: ids.Range{End: 2}}}
		return blocks
	})
	shifts, err := shiftsOf(t, keeping(t, 9), c.Reader, archivetest.Number)
	if err != nil || len(shifts) != 2 || shifts[1].From != loose.Version || shifts[1].Blind() || shifts[1].Events != shifts[0].Events {
		t.Errorf("the move gives %+v and %v", shifts, err)
	}
}
