package judge

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/trigger"
)

// The algorithm's constant stands for the processor's speed, which no menu shows.
func init() {
	trigger.Register(trigger.Spec{
		Name: "laborious", Version: 1, Stage: 1, Columns: []string{"x"}, Calibration: map[string]float64{"laborious_seconds": 0},
		New: func(s trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(*trigger.Input, *trigger.Table) {
				burn(time.Duration(s.Calibration["laborious_seconds"]) * time.Second)
			})
		},
	})
}

func TestASlowProcessorRecordsThatItHasNotJudged(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1})
	for seconds, want := range map[int]parcel.Outcome{0: {Reason: parcel.Stage1}, 60: {Reason: parcel.Debug, TimedOut: true, Failed: parcel.SetOf(0)}} {
		if got, _ := r.alone(fmt.Sprintf("calibration: {laborious_seconds: %d}\nlines: [{name: l, stream: s, stage1: [{algorithm: laborious}]}]", seconds)); got != want {
			t.Errorf("at %d s: got %+v", seconds, got)
		}
	}
}
