package sim

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

func TestOnlyALateChangeExcusesAFlipOfItsKind(t *testing.T) {
	masked := parcel.SetOf(5)
	maskReturns := []stamp{{"a", ""}, {"a", masked}, {"b", ""}, {"b", masked}, {"b", ""}}
	for late, excused := range []bool{true, false, true, false} {
		changes := []*orderedChange{{kind: maskChange}, {kind: menuChange}, {kind: maskChange}}
		if late < len(changes) {
			changes[late].late, changes[late].others = true, map[uint64]*successor{2: {}}
		}
		c := checker{changes: map[ids.Fill][]*orderedChange{1: changes}}
		if c.latenessExplains(1, maskReturns) != excused {
			t.Errorf("with change %d late, the mask's return is excused: %v", late, !excused)
		}
		if late < len(changes) {
			if changes[late].others[2].told = true; c.latenessExplains(1, maskReturns) {
				t.Errorf("change %d excuses the mask's return, although the successor was told its place", late)
			}
		}
	}
}

// These scripts cut a dead builder off for good. With a shorter cut its parcel arrives after all who knew the change's place
// have forgotten it, which is the documented limit. The change may then flip, and every other rule must hold.
func TestAParcelThatArrivesAfterALateChangeIsForgottenCostsNoEvent(t *testing.T) {
	for _, kind := range []string{"mask", "menu"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s, err := readScript(scriptPath("a late " + kind + " ignores kept slices"))
			if err != nil {
				t.Fatal(err)
			}
			s.steps[slices.IndexFunc(s.steps, func(step scriptStep) bool { return step.verb == "cut" && step.nodes[0] == "farm-0" })].lasts = 3 * time.Second
			for n := range shortened(s.seeds) {
				if _, err := play(*firstSeed+n, nil, func(w *world) { s.begin(w); w.forgetsLateChanges = true }); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
