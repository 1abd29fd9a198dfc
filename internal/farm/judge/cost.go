package judge

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxCostFactor bounds the work added to one event, in medians.
const maxCostFactor = 500

// addedCost is the CPU time that a stage is made to take under a scenario's
// `cost`: in proportion to the event's own work, and cost at the median.
func addedCost(cost time.Duration, work, median uint64) time.Duration {
	if median == 0 {
		return cost
	}
	return time.Duration(float64(cost) * min(float64(work)/float64(median), maxCostFactor))
}

// burnUntil computes until the current lap has taken at least that much CPU time,
// and returns what it took. It shows progress as it goes: added cost never counts
// toward the CPU limit, so a decision does not depend on it.
func burnUntil(least time.Duration, watch *stopwatch, progress *atomic.Uint64) time.Duration {
	for used := watch.lap(); ; used += watch.lap() {
		if used >= least {
			return used
		}
		x := progress.Load()
		for range 4096 {
			x = x*6364136223846793005 + 1442695040888963407
		}
		progress.Store(x)
	}
}

// recentMedian follows the median of the last thousand or so values.
type recentMedian struct {
	value atomic.Uint64

	mu     sync.Mutex
	recent [1024]uint64
	seen   int
}

func (m *recentMedian) add(value uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recent[m.seen%len(m.recent)] = value
	if m.seen++; m.seen%128 == 0 || m.seen&(m.seen-1) == 0 {
		sorted := slices.Sorted(slices.Values(m.recent[:min(m.seen, len(m.recent))]))
		m.value.Store(sorted[len(sorted)/2])
	}
}
