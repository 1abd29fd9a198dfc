package judge

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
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
		r.menu = menutest.Parse(t, fmt.Sprintf("%scalibration: {toy_gain: %d}", menutest.Text, gain))
	}
	r.costs.report(r.config.Metrics, 0)
	if runtime.GC(); first.Value() != nil {
		t.Error("the pool still refers to its first menu")
	}
}
