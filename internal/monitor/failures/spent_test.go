package failures

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestPanicsThatFreshWorkersDoNotRepeatSwitchNoLineOff(t *testing.T) {
	label := model.AlgorithmLabel("v", "a")
	for fresh, want := range map[int64]bool{1: false, 100: true} {
		var m Meter
		for s := range int64(2) {
			m.Tick(time.Unix(s, 0))
			for _, node := range []string{"farm-0", "farm-1"} {
				m.Hear(node, 1, map[string]int64{
					model.PanicsRepeated: s, telemetry.Labelled(panics, label): 100 * s, telemetry.Labelled(model.AlgorithmFreshPanics[0], label): fresh * s,
				})
			}
		}
		if got := m.Confirms("v", "a", 2, 2); got != want {
			t.Errorf("with %d%% of the panics repeated, the line goes off: %v", fresh, got)
		}
	}
}
