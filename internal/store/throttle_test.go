package store

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

// contest is a disk with builders that write to it, and readers that always want more.
type contest struct {
	writers, readers int
	// sync is how long a writer's nth sync takes. Each is due syncGap after the last began.
	sync func(writer, n int) time.Duration
	// speed is the bytes a second at which the disk serves one read after another.
	speed float64
}

// readShare is the share of the disk's speed that the readers get, once the throttle has had 3 s to notice.
func (c contest) readShare(t *testing.T) (share float64) {
	synctest.Test(t, func(t *testing.T) {
		const notice, watched, readBytes = 3 * time.Second, 5 * time.Second, 1 << 20
		p, disk := newThrottle(pace.System), make(chan struct{}, 1)
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		var read atomic.Int64
		for w := range c.writers {
			all.Go(func() {
				for n, idleFrom := 0, time.Now(); ctx.Err() == nil; n++ {
					began := time.Now()
					time.Sleep(c.sync(w, n))
					p.liveSync(idleFrom, began, time.Now())
					idleFrom = time.Now()
					time.Sleep(syncGap - time.Since(began))
				}
			})
		}
		for range c.readers {
			all.Go(func() {
				for p.spend(ctx, ordered, readBytes, func() error {
					disk <- struct{}{}
					time.Sleep(time.Duration(readBytes / c.speed * float64(time.Second)))
					<-disk
					return nil
				}) == nil {
					read.Add(readBytes)
				}
			})
		}
		time.Sleep(notice)
		before := read.Load()
		time.Sleep(watched)
		share = float64(read.Load()-before) / watched.Seconds() / c.speed
		stop()
		all.Wait()
	})
	return share
}

func TestOtherWorkGetsWhatTheBeamLeavesAndNeverStops(t *testing.T) {
	for _, speed := range []float64{100e6, 3e9} {
		for _, writers := range []int{1, 20} {
			for _, readers := range []int{1, 8} {
				for took, want := range map[time.Duration]float64{syncGap / 10: 0.9, syncGap / 2: 0.5, syncGap: floorShare, 10 * syncGap: floorShare} {
					c := contest{writers, readers, func(int, int) time.Duration { return took }, speed}
					if got := c.readShare(t); math.Abs(got-want) > want/10 {
						t.Errorf("%d readers got %.3f of %g bytes/s beside %d writers with syncs of %v", readers, got, speed, writers, took)
					}
				}
			}
		}
	}
	if got := (contest{readers: 8, speed: 100e6}).readShare(t); got < 0.99 {
		t.Errorf("with no beam, readers got %.3f of the disk", got)
	}
}

// This is a production store, which syncs 300 times a second and must serve 600 MB/s.
func TestOneSlowSyncASecondDoesNotHoldStageTwoBack(t *testing.T) {
	c := contest{writers: 6, readers: 8, speed: 1e9, sync: func(writer, n int) time.Duration {
		if writer == 0 && n%50 == 0 {
			return 100 * time.Millisecond
		}
		return 3 * time.Millisecond
	}}
	if got := c.readShare(t); got < 0.8 {
		t.Errorf("readers got %.3f of the disk", got)
	}
}

func TestOneStalledReadHoldsUpNoLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newThrottle(pace.System)
		read := func(bytes int, takes time.Duration) {
			if err := p.spend(t.Context(), ordered, bytes, func() error { time.Sleep(takes); return nil }); err != nil {
				t.Error(err)
			}
		}
		read(4<<10, 3*time.Second)
		resumed := time.Now()
		p.liveSync(resumed.Add(-syncGap), resumed.Add(-syncGap/10), resumed)
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() { read(1<<20, time.Millisecond) })
		}
		if readers.Wait(); time.Since(resumed) > 2*time.Second {
			t.Errorf("8 MiB took %v", time.Since(resumed))
		}
	})
}
