package pace

import (
	"sync"
	"time"
)

const (
	// StandstillPeriod is how often a Standstill must be read while something is being timed.
	StandstillPeriod = 10 * time.Millisecond
	// A longer gap than standstillGap between two readings means that the process was kept from running.
	standstillGap = 4 * StandstillPeriod
)

// Standstill adds up the time in which this process has not run. Whoever times a wait for another party subtracts it,
// since the answer may have lain unread for all of that time. The zero value is ready, and safe for concurrent use.
type Standstill struct {
	mu    sync.Mutex
	read  time.Time
	total time.Duration
}

// Read returns the present time, and the total until then.
func (s *Standstill) Read() (now time.Time, total time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now = time.Now()
	if gap := now.Sub(s.read); gap > standstillGap && !s.read.IsZero() {
		s.total += gap
	}
	s.read = now
	return now, s.total
}
