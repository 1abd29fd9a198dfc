package buffer

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestResidenceCountsFromTheCollisionHoweverLateItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4<<20)
		time.Sleep(1500 * time.Millisecond)
		must(t, r.write(1000))
		r.Release(set(0, 1000))
		if d := r.residence(); d.Count() != 1000 || d.Max < 1500000 || d.Max > 1560000 {
			t.Errorf("residence of %d events: worst %d us", d.Count(), d.Max)
		}
	})
}
