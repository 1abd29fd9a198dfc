package judge

import (
	"context"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

// The algorithm slow_start gives the number of instances that its process has made.
func init() {
	instances := 0.0
	trigger.Register(trigger.Spec{
		Name: "slow_start", Version: 1, Stage: 1, Columns: []string{"instances"}, Calibration: map[string]float64{"set_up_s": 0},
		New: func(s trigger.Setup) trigger.Algorithm {
			time.Sleep(time.Duration(s.Calibration["set_up_s"] * float64(time.Second)))
			instances++
			return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { out.Add(instances) })
		},
	})
}

const slowStartMenu = `{name: m, calibration: {set_up_s: 2.5}, streams: {s: {priority: protected}},
  lines: [{name: l, stream: s, stage1: [{algorithm: slow_start, cuts: [instances == 1]}]}]}`

func TestSetUpTimeIsNoEventsTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1})
	r.menu = menutest.Parse(t, slowStartMenu)
	b := r.load(toy{})
	b.Full = false
	if got := r.judge(t.Context(), b)[0]; got.Reason != parcel.Parked || got.Passed.Empty() || r.deaths() > 0 {
		t.Errorf("the event is %+v, after %d deaths", got, r.deaths())
	}
	if charged := time.Duration(r.measures.stageNs[0].Distribution().Max); charged > time.Second {
		t.Errorf("the event was charged %v", charged)
	}
}

func TestASetUpOutlastsTheBatchThatBeganIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1})
	r.menu = menutest.Parse(t, slowStartMenu)
	b := r.load(toy{})
	ctx, abandon := context.WithCancel(t.Context())
	left := make(chan []parcel.Outcome)
	go func() { left <- r.judge(ctx, b) }()
	time.Sleep(time.Second)
	abandon()
	<-left
	if got := r.judge(t.Context(), b)[0]; got.Reason != parcel.Saved || r.deaths() > 0 {
		t.Errorf("the next event is %+v, after %d deaths, so the algorithm was set up again", got, r.deaths())
	}
}
