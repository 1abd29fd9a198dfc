package judge

import "time"

const strainLimit = 5 * time.Second

// strain tells whether fresh workers are too slow for the failures. It begins once they have taken strainLimit longer than the
// trials have stood idle, and ends when idle time has made up for that.
type strain struct {
	high      bool
	excess    time.Duration
	running   int
	idleSince time.Time
}

func (s *strain) begin(now time.Time) {
	if s.running++; s.running == 1 {
		s.excess = max(s.excess-now.Sub(s.idleSince), 0)
		s.high = s.high && s.excess > 0
	}
}

func (s *strain) end(now time.Time) { s.running, s.idleSince = s.running-1, now }

func (s *strain) spend(took time.Duration) {
	s.excess = min(s.excess+took, strainLimit)
	s.high = s.high || s.excess == strainLimit
}

func (t *trials) note(moment func(time.Time)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	moment(time.Now())
}
