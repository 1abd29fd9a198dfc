package judge

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/cputime"
	"valmont.example/kestrel/internal/util/profiler"
	"valmont.example/kestrel/trigger"
)

// burn takes so much of the process's CPU time.
//
//go:noinline
func burn(cpu time.Duration) {
	for until := cputime.Own() + cpu; cputime.Own() < until; {
	}
}

func init() {
	for name, cpu := range map[string]time.Duration{"shared_cost": 60 * time.Microsecond, "rare_cost": 3 * time.Millisecond} {
		trigger.Register(trigger.Spec{
			Name: name, Version: 1, Stage: 1, Columns: []string{"x"},
			New: func(trigger.Setup) trigger.Algorithm {
				return trigger.Func(func(*trigger.Input, *trigger.Table) { burn(cpu) })
			},
		})
	}
}

const costlyMenu = `
name: m
streams: {s: {priority: protected}}
lines:
- {name: a, owner: Ada, stream: s, stage1: [{algorithm: shared_cost}]}
- {name: b, owner: Ada, stream: s, stage1: [{algorithm: shared_cost, count: 2}]}
- {name: rare, owner: Bo, stream: s, sample: 10, stage1: [{algorithm: rare_cost}]}
- {name: never, owner: Cy, stream: s, stage1: [{algorithm: toy_fragile}, {algorithm: rare_cost}]}
`

func TestTimeIsChargedToTheAlgorithmsLinesAndOwnersThatTookIt(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	r.menu = menutest.Parse(t, costlyMenu)
	b := r.load(make([]toy, 4000)...)
	spent, err := r.Judge(t.Context(), b, make([]parcel.Outcome, len(b.IDs)))
	if err != nil {
		t.Fatal(err)
	}
	r.costs.report(r.config.Metrics, 0)
	tallies := r.config.Metrics.Report().Tallies
	// An event takes 60 µs and a tenth of 3 ms.
	for name, want := range map[string]float64{
		"judging_ns": 1, "algorithm_ns/rare_cost": 5. / 6, "algorithm_ns/shared_cost": 1. / 6, "line_ns/rare": 5. / 6,
		"line_ns/a": 1. / 12, "line_ns/b": 1. / 12, "line_ns/never": 0, "owner_ns/Ada": 1. / 6, "owner_ns/Bo": 5. / 6,
	} {
		var got float64
		for _, ns := range tallies[name].All {
			got += float64(ns) / float64(spent)
		}
		if math.Abs(got-want) > 0.02+want/3 {
			t.Errorf("%s has %.3f of the time, want %.3f", name, got, want)
		}
	}
}

func TestAProfileHasTheChildrenThatRunAndThoseThatHaveClosed(t *testing.T) {
	work := func(r *rig) {
		r.menu = menutest.Parse(t, costlyMenu)
		r.judge(t.Context(), r.load(make([]toy, 300)...))
	}
	for name, during := range map[string]func(early *rig){
		"running": work,
		"closed": func(*rig) {
			late := newRig(t, PoolConfig{Workers: 1})
			if work(late); late.Close() != nil {
				t.Error("the pool did not close")
			}
		},
	} {
		early := newRig(t, PoolConfig{Workers: 1})
		finish, err := profiler.Start()
		if err != nil {
			t.Fatal(err)
		}
		during(early)
		var taken bytes.Buffer
		if err := finish(&taken); err != nil {
			t.Fatal(err)
		}
		if p, err := profile.Parse(&taken); err != nil || !strings.Contains(p.String(), "judge.burn") {
			t.Errorf("the profile lacks the algorithm of a child that is %s: %v", name, err)
		}
	}
}
