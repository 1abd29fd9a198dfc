package web

import (
	"context"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

const (
	askEvery = time.Second
	// patience is how long a request waits for a new status before it takes the old.
	patience = 2 * time.Second
	// staleAfter is longer than an election, which a shifter need not act on.
	staleAfter = 5 * time.Second
)

// source keeps the leader's last status, so that any number of screens cost the
// leader one call a second, and still have something to show when it is gone.
type source struct {
	ctx context.Context
	ask func(context.Context) (api.Status, error)

	mu       sync.Mutex
	last     sample
	askedAt  time.Time
	asking   bool
	answered chan struct{} // closed when the last question ends
}

// sample is a status, and when this member asked for it.
type sample struct {
	status api.Status
	at     time.Time
}

func (s sample) fresh() bool { return time.Since(s.at) < staleAfter }

func (s *source) latest() sample {
	s.mu.Lock()
	if !s.asking && time.Since(s.askedAt) >= askEvery {
		s.asking, s.askedAt, s.answered = true, time.Now(), make(chan struct{})
		go s.refresh()
	}
	answered, wait := s.answered, patience-time.Since(s.askedAt)
	s.mu.Unlock()
	select {
	case <-answered:
	case <-time.After(wait):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

func (s *source) refresh() {
	ctx, cancel := context.WithTimeout(s.ctx, staleAfter)
	defer cancel()
	status, err := s.ask(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil { // a failure shows as age
		s.last = sample{status, s.askedAt}
	}
	s.asking = false
	close(s.answered)
}
