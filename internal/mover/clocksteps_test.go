package mover

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

func TestBlocksComeOfAgeThoughTheClocksHaveBeenSetBack(t *testing.T) {
	var run model.RunInfo
	run.Start, run.Block, run.Complete = time.Now(), time.Second, 40
	d := demand{after: new(5 * time.Second), now: run.Start.Add(41 * time.Second)}
	if blocks := d.horizon(run); !blocks.Has(30) || blocks.Has(39) {
		t.Errorf("with steady clocks, blocks %v may be due", blocks)
	}
	if d.now = d.now.Add(-75 * time.Second); !d.horizon(run).Has(30) {
		t.Errorf("after a step back, blocks %v may be due", d.horizon(run))
	}
}

func TestOneSlowAnswerOfControlDoesNotPutFreeingOff(t *testing.T) {
	f := &reclaimer{}
	f.restAfter(time.Millisecond)
	if rest := f.restAfter(4 * time.Second); rest > time.Second {
		t.Errorf("one slow look is followed by %v of rest", rest)
	}
	if rest := f.restAfter(4 * time.Second); rest != time.Minute {
		t.Errorf("two are followed by %v", rest)
	}
}
