package web

import (
	"context"
	"errors"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
)

const (
	// patience is how long a request waits for a new answer before it uses the previous one.
	patience = 2 * time.Second
	// staleAfter is the age at which an answer is shown as stale. It is longer than an election, which needs no action
	// from a shifter.
	staleAfter = 5 * time.Second
)

// source caches the leader's last answer to one question. So any number of screens cost the leader one call a period,
// and they still have something to show when the leader is gone.
type source[Answer any] struct {
	ctx    context.Context
	period time.Duration
	ask    func(context.Context) (Answer, error)

	mu       sync.Mutex
	last     sample[Answer]
	askedAt  time.Time
	asking   bool
	answered chan struct{} // closed when the last question ends
}

func newSource[Answer any](ctx context.Context, period time.Duration, ask func(context.Context) (Answer, error)) *source[Answer] {
	return &source[Answer]{ctx: ctx, period: period, ask: ask}
}

// sample is an answer, and when it was asked for.
type sample[Answer any] struct {
	answer Answer
	at     time.Time
	// forbidden is the leader's refusal of the last question, as when the credentials have been revoked.
	forbidden error
}

func (s sample[Answer]) fresh() bool { return time.Since(s.at) < staleAfter }

func (s *source[Answer]) latest() sample[Answer] {
	s.mu.Lock()
	if !s.asking && time.Since(s.askedAt) >= s.period {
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

func (s *source[Answer]) refresh() {
	ctx, cancel := context.WithTimeout(s.ctx, staleAfter)
	defer cancel()
	answer, err := s.ask(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.last = sample[Answer]{answer: answer, at: s.askedAt}
	} else if errors.Is(err, rpc.ErrForbidden) { // any other failure shows as age
		s.last = sample[Answer]{forbidden: err}
	}
	s.asking = false
	close(s.answered)
}
