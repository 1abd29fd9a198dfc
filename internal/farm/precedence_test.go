package farm

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStageTwoIsPutOffOnlyWhileThatHelpsTheBeamAndNeverStops(t *testing.T) {
	for name, c := range map[string]struct {
		lateFor    time.Duration
		busy, fill float64
		want       time.Duration
	}{
		"slices are on time":        {0, 1, 0, 0},
		"slices wait for a readout": {time.Hour, 0.2, 0, 0},
		"the buffer is filling":     {time.Hour, 1, 0.3, 0},
		"a short crowding":          {time.Second, 0.8, 0.1, time.Second},
		"a lasting one":             {time.Hour, 0.8, 0.1, leaseEvery},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			p := newPrecedence(func() bool { return time.Since(began) < c.lateFor }, func() float64 { return c.busy }, func() float64 { return c.fill })
			p.await(t.Context()) // the first lease is never put off
			p.await(t.Context())
			if waited := time.Since(began); waited < c.want || waited > c.want+min(c.want, lookEvery) {
				t.Errorf("%s: waited %v, want %v", name, waited, c.want)
			}
		})
	}
}
