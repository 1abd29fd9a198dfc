package telemetry

import (
	"maps"
	"slices"
	"sync"
)

// Tally is counts by index, as pairs of index and count. It holds only what has
// happened since the last report, so its size follows the activity, where a
// counter for each of thousands of lines would be sent for ever.
type Tally []int64

// All yields each index with its count.
func (t Tally) All(yield func(index int, count int64) bool) {
	for i := 0; i+1 < len(t) && yield(int(t[i]), t[i+1]); i += 2 {
	}
}

type tallies struct {
	mu     sync.Mutex
	byName map[string]map[int]int64
}

// AddTally adds counts to the tally of that name. Unlike the instruments, it takes a lock.
func (s *Set) AddTally(name string, counts map[int]int64) {
	if s == nil || len(counts) == 0 {
		return
	}
	t := &s.tallies
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byName == nil {
		t.byName = map[string]map[int]int64{}
	}
	if t.byName[name] == nil {
		t.byName[name] = map[int]int64{}
	}
	for index, n := range counts {
		t.byName[name][index] += n
	}
}

// Report is a snapshot with the tallies, which then start again from nothing.
func (s *Set) Report() Snapshot {
	report := s.Snapshot()
	if s == nil {
		return report
	}
	s.tallies.mu.Lock()
	taken := s.tallies.byName
	s.tallies.byName = nil
	s.tallies.mu.Unlock()
	report.Tallies = make(map[string]Tally, len(taken))
	for name, counts := range taken {
		for _, index := range slices.Sorted(maps.Keys(counts)) {
			report.Tallies[name] = append(report.Tallies[name], int64(index), counts[index])
		}
	}
	return report
}
