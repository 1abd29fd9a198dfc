package judge

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func init() {
	trigger.Register(trigger.Spec{
		Name: "boards_hit", Version: 1, Stage: 1, Columns: []string{"board"}, Plot: trigger.Plot{Name: "hit_board", Column: "board", Scale: 1},
		Calibration: map[string]float64{"hit_threshold": 1},
		New: func(trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(_ *trigger.Input, out *trigger.Table) {
				for board := range 16 {
					out.Add(float64(board))
				}
			})
		},
	})
}

func TestEveryPlotGetsEveryRow(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 2})
	r.menu = menutest.Parse(t, "{name: m, stage2_calibration: {hit_threshold: 2}, streams: {s: {priority: protected}},"+
		"lines: [{name: l, stream: s, stage1: [{algorithm: boards_hit}], stage2: [{algorithm: dimuons}]}]}")
	for range 2 {
		r.judge(t.Context(), r.load(make([]toy, 25)...))
	}
	boards, masses := r.config.Metrics.Histogram("hit_board").Distribution(), r.config.Metrics.Histogram("dimuon_mass_mev").Distribution()
	if !slices.Equal(boards.Counts, slices.Repeat([]int64{50}, 16)) || masses.Count() != 50 {
		t.Errorf("the boards' plot is %+v, and the masses' %+v", boards, masses)
	}
}
