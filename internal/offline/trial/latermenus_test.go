package trial

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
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

// switchedRun has two blocks under a faulty menu and a third under a mended one, and has parked the first so many.
func switchedRun(t *testing.T, parked int) (_ *archivetest.Cluster, faulty, mended *menu.Menu) {
	keeping := func(tenths int) *menu.Menu {
		return menutest.Parse(t, fmt.Sprintf(`{name: m, streams: {s: {priority: protected}},
  lines: [{name: l, stream: s, stage1: [{algorithm: last_digit}], stage2: ["any(last_digit, digit < %d)"]}]}`, tenths))
	}
	sc, faulty, mended := archivetest.Scenario(), keeping(4), keeping(10)
	sc.Bad = scenario.Bad{}
	run, err := archivetest.TakeUnder(sc, []*menu.Menu{mended}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	run.Menus = []*menu.Menu{faulty, mended}
	for i := range 2 {
		run.Blocks[i].Cut.Menu, run.Blocks[i].Sheet.Menu = faulty.Version, faulty.Version
	}
	c := run.Serve(t)
	c.Reopen(2)
	for i, b := range run.Blocks[:parked] {
		b.Sheet.Verdicts = []parcel.Verdict{{Range: b.Cut.Range(), Held: true, Outcome: parcel.Outcome{Reason: parcel.Parked, Passed: parcel.SetOf(0)}}}
		c.Reopen(i, c.Put(t, segment.Buffer, b.Parcel))
	}
	return c, faulty, mended
}

func TestOpenBugAMoveUndoesAMendThatHasParkedNothingYet(t *testing.T) {
	c, faulty, _ := switchedRun(t, 2)
	shift, err := Move(t.Context(), faulty, c.Reader, archivetest.Number)
	openbug.Expect(t, err == nil && !shift.Discards && shift.Rare() == "", "W11: a move reaches a coming menu untried")
}

func TestAMoveIsTriedOnEachMenuOfTheBacklog(t *testing.T) {
	c, faulty, mended := switchedRun(t, 3)
	for _, to := range []*menu.Menu{faulty, mended} {
		if shift, err := Move(t.Context(), to, c.Reader, archivetest.Number); err != nil || shift.Discards != (to == faulty) || to == mended && shift.Rare() != "" {
			t.Errorf("a move that undoes the mend (%v) gives %+v and %v", to == faulty, shift, err)
		}
	}
}
