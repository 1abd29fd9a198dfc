package failures

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/util/telemetry"
)

// rates is what a node counts in a second, by family.
type rates = map[string]float64

// watch runs three nodes, which each judge 3,000 events a second and 100 in stage two, and stop failing after 300 s.
// It returns the first and the last second with a failure that is confirmed, and what was said in the 200th.
func watch(t *testing.T, farm [3]rates, witnesses int) (first, last int, said Failing) {
	var m Meter
	for s := range 400 {
		m.Tick(time.Unix(1e9+int64(s), 0))
		for i, node := range farm {
			counters := map[string]int64{api.JudgedEvents[0]: int64(3000 * s), api.JudgedEvents[1]: int64(100 * s)}
			for family, perS := range node {
				label := api.AlgorithmLabel("v", "a")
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
			if !f.Unconfirmed {
				first, last = cmp.Or(first, s), s
			}
			if s == 200 {
				said = f
			}
		}
	}
	return first, last, said
}

const stops, fatal, trials = api.AlgorithmStops, api.AlgorithmFatal, api.AlgorithmTrials

var panics, latePanics = api.AlgorithmPanics[0], api.AlgorithmPanics[1]

func TestOnlyAnAlgorithmThatKeepsCrashingOrHangingIsFailing(t *testing.T) {
	for name, c := range map[string]struct {
		perS   rates // on each node
		within int   // seconds; 0 for never
		slow   bool
	}{
		"panics on half the beam":           {rates{panics: 1500}, 1, false},
		"panics in stage two":               {rates{latePanics: 2}, 2, false},
		"panics rarely":                     {rates{panics: 3}, 0, false},
		"hangs":                             {rates{stops: 7, fatal: 0.5, trials: 0.5}, 2, false},
		"hangs more than can be proved":     {rates{stops: 0.334, fatal: 0.334, trials: 0.334}, 14, false},
		"hangs rarely":                      {rates{stops: 0.03, fatal: 0.06, trials: 0.06}, 0, false},
		"is only slow":                      {rates{stops: 7, trials: 7}, 0, true},
		"is slow, and crashes now and then": {rates{stops: 7, fatal: 0.06, trials: 7}, 0, true},
		"runs out of steps":                 {rates{api.AlgorithmExhausted: 1500}, 0, false},
	} {
		first, last, said := watch(t, [3]rates{c.perS, c.perS, c.perS}, 3)
		if first != c.within || first > 0 && last != 304 || said.Unconfirmed != c.slow || said.Node != "" {
			t.Errorf("one that %s is failing from %d s to %d s, as %+v; want from %d s", name, first, last, said, c.within)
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
	if first, _, said := watch(t, [3]rates{{trials: 20}, {stops: 20, api.AlgorithmCrashes[1]: 20}, {}}, 3); first != 0 || said.Node != "farm-1" {
		t.Errorf("the algorithm is failing from %d s, as %+v", first, said)
	}
}
