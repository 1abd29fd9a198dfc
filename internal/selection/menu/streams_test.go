package menu_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestALineOfTwoStreamsSurvivesByEither(t *testing.T) {
	const n = 20000
	m := menutest.Parse(t, edited(t, "protected", "low, prescales: [1, 4]", "stream: extra", "stream: [physics, extra]"))
	ev, e, kept := menutest.NewEvaluator(m, menutest.Boards), toy{Pt: []float64{3, 3}}.View(1, 0), 0
	for e.ID = range n {
		late, early := ev.Full(e, parcel.Setting{Level: 1}), ev.Full(e, parcel.Setting{Level: 1, Early: true})
		switch {
		case late.Streams != m.AllStreams():
			t.Fatalf("event %d is not counted for both streams: %+v", e.ID, late)
		case late.Reason == parcel.Saved && early == late:
			kept++
		case late.Reason != parcel.Prescaled || early.Unexamined != m.AllStreams():
			t.Fatalf("event %d is %+v, and with early prescales %+v", e.ID, late, early)
		}
	}
	checkShare(t, "kept", kept, n, 1-0.75*0.5)
	if weight := m.Weight(menutest.Soft, 1); math.Abs(weight-1.6) > 1e-12 || weight != m.LinePrescale(1, 1) {
		t.Errorf("the weight is %v, and the prescale %v", weight, m.LinePrescale(1, 1))
	}
	shared := menutest.Parse(t, edited(t, "stream: extra", "stream: [physics, extra]"))
	if shared.Weight(menutest.Soft, 2) != 1 || !shared.SwitchableLines().Empty() {
		t.Error("a line that feeds a protected stream is not protected")
	}
}

func TestAVetoHoldsWithNoCandidatesAndAFormulaFailsOnlyItsLine(t *testing.T) {
	ev := evaluator(t, menutest.Text+`  - {name: veto, stream: physics, stage1: ["none(toy_particles, pt > 5)"]}
  - {name: greedy, stream: extra, stage1: ["any(toy_particles, `+strings.Repeat("pt + ", 250)+`pt < 0)"]}`)
	if got := ev.Full(toy{}.View(1, 1), parcel.Setting{}); got.Fired != parcel.SetOf(2) {
		t.Errorf("an empty event gave %+v", got)
	}
	got := ev.Full(toy{Pt: slices.Repeat([]float64{2}, 8100)}.View(1, 1), parcel.Setting{})
	if got.Reason != parcel.Debug || got.Failed != parcel.SetOf(3) || got.Fired != parcel.SetOf(1, 2) || !strings.Contains(ev.Failure().Error(), "line greedy ran out") {
		t.Errorf("a busy event gave %+v, %v", got, ev.Failure())
	}
}
