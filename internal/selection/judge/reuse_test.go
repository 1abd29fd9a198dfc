package judge

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

// dropInstances has the child judge under a menu without algorithms, so that its next menu sets all of its own up.
func (r *rig) dropInstances() {
	if _, err := r.stageOneOf(menutest.Parse(r.t, "{name: m, streams: {s: {priority: low}}, lines: [{name: l, stream: s, sample: 1}]}")); err != nil {
		r.t.Fatal(err)
	}
}

func TestAChangeOfCutsSetsNoAlgorithmUpAgain(t *testing.T) {
	write, r := newModel(t), newRig(t, PoolConfig{Workers: 1})
	for cut := range 10 {
		m := stored(t, fmt.Sprintf("{algorithm: marks_set_up, cuts: [x < %d]}", 2+cut))
		write("")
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

func TestDifferencesWithSoundChecksBetweenThemNeverEndTheChecks(t *testing.T) {
	write := newModel(t)
	t.Cleanup(stateful.Clear)
	arena := newRig(t, PoolConfig{Workers: 1}).config.Arena
	pool, err := newPool(PoolConfig{Arena: arena, Workers: 1}, 0) // so that each child is started in the last one's place
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = pool.Close() })
	r := &rig{Pool: pool, t: t}
	for round := range mostDifferences {
		write("right")
		forgetFingerprints()
		first := stored(t, fmt.Sprintf("{algorithm: modelled_in_new, cuts: [x < %d]}", 10+2*round))
		next := stored(t, fmt.Sprintf("{algorithm: modelled_in_new, cuts: [x < %d]}", 11+2*round))
		if _, err := r.stageOneOf(first); err != nil {
			t.Fatal(err)
		}
		r.dropInstances()
		write("half copied")
		b := r.load(toy{})
		b.Menu = next
		if _, err := r.run(t.Context(), b, make([]parcel.Outcome, 1)); !errors.Is(err, errDiffered) {
			t.Fatalf("round %d gave %v", round, err)
		}
	}
	if _, unchecked := stateful.Load("modelled_in_new"); unchecked {
		t.Error("judging processes no longer check the algorithm")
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
	r.menu = stored(t, "{algorithm: slow_c}")
	write("")
	const setUps = 3 * 3
	b := r.load(toy{})
	for got := parcel.Unjudged; got == parcel.Unjudged && marks() <= setUps; {
		ctx, giveUp := context.WithTimeout(t.Context(), 30*time.Millisecond)
		got = r.judge(ctx, b)[0].Reason
		giveUp()
	}
	if marks() != setUps {
		t.Errorf("there were %d set-ups, and %d would do", marks(), setUps)
	}
}
