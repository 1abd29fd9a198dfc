package menu_test

import (
	"os"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestFailureCostsOnlyTheLinesThatNeedTheAlgorithm(t *testing.T) {
	healthy, ev := evaluator(t, menutest.Text), evaluator(t, menutest.Text+menutest.FragileLine)
	for _, fault := range []menutest.Fault{menutest.Panic, menutest.Exhaust} {
		for _, pt := range [][]float64{nil, {11}, {21}, {4, 4}, {21, 4}} {
			for id := range uint64(20) {
				e, setting := toy{Pt: pt, Fault: fault, InFragile: true}.View(1, id), parcel.Setting{Level: 1}
				want := healthy.Full(e, setting)
				if want.Reason == parcel.Prescaled { // debug keeps it, but the stream that dropped it must not get it
					want.Streams, want.Unexamined = "", want.Streams
				}
				if want.Reason, want.Failed = parcel.Debug, menutest.Fragile; ev.Full(e, setting) != want {
					t.Fatalf("fault %d on %v gave %+v, want %+v", fault, pt, ev.Full(e, setting), want)
				}
			}
		}
	}
}

// Decisions name their menu by version for ever, so this may never change.
func TestStoredMenusKeepTheirVersionAndRules(t *testing.T) {
	text, err := os.ReadFile("testdata/v1.yaml")
	if err != nil {
		t.Fatal(err)
	}
	m, err := menu.ParseStored("2a05209b5c85c790", text)
	if err != nil || m.Rules != 1 || menutest.Parse(t, string(text)).Version == m.Version {
		t.Fatalf("got %+v: %v", m, err)
	}
	ev, passing := menutest.NewEvaluator(m, menutest.Boards), []float64{3, 3}
	if got := ev.Full(toy{Pt: passing, Fault: menutest.Panic, InStageTwo: true}.View(1, 1), parcel.Setting{}); got != (parcel.Outcome{Reason: parcel.Debug}) {
		t.Errorf("a panic gave %+v", got)
	}
	if got := ev.Full(toy{Pt: passing, Fault: menutest.Exhaust}.View(1, 1), parcel.Setting{}); got.Reason != parcel.Saved {
		t.Errorf("running out of steps gave %+v", got)
	}
}

func TestSwitchedOffLineCountsAsUnexamined(t *testing.T) {
	on := menutest.Parse(t, menutest.Text+menutest.FragileLine)
	if got := on.LinesNeeding("toy_particles"); got != menutest.Hard.Union(menutest.Soft) || on.SwitchableLines() != menutest.Soft.Union(menutest.Fragile) {
		t.Errorf("lines %v need the particles, and %v are switchable", got, on.SwitchableLines())
	}
	off, err := on.WithOff(on.LinesNeeding("toy_fragile"))
	if err != nil || !slices.Equal(menu.Diff(on, off), []menu.Change{{What: "line fragile enabled", New: "false"}}) {
		t.Fatalf("switching off changed %v: %v", menu.Diff(on, off), err)
	}
	got := menutest.NewEvaluator(off, menutest.Boards).Full(toy{Fault: menutest.Exit, InFragile: true}.View(1, 1), parcel.Setting{})
	if got != (parcel.Outcome{Reason: parcel.Stage1, Unexamined: menutest.Extra}) {
		t.Errorf("got %+v", got)
	}
	if again, err := off.WithOff(""); err != nil || again.Version != on.Version {
		t.Errorf("switching on again gave another version: %v", err)
	}
}
