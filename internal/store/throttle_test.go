package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOtherWorkYieldsToLiveWritesButNeverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newThrottle()
		rate := func(read pacer, syncTook time.Duration) float64 {
			time.Sleep(2 * memory)
			const bytes = 256 << 20
			start := time.Now()
			for range bytes >> 20 {
				if syncTook > 0 {
					p.liveSync(time.Now(), syncTook)
				}
				if err := read(context.Background(), 1<<20); err != nil {
					t.Fatal(err)
				}
			}
			return bytes / max(time.Since(start), time.Nanosecond).Seconds()
		}
		for want, got := range map[float64]float64{
			idleRate: rate(p.repairRead, 0), beamRate: rate(p.repairRead, time.Millisecond),
			strainRate: rate(p.repairRead, strainedLag), yieldRate: rate(p.clientRead, strainedLag),
			userRate: rate(p.userRead, time.Millisecond),
		} {
			if got < want || got > 1.05*want {
				t.Errorf("moved %.0f bytes a simulated second, not %.0f", got, want)
			}
		}
		if got := rate(p.clientRead, time.Millisecond); got < 10*idleRate {
			t.Errorf("reads were held to %.0f bytes a second by a healthy disk", got)
		}
		if got := rate(p.userRead, 0); got < 10*idleRate {
			t.Errorf("users were held to %.0f bytes a second with no beam", got)
		}
	})
}
