package linerates

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestALinesUsualRateIsUnknownUntilItHasBeenLearnt(t *testing.T) {
	f := newFarm()
	if f.run(1, Conditions{}); !f.Rates(eventsPerS, 0)[0].Learning {
		t.Error("the usual rate is known after a second")
	}
	if f.run(10, Conditions{}); f.Rates(eventsPerS, 0)[0].Learning {
		t.Error("the usual rate is still unknown")
	}
}

// newSearch has one line that never passes, beside one that passes the given share of events.
func newSearch(other float64) *farm {
	f := newFarm()
	f.menu.Lines, f.shares = f.menu.Lines[:2], []float64{0, other}
	f.Meter = Meter{}
	f.Follow(&f.menu)
	return f
}

func TestNoiseInALineThatHasNeverPassedDoesNotBecomeItsUsualRate(t *testing.T) {
	for name, c := range map[string]struct {
		other, noise float64
		quietS       int
		switches     bool
	}{
		"the menu is switched meanwhile":    {1e-5, 0.01, 20, true},
		"the line had been called dead":     {1e-3, 0.01, 30, false},
		"it passes a fifth from the outset": {1e-5, 0.2, 0, false},
	} {
		f := newSearch(c.other)
		f.run(c.quietS, Conditions{})
		f.shares[0] = c.noise
		if f.run(20, Conditions{}); c.switches {
			f.menu.Version = "v2"
			f.Follow(&f.menu)
		}
		if f.run(20, Conditions{}); f.Rates(eventsPerS, 0)[0].State != model.LineHot {
			t.Errorf("%s: during the noise the line is %+v", name, f.Rates(eventsPerS, 0)[0])
		}
		f.shares[0] = 0
		f.run(30, Conditions{})
		if rate := f.Rates(eventsPerS, 0)[0]; rate.Usual > 0 || rate.State == model.LineDead && !rate.NeverPassed {
			t.Errorf("%s: after the noise the line is %+v", name, rate)
		}
	}
}

func TestALineThatAMaskHadKeptSilentIsNotHotOnceItPasses(t *testing.T) {
	f := newSearch(1e-3)
	f.run(30, Conditions{Impaired: true})
	f.shares[0] = 1e-3
	if f.run(30, Conditions{}); f.Rates(eventsPerS, 0)[0].State != "" {
		t.Errorf("the line is %+v", f.Rates(eventsPerS, 0)[0])
	}
}

func TestALineThatWasMostlyHotAndFallsSilentIsInDoubt(t *testing.T) {
	for _, c := range []struct {
		quietS, hotS int
		doubt        bool
	}{{0, 60, true}, {10, 60, true}, {60, 20, false}} {
		f := newSearch(0.01)
		f.run(c.quietS, Conditions{})
		f.shares[0] = 0.2
		f.run(c.hotS, Conditions{})
		f.shares[0] = 0
		for _, version := range []string{"v2", "v3", "v4"} {
			f.run(60, Conditions{})
			if rate := f.Rates(eventsPerS, 0)[0]; rate.FellSilent != c.doubt || rate.NeverPassed == c.doubt {
				t.Errorf("%+v: before menu %s the line is %+v", c, version, rate)
			}
			f.menu.Version = version
			f.Follow(&f.menu)
		}
		f.shares[0] = 0.2
		if f.run(2, Conditions{}); f.Rates(eventsPerS, 0)[0].FellSilent {
			t.Errorf("%+v: a line that passes again is still in doubt", c)
		}
	}
}
