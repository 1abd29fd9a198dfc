package failures

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// rates is what a node counts in a second, by family.
type rates = map[string]float64

// watch runs three nodes, which each judge 3,000 events a second and 100 in stage two, and stop failing after 300 s.
// It returns the first and the last second with a failure that is confirmed, and what was said in the 200th.
func watch(t *testing.T, farm [3]rates, witnesses int) (first, last int, said Failing) {
	follow(t, farm, witnesses, func(s int, f Failing) {
		if !f.Unconfirmed {
			first, last = cmp.Or(first, s), s
		}
		if s == 200 {
			said = f
		}
	})
	return first, last, said
}

// follow is watch, but passes on all that is said in each second.
func follow(t *testing.T, farm [3]rates, witnesses int, each func(second int, f Failing)) {
	var m Meter
	for s := range 400 {
		m.Tick(time.Unix(1e9+int64(s), 0))
		for i, node := range farm {
			counters := map[string]int64{model.JudgedEvents[0]: int64(3000 * s), model.JudgedEvents[1]: int64(100 * s)}
			for family, perS := range node {
				label := model.AlgorithmLabel("v", "a")
				if family == trials {
					label = "v"
				}
				counters[telemetry.Labelled(family, label)] = 1e6 + int64(perS*float64(min(s, 300))+float64(i)/3) // they take turns
			}
			m.Hear(fmt.Sprint("farm-", i), 1, counters)
		}
		for _, f := range m.Failing(3, func(string) int { return witnesses }) {
			if f.Menu != "v" || f.Algorithm != "a" {
				t.Errorf("named %+v", f)
			}
			each(s, f)
		}
	}
}

const stops, fatal, trials = model.AlgorithmStops, model.AlgorithmFatal, model.AlgorithmTrials

var panics, latePanics = model.AlgorithmPanics[0], model.AlgorithmPanics[1]

func TestOnlyAnAlgorithmThatKeepsCrashingOrHangingIsFailing(t *testing.T) {
	for name, c := range map[string]struct {
		perS   rates // on each node
		within int   // seconds until it is named; 0 for never
		proved int   // seconds until it is confirmed; 0 for never
	}{
		"panics on half the beam":           {rates{panics: 1500}, 1, 1},
		"panics in stage two":               {rates{latePanics: 2}, 2, 2},
		"panics rarely":                     {rates{panics: 3}, 0, 0},
		"hangs":                             {rates{stops: 7, fatal: 0.5, trials: 0.5}, 1, 2},
		"hangs more than can be proved":     {rates{stops: 0.334, fatal: 0.334, trials: 0.334}, 14, 14},
		"hangs rarely":                      {rates{stops: 0.03, fatal: 0.06, trials: 0.06}, 0, 0},
		"is only slow":                      {rates{stops: 7, trials: 7}, 1, 0},
		"is slow, and crashes now and then": {rates{stops: 7, fatal: 0.06, trials: 7}, 1, 0},
		"runs out of steps":                 {rates{model.AlgorithmExhausted: 1500}, 0, 0},
	} {
		first, last := 0, 0
		follow(t, [3]rates{c.perS, c.perS, c.perS}, 3, func(s int, f Failing) {
			if first, last = cmp.Or(first, s), s; f.Unconfirmed != (c.proved == 0 || s < c.proved) || f.Node != "" {
				t.Errorf("one that %s is named at %d s as %+v", name, s, f)
			}
		})
		if first != c.within || first > 0 && last != 304 {
			t.Errorf("one that %s is failing from %d s to %d s, want from %d s", name, first, last, c.within)
		}
	}
}

func TestANodeThatFailsAloneIsNamedAndCountsOnlyIfNoOtherCanBeAsked(t *testing.T) {
	for name, farm := range map[string][3]rates{
		"crashes":                       {{trials: 10}, {stops: 20, fatal: 10, trials: 10}, {trials: 10}},
		"crashes, beside a rare killer": {{fatal: 0.05, trials: 10}, {stops: 20, fatal: 10, trials: 10}, {fatal: 0.05, trials: 10}},
		"panics":                        {{}, {panics: 1000}, {}},
		"panics in stage two":           {{latePanics: 0.05}, {latePanics: 100}, {}},
	} {
		if first, _, said := watch(t, farm, 3); first != 0 || said.Node != "farm-1" {
			t.Errorf("a node that %s has the algorithm failing from %d s, as %+v", name, first, said)
		}
		if first, _, _ := watch(t, [3]rates{1: farm[1]}, 1); first != 1 {
			t.Errorf("the only node %s, and the algorithm is failing from %d s", name, first)
		}
	}
}

func TestANodeThatCrashesAloneIsNamedThoughItHoldsNoTrial(t *testing.T) {
	if first, _, said := watch(t, [3]rates{{trials: 20}, {stops: 20, model.AlgorithmCrashes[1]: 20}, {}}, 3); first != 0 || said.Node != "farm-1" {
		t.Errorf("the algorithm is failing from %d s, as %+v", first, said)
	}
}
