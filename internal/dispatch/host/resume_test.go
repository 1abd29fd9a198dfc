package host

import (
	"testing"
	"time"
)

func TestAReadoutThatHadEndedIsTakenBackWithItsNewFeeder(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(1500 * ms)
	m := r.machines[2]
	if m.fills[1].Ended = true; m.duty.Resumable(1) {
		t.Fatal("it would go on past an end that may be the whole site's")
	}
	if r.run(2 * time.Second); !m.duty.Resume(1) {
		t.Fatal("it takes no new feeder")
	}
	r.run(2 * time.Second)
	r.finish(1)
	if lacking := r.ids(1, without(2)).Span(); lacking.End > firstID+3800 {
		t.Errorf("%v were built without it", lacking)
	}
}

func TestAFillGoesOnIfAReadoutResumesJustAsTheOthersEnd(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(1500 * ms)
	r.machines[2].fills[1].Ended = true
	r.run(2 * time.Second)
	r.down, r.machines[0].fills[1].Ended, r.machines[1].fills[1].Ended = true, true, true
	r.run(200 * ms)
	r.machines[2].duty.Resume(1)
	if r.run(3 * time.Second); r.ids(1, all).Span().End < firstID+5000 {
		t.Errorf("only %v were built", r.ids(1, all))
	}
	r.down = false
	r.run(time.Second)
	r.finish(1)
}
