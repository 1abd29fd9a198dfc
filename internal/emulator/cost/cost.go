// Package cost makes judging take the CPU time that a scenario's `cost` asks for: in
// proportion to each event's own work, and that cost at the median.
package cost

import (
	"math"
	"sync/atomic"
	"time"
)

// maxFactor bounds the time of one event, in medians.
const maxFactor = 500

type stage struct {
	cost time.Duration
	// typical is the median of the events that every line judged whole. any also counts the other events, and is used
	// by a node that has seen no typical event.
	typical, any median
}

var stages [2]stage

// Start makes this process's judging take these times from now on.
func Start(stage1, stage2 time.Duration) { stages[0].cost, stages[1].cost = stage1, stage2 }

// Due is the time that a stage, 1 or 2, should take for the given work. It is a judge.LeastTime.
func Due(number int, work uint64, typical bool) time.Duration {
	s := &stages[number-1]
	if s.cost == 0 {
		return 0
	}
	return s.due(work, typical)
}

func (s *stage) due(work uint64, typical bool) time.Duration {
	if work == 0 && s.any.value() == 0 {
		return s.cost
	}
	if s.any.add(work); typical {
		s.typical.add(work)
	}
	middle := s.typical.value()
	if middle == 0 {
		middle = s.any.value()
	}
	return time.Duration(float64(s.cost) * min(float64(work)/middle, maxFactor))
}

// median follows a median by stepping toward each value, in ever smaller steps down to
// a fifth of a percent. Two goroutines that step at once lose a step, which does no harm.
type median struct{ bits, seen atomic.Uint64 }

func (m *median) value() float64 { return math.Float64frombits(m.bits.Load()) }

func (m *median) add(work uint64) {
	now, next, step := m.value(), max(float64(work), 1), 1+max(2/float64(m.seen.Add(1)), 0.002)
	if now > 0 {
		next = min(max(next, now/step), now*step)
	}
	m.bits.Store(math.Float64bits(next))
}
