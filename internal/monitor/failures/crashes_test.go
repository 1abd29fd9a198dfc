package failures

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestCrashesThatNoEventRepeatsAreNotTakenForSlowness(t *testing.T) {
	for want, perS := range map[bool]rates{true: {stops: 7, trials: 7, model.AlgorithmCrashes[1]: 7}, false: {stops: 7, trials: 7}} {
		if _, _, said := watch(t, [3]rates{perS, perS, perS}, 3); !said.Unconfirmed || said.Crashes != want {
			t.Errorf("%v gives %+v", perS, said)
		}
	}
}
