package failures

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestOnlyAnAlgorithmThatKeepsCrashingOrHangingIsFailing(t *testing.T) {
	type rates = map[string]float64
	panics, latePanics := api.AlgorithmPanics[0], api.AlgorithmPanics[1]
	for name, c := range map[string]struct {
		perS   rates // on a farm of 3 that judges 10,000 events a second, and 300 in stage two
		within int   // seconds; 0 for never
	}{
		"panics on half the beam":       {rates{panics: 5000}, 1},
		"panics in stage two":           {rates{latePanics: 6}, 2},
		"panics rarely":                 {rates{panics: 10}, 0},
		"hangs":                         {rates{api.AlgorithmStops: 20, api.AlgorithmFatal: 1}, 1},
		"hangs more than can be proved": {rates{api.AlgorithmStops: 1, api.AlgorithmFatal: 1}, 14},
		"hangs rarely":                  {rates{api.AlgorithmStops: 0.1, api.AlgorithmFatal: 0.2}, 0},
		"is only slow":                  {rates{api.AlgorithmStops: 20}, 1},
		"runs out of steps":             {rates{api.AlgorithmExhausted: 5000}, 0},
	} {
		var m Meter
		began, first, last := time.Unix(1e9, 0), 0, 0
		for s := range 400 { // it stops failing after 300
			counters := map[string]int64{api.JudgedEvents[0]: int64(10_000 * s), api.JudgedEvents[1]: int64(300 * s)}
			for family, perS := range c.perS {
				counters[telemetry.Labelled(family, api.AlgorithmLabel("v", "a"))] = 1e6 + int64(perS*float64(min(s, 300)))
			}
			m.Tick(began.Add(time.Duration(s) * time.Second))
			m.Hear("farm-0", 1, counters)
			for _, f := range m.Failing(3) {
				if last = s; first == 0 {
					first = s
				}
				if f.Menu != "v" || f.Algorithm != "a" || f.Unconfirmed != (name == "is only slow") {
					t.Errorf("%s: named %+v", name, f)
				}
			}
		}
		if first != c.within || first > 0 && last != 304 {
			t.Errorf("one that %s is failing from %d s to %d s, want from %d s", name, first, last, c.within)
		}
	}
}
