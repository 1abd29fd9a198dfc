package host

import (
	"testing"
	"time"
)

// dateAnew dates the dispatcher's fill as a takeover does after a step of the wall clock.
func (r *rig) dateAnew(step time.Duration) *tracker {
	fill := r.machines[r.dispatchers()[0]].lead.fills[0]
	fill.dating = dating{fill.start.Add(-step), r.now}
	return fill
}

func TestAStopLandsAtItsRequestAfterAStepOfTheClock(t *testing.T) {
	for name, c := range map[string]struct{ step, marksLag time.Duration }{
		"a small step forward":              {1500 * ms, 0},
		"a step back while the feeders lag": {-8 * time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSite(t, 3, 2)
			r.startRun()
			r.run(1200 * ms)
			for _, m := range r.machines[:3] {
				m.stalled = true
			}
			r.run(c.marksLag)
			r.dateAnew(c.step)
			r.run(100 * ms)
			r.stopRun()
			r.run(3 * time.Second)
			if want := 2 + uint64(c.marksLag/time.Second); r.stopBlock(0) != want {
				t.Errorf("the stop is at block %d, and belongs at %d", r.stopBlock(0), want)
			}
		})
	}
}

func TestAFillsFirstDatingOutlivesEveryProcessThatHadIt(t *testing.T) {
	r := newSite(t, 3, 2)
	run := r.startRun()
	r.run(3 * time.Second)
	r.kill(r.dispatchers()[0])
	r.run(3 * time.Second)
	for i := range 3 {
		r.kill(i)
		r.start(i)
	}
	r.run(3 * time.Second)
	fill := r.dateAnew(700 * ms)
	if r.run(time.Second); fill.start.Sub(run.Start).Abs() > 10*ms {
		t.Errorf("the beam time is off by %v", run.Start.Sub(fill.start))
	}
}

func TestAMaskedReadoutHandsOnTheTimeIfNoOtherHasKeptIt(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.mask(true, 4, 5)
	r.run(5 * time.Second)
	l := r.machines[r.dispatchers()[0]].lead
	kept := l.fills[0].readouts[2].dating
	fill := r.dateAnew(20 * time.Second)
	fill.readouts[0].dating, fill.readouts[1].dating = fill.dating, fill.dating // they have rebooted
	if l.setClock(r.now, fill); !fill.start.Equal(kept.start) {
		t.Errorf("the beam time is off by %v", kept.start.Sub(fill.start))
	}
}
