package buffer

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestARewindIsDoneOnceAWriteThatBeganAfterItHasReturned(t *testing.T) {
	for _, syncTakes := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			memory := disktest.New()
			r := newRig(t, 1<<20, func(c *Config) { c.Disk, c.SpillBytes = memory, 0 })
			must(t, r.write(20))
			synctest.Wait()
			memory.SetHook(func(op disktest.Op) error {
				if op == disktest.Sync {
					time.Sleep(syncTakes)
				}
				return nil
			})
			r.Release(set(0, 20))
			r.End()
			synctest.Wait() // the write of the end is under way
			r.Rewind(set(10, 20))
			if time.Sleep(1500 * time.Millisecond); !r.Rewinding() || r.ReleasedBelow() > 10 {
				t.Errorf("before the journal has forgotten them, it is rewinding: %v, and feeders may drop %d events", r.Rewinding(), r.ReleasedBelow())
			}
			if time.Sleep(min(2*syncTakes, rewindPatience)); r.Rewinding() {
				t.Errorf("it is still rewinding, with syncs of %v", syncTakes)
			}
		})
	}
}
