package judge

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func TestTheOldMenuJudgesWhileANewOneIsSetUp(t *testing.T) {
	t.Parallel()
	r, slow := newRig(t, PoolConfig{Workers: 1}), menutest.Parse(t, strings.Replace(slowStartMenu, "2.5", "3600", 1))
	waiting := r.load(toy{Pt: []float64{30}})
	waiting.Menu = slow
	ctx, giveUp := context.WithCancel(t.Context())
	left := make(chan []parcel.Outcome)
	go func() { left <- r.judge(ctx, waiting) }()
	soon, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	if err := r.Prepare(soon, slow, menutest.Boards); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("preparing gave %v", err)
	}
	if got := r.judge(t.Context(), r.load(toy{Pt: []float64{30}}))[0]; got.Reason != parcel.Saved {
		t.Errorf("the old menu gave %+v", got)
	}
	if giveUp(); (<-left)[0].Reason != parcel.Unjudged {
		t.Error("the new menu judged before it was set up")
	}
}

func TestManyRecalibrationsLeaveFewWorkers(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	for gain := range 5 * mostPlans {
		if err := r.Prepare(t.Context(), menutest.Parse(t, fmt.Sprintf("%scalibration: {toy_gain: %d}", menutest.Text, gain)), menutest.Boards); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "the old menus' workers have ended", func() bool { return len(r.idleWorkers()) <= 2*mostPlans })
}

func TestWantedSetUpsDoNotPushEachOtherOut(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	var menus []*menu.Menu
	var versions []string
	for i := range mostPlans + 2 {
		menus = append(menus, menutest.Parse(t, strings.Replace(slowStartMenu, "2.5", fmt.Sprint(3000+i), 1)))
		versions = append(versions, menus[i].Version)
	}
	r.Want(versions)
	over, cancel := context.WithCancel(t.Context())
	cancel()
	for _, m := range menus {
		if err := r.Prepare(over, m, menutest.Boards); !errors.Is(err, context.Canceled) {
			t.Fatalf("preparing gave %v", err)
		}
	}
	for i, version := range versions {
		if !r.SettingUp(version) {
			t.Errorf("set-up %d was put away", i)
		}
	}
}

func TestASetUpThatFailsSendsNoEventToDebug(t *testing.T) {
	for algorithm, want := range map[string]string{"exits": "ended the process", "aligned": "Spec.New panicked: there is no alignment 0"} {
		m := menutest.Parse(t, menutest.Text+"  - {name: l, stream: extra, stage1: [{algorithm: "+algorithm+"}]}")
		got, err := newRig(t, PoolConfig{Workers: 2}).stageOneOf(m)
		for _, err := range []error{err, TrySetUp(t.Context(), nil, m, menutest.Boards)} {
			if got != parcel.Unjudged || !errors.As(err, new(CannotRunError)) || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), algorithm) {
				t.Errorf("%s gave %v and %v", algorithm, got, err)
			}
		}
	}
}

func TestAMenuThatHasBeenPutAwayHoldsNoMemory(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	r.menu = menutest.Parse(t, menutest.Text+`  - {name: l, stream: extra, stage1: ["sum(toy_particles, pt) > 1"]}`)
	first := weak.Make(&r.menu.Algorithms[0])
	for gain := range mostPlans + 1 {
		r.judge(t.Context(), r.load(toy{Pt: []float64{30}}))
		r.menu = menutest.Parse(t, fmt.Sprintf("%scalibration: {toy_gain: %d}", menutest.Text, gain+2))
	}
	r.costs.report(r.config.Metrics, 0)
	eventually(t, "nothing refers to the first menu", func() bool { runtime.GC(); return first.Value() == nil })
}

func TestAMenuDoesNotWaitForTheSetUpOfAnAlgorithmThatItDoesNotUse(t *testing.T) {
	t.Parallel()
	r := newRig(t, PoolConfig{Workers: 1})
	hung := menutest.Parse(t, menutest.Text+"  - {name: l, stream: extra, stage1: [{algorithm: slow_start}]}\ncalibration: {set_up_s: 3600}")
	soon, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := r.Prepare(soon, hung, menutest.Boards); err == nil || !r.SettingUp(hung.Version) {
		t.Errorf("the set-up ended with %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := r.Prepare(ctx, r.menu, menutest.Boards); err != nil || r.SettingUp(r.menu.Version) {
		t.Errorf("the corrected menu gave %v", err)
	}
}

func init() {
	trigger.Register(trigger.Spec{Name: "lazy", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm {
		fillCaches := sync.OnceFunc(func() { burn(3 * setAsideLimit) })
		return trigger.Func(func(*trigger.Input, *trigger.Table) { fillCaches() })
	}})
}

func TestAnAlgorithmWhoseFirstCallIsSlowGetsPastIt(t *testing.T) {
	t.Parallel()
	r, m := newRig(t, PoolConfig{Workers: 1}), menutest.Parse(t, menutest.Text+"  - {name: l, stream: extra, stage1: [{algorithm: lazy}]}")
	eventually(t, "an event is judged", func() bool {
		got, _ := r.stageOneOf(m)
		return got == parcel.Stage1
	})
}
