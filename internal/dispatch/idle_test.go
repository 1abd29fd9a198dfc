package dispatch

import (
	"testing"
	"time"
)

func TestARackOfIdleBuildersThatHangsHoldsUpNoSliceTwice(t *testing.T) {
	b, rack := newBench(600), map[*Builder]bool{}
	run := func(d time.Duration) (worst time.Duration) {
		for range d / ms {
			for i, builder := range b.all {
				if b.hung[builder] = rack[builder] || builder.open == 0 && b.now > 0; !rack[builder] && (int(b.now/ms)+i)%270 == 0 {
					b.Ping(b.now, builder, 250*ms)
				}
			}
			worst = max(worst, b.worstLag(ms))
		}
		return worst
	}
	givenToRack := func() (slices int) {
		for _, o := range b.given {
			if _, in := rack[o.To]; in {
				slices++
			}
		}
		return slices
	}
	run(10 * time.Second)
	for i := 0; i < len(b.all); i += 3 {
		rack[b.all[i]] = true
	}
	if worst := run(time.Second); worst > b.timing.Patience+40*ms {
		t.Errorf("events waited for %v", worst)
	}
	b.given = nil
	if run(5 * time.Second); givenToRack() > 0 {
		t.Errorf("%d slices went to builders that had been silent for over a second", givenToRack())
	}
	for builder := range rack {
		rack[builder] = false
	}
	if run(time.Second); givenToRack() == 0 {
		t.Error("the rack got no work once it was back")
	}
}
