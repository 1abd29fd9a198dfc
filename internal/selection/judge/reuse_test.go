package judge

import (
	"context"
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func TestAChangeOfCutsSetsNoAlgorithmUpAgain(t *testing.T) {
	write, r := newModel(t), newRig(t, PoolConfig{Workers: 1})
	for cut := range 10 {
		m := stored(t, fmt.Sprintf("{algorithm: marks_set_up, cuts: [x < %d]}", 2+cut))
		write("")
		r.menu = m
		r.prepare(t)
		if got, err := r.stageOneOf(m); got != parcel.Parked || err != nil || (marks() > 0) != (cut == 0) {
			t.Errorf("menu %d gave %v and %v, after %d set-ups", cut, got, err, marks())
		}
	}
}

func TestMenusShareNoInstanceThatHasOtherConstantsOrHasPanicked(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1, Quiet: true})
	first, sameConstants, halved := r.menu, menutest.Parse(t, menutest.Text+menutest.FragileLine), menutest.Parse(t, menutest.Text+"calibration: {toy_gain: 0.5}")
	for i, step := range []struct {
		under *menu.Menu
		fault menutest.Fault
		want  parcel.Reason
	}{{first, 0, parcel.Saved}, {sameConstants, menutest.Spoil, parcel.Debug}, {first, 0, parcel.Saved}, {halved, 0, parcel.Stage2}, {first, 0, parcel.Saved}} {
		r.menu = step.under
		if got := r.judge(t.Context(), r.load(toy{Pt: []float64{30}, Fault: step.fault})); got[0].Reason != step.want {
			t.Errorf("step %d gave %v", i, got[0].Reason)
		}
	}
}

func init() {
	for name, needs := range map[string][]string{"slow_a": nil, "slow_b": {"slow_a"}, "slow_c": {"slow_b"}} {
		trigger.Register(trigger.Spec{Name: name, Version: 1, Stage: 1, Columns: []string{"x"}, Needs: needs, New: func(trigger.Setup) trigger.Algorithm {
			mark()
			time.Sleep(100 * time.Millisecond)
			return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { out.Add(1) })
		}})
	}
}

func TestBatchesThatAreGivenUpDuringSetUpsCostNoMoreSetUps(t *testing.T) {
	write, r := newModel(t), newRig(t, PoolConfig{Workers: 1})
	r.menu = menutest.Parse(t, "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: [{algorithm: slow_c}]}]}")
	write("")
	const setUps = 3 * 2 // in the worker and in its spare
	b := r.load(toy{})
	for got := parcel.Unjudged; got == parcel.Unjudged && marks() <= setUps; {
		ctx, giveUp := context.WithTimeout(t.Context(), 30*time.Millisecond)
		got = r.judge(ctx, b)[0].Reason
		giveUp()
	}
	if r.prepare(t); marks() != setUps {
		t.Errorf("there were %d set-ups, and %d would do", marks(), setUps)
	}
}
