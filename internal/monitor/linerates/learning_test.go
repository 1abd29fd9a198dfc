package linerates

import "testing"

func TestALinesUsualRateIsUnknownUntilItHasBeenLearnt(t *testing.T) {
	f := newFarm()
	if f.run(1, Conditions{}); !f.Rates(eventsPerS, 0)[0].Learning {
		t.Error("the usual rate is known after a second")
	}
	if f.run(10, Conditions{}); f.Rates(eventsPerS, 0)[0].Learning {
		t.Error("the usual rate is still unknown")
	}
}
