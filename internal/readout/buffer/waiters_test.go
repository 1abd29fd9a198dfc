package buffer

import (
	"slices"
	"testing"
)

func TestAMarkWakesOnlyThoseWhoseEventsItBrings(t *testing.T) {
	for name, finish := range map[string]func(*Buffer){"the run ends": (*Buffer).End, "the buffer is closed": (*Buffer).Abandon} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 8<<20)
			ends := []uint64{30, 10, 20, 10, 11, 20, 0}
			waiters, wakes := make([]Waiter, len(ends)), make([]<-chan struct{}, len(ends))
			for i, end := range ends {
				wakes[i] = r.Expect(&waiters[i], end)
			}
			wantWoken := func(want ...int) {
				t.Helper()
				var woken []int
				for i, wake := range wakes {
					if len(wake) > 0 {
						woken = append(woken, i)
						r.StopExpecting(&waiters[i])
					}
				}
				if !slices.Equal(woken, want) {
					t.Fatalf("the waiters %v were woken, and not %v", woken, want)
				}
			}
			wantWoken(6)
			must(t, r.write(10))
			wantWoken(1, 3)
			r.StopExpecting(&waiters[2])
			must(t, r.write(10))
			wantWoken(4, 5)
			wakes[1] = r.Expect(&waiters[1], 21)
			wantWoken()
			finish(r.Buffer)
			wantWoken(0, 1)
			if len(r.waiters) > 0 {
				t.Errorf("%d waiters are left", len(r.waiters))
			}
		})
	}
}
