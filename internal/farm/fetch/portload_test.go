package fetch

import (
	"testing"
	"time"
)

func TestAPortIsShortOnlyIfItIsBusyAndPiecesWaitForIt(t *testing.T) {
	const bestRate = 1e8
	for name, c := range map[string]struct {
		load            float64
		arriving, short bool
	}{
		"a full port":           {0.9, true, true},
		"a slow port with room": {0.2, true, false},
		"a short processor":     {0.9, false, false},
	} {
		var p portLoad
		now := time.Duration(0)
		run := func(length time.Duration, load float64) {
			for end := now + length; now < end; now += time.Millisecond {
				p.look(c.arriving)
				p.add(now, int(load*bestRate/1000), bestRate)
			}
		}
		if !p.short(now) {
			t.Error("a port that has not been measured is taken to have room")
		}
		if run(2*time.Second, c.load); p.short(now) != c.short {
			t.Errorf("%s: short is %v", name, p.short(now))
		}
		if run(shortPortHold+time.Second, 0.1); p.short(now) {
			t.Errorf("%s: the port stays short with little beam", name)
		}
	}
}
