package failures

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestCrashesCountWhileHangsHoldUpTheTrials(t *testing.T) {
	crashes := model.AlgorithmCrashes[0]
	everywhere := func(r rates) [3]rates { return [3]rates{r, r, r} }
	for name, c := range map[string]struct {
		farm   [3]rates
		proved int // seconds until it is confirmed; 0 for never
	}{
		"crashes and hangs":               {everywhere(rates{stops: 8, crashes: 4, fatal: 0.12, trials: 0.12}), 1},
		"crashes, but never alone":        {everywhere(rates{stops: 4, crashes: 4, trials: 1}), 0},
		"is slow, and crashes only twice": {everywhere(rates{stops: 8, crashes: 0.003}), 0},
		"crashes on one node":             {[3]rates{{stops: 20, crashes: 20}}, 0},
	} {
		if first, _, _ := watch(t, c.farm, 3); first != c.proved {
			t.Errorf("one that %s is failing from %d s, want %d s", name, first, c.proved)
		}
	}
}

// With stage two held, no other node tries the sick one's suspects, and so none clears them.
func TestASickNodesStopsDoNotCountBesideAFewFatalEventsElsewhere(t *testing.T) {
	rare := rates{stops: 0.05, fatal: 0.05, trials: 0.05}
	if first, _, said := watch(t, [3]rates{rare, {stops: 20, model.AlgorithmCrashes[0]: 20, fatal: 0.12, trials: 0.12}, rare}, 3); first != 0 || said.Node != "farm-1" {
		t.Errorf("the algorithm is failing from %d s, as %+v", first, said)
	}
}

func TestCrashesThatNoEventRepeatsAreNotTakenForSlowness(t *testing.T) {
	for want, perS := range map[bool]rates{true: {stops: 7, trials: 7, model.AlgorithmCrashes[1]: 7}, false: {stops: 7, trials: 7}} {
		if _, _, said := watch(t, [3]rates{perS, perS, perS}, 3); !said.Unconfirmed || said.Crashes != want {
			t.Errorf("%v gives %+v", perS, said)
		}
	}
}
