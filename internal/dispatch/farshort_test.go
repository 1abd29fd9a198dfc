package dispatch

import (
	"fmt"
	"testing"
)

// onlyJudges is a site whose builders each judge a seventh of the beam. Its top level carries 0.4 of the beam on one, and parking carries all.
func onlyJudges(builders int, fill float64) *rig {
	r := newRig(small(builders, len(charmPrescales), float64(builders)/7, 0.17).with(func(sh *shape) {
		sh.nominal, sh.judging, sh.protected, sh.lowLine, sh.fillIn = 1000, 0.996, 0.37, 0.88, 0.0001
	}))
	r.fill = fill
	return r
}

func TestAFarmThatIsFarTooShortParksBeforeDeadTime(t *testing.T) {
	for name, shorten := range map[string]func(fill float64) *rig{
		"from the start of the fill": func(fill float64) *rig { return onlyJudges(1, fill) },
		"once seven of eight busy builders have died": func(fill float64) *rig {
			r := onlyJudges(8, fill)
			r.run(3 * s)
			r.kill(7)
			return r
		},
	} {
		for _, fill := range []float64{0, 0.55} {
			t.Run(fmt.Sprint(name, ", with the buffer at ", fill), func(t *testing.T) {
				r := shorten(fill)
				if r.run(20 * s); r.lost() > 0 || r.readout.overflow {
					t.Error(r)
				}
				if fill == 0 && r.measure(5*s).early > 0 {
					t.Errorf("it sheds beside an empty buffer: %v", r)
				}
				r.farm *= 10
				if r.run(3 * s); r.measure(2*s).unjudged > 0 || r.Ladder() != (Rung{}) {
					t.Errorf("with ample farm again: %v", r)
				}
			})
		}
	}
}

// The successor may build no slice whole.
func TestADispatcherThatTakesOverAtTheTopLevelStillParks(t *testing.T) {
	r := onlyJudges(1, 0.55)
	r.run(8 * s)
	r.takeOver()
	r.run(8 * s)
	if settled := r.measure(10 * s); settled.deadTime > 0 || settled.unjudged < 5 {
		t.Error(r)
	}
}

func TestAFarmThatIsTenTimesShortParksThoughItsSlicesAreQuick(t *testing.T) {
	r := newRig(onlyJudges(1, 0).with(func(sh *shape) { sh.nominal, sh.farm, sh.protected = 20_000, 0.1, 0.15 }))
	r.run(20 * s)
	if r.lost() > 0 {
		t.Error(r)
	}
}
