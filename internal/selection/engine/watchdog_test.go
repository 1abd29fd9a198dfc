package engine

import (
	"testing"
	"time"
)

func TestStallCountsOnlyTheCurrentAlgorithm(t *testing.T) {
	const round = stateLooks * watchPeriod
	var s stall
	for i, c := range []struct {
		progress      uint64
		cpu           time.Duration
		state         processState
		used, stopped time.Duration
	}{
		{1, 9 * time.Second, runnable, 0, 0},
		{1, 10 * time.Second, runnable, time.Second, 0},
		{1, 10 * time.Second, runnable, time.Second, 0}, // starved
		{1, 10 * time.Second, stopped, time.Second, round},
		{1, 10 * time.Second, asleep, time.Second + round, round},
		{2, 11 * time.Second, runnable, 0, 0},
	} {
		for range stateLooks {
			s.look(c.progress, c.cpu, func() processState { return c.state })
		}
		if s.used != c.used || s.stopped != c.stopped {
			t.Errorf("round %d charges %v and %v stopped, want %v and %v", i, s.used, s.stopped, c.used, c.stopped)
		}
	}
}
