package store

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

func TestChoresThatTakeDifferentTimesWakeTheProcessTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const periods = 20
		s := &Store{Config: Config{Clock: pace.System}}
		time.Sleep(pace.UntilBeat(chorePeriod))
		ctx, cancel := context.WithTimeout(t.Context(), periods*chorePeriod-time.Millisecond)
		defer cancel()
		var mu sync.Mutex
		var chores sync.WaitGroup
		begun := map[time.Time]int{}
		for takes := range time.Duration(3) {
			chores.Go(func() {
				s.repeat(ctx, func(context.Context) error {
					mu.Lock()
					begun[time.Now()]++
					mu.Unlock()
					time.Sleep(takes * time.Millisecond)
					return nil
				})
			})
		}
		if chores.Wait(); len(begun) != periods {
			t.Errorf("in %d periods, the chores began at %d moments", periods, len(begun))
		}
	})
}
