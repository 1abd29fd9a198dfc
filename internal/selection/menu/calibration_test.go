package menu_test

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func init() {
	trigger.Register(trigger.Spec{
		Name: "gains", Version: 1, Stage: 1, Columns: []string{"pt"}, Calibration: map[string]float64{"gain": 1}, ByBoard: []string{"gain"},
		New: func(s trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { out.Values = append(out.Values, s.PerBoard("gain")...) })
		},
	})
}

func TestStageTwoHasItsOwnConstants(t *testing.T) {
	ev := evaluator(t, menutest.Text+"stage2_calibration: {toy_gain: 2}")
	for pt, want := range map[float64]parcel.Reason{9: parcel.Stage1, 11: parcel.Saved} {
		if got := ev.Full(toy{Pt: []float64{pt}}.View(1, 1), parcel.Setting{}); got.Reason != want {
			t.Errorf("%v gave %+v", pt, got)
		}
	}
}

func TestConstantsByBoard(t *testing.T) {
	const table = "{default: 3, boards: {1: 4}}"
	ev := evaluator(t, edited(t, "toy_particles", "gains")+"calibration: {gain: "+table+"}")
	if ev.Load(toy{}.View(1, 1)); ev.Table("gains").Values[0] != 3 || ev.Table("gains").Values[1] != 4 {
		t.Errorf("the boards have %v", ev.Table("gains").Values)
	}
	if _, err := menu.Parse("m", []byte(menutest.Text+"calibration: {toy_gain: "+table+"}")); err == nil || !strings.Contains(err.Error(), "not a table") {
		t.Errorf("a table that the algorithm would ignore gave %v", err)
	}
}

func TestWhichChangesTouchStageOne(t *testing.T) {
	base := menutest.Parse(t, menutest.Text)
	for _, c := range []struct{ old, new, what string }{
		{"sum > 5", "sum > 5 or highest > 4", ""},
		{"{algorithm: toy_sum, cuts: [\"sum > 5\"]}", "count(gains) > 1", ""},
		{"streams:", "stage2_calibration: {toy_gain: 2}\nstreams:", ""},
		{"streams:", "calibration: {toy_gain: 2}\nstreams:", "calibration toy_gain"},
		{"pt > 10", "2 * pt > 20", "line hard stage1[1]"},
		{"[1, 2, 8]", "[1, 2, 9]", "stream extra"},
		{"stream: extra", "stream: [extra, physics]", "line soft stream"},
		{"stream: extra", "stream: extra\n    sample: 2", "line soft sample"},
		{"stream: extra", "stream: extra\n    enabled: false", "line soft enabled"},
	} {
		m, got := menutest.Parse(t, edited(t, c.old, c.new)), ""
		for _, change := range menu.DiffStageOne(base, m) {
			got += change.What
		}
		if got != c.what || m.Version == base.Version {
			t.Errorf("%q changes %q of stage one, and gives version %s", c.new, got, m.Version)
		}
	}
}
