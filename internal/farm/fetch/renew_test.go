package fetch

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
)

func TestALinkIsCloggedOnlyByOldAnswersThatAreMostlyUnneeded(t *testing.T) {
	const old = timing.CloggedAfter
	type grant struct {
		events    uint64
		cancelled bool
	}
	for name, c := range map[string]struct {
		granted []grant
		waited  time.Duration
		clogged bool
	}{
		"idle":                      {nil, old, false},
		"of no use":                 {[]grant{{10, true}}, old, true},
		"of no use, but prompt":     {[]grant{{10, true}}, old / 2, false},
		"ahead of a smaller piece":  {[]grant{{10, true}, {5, false}}, old, true},
		"ahead of a larger piece":   {[]grant{{10, true}, {20, false}}, old, false},
		"behind a piece on its way": {[]grant{{1, false}, {10, true}}, old, false},
	} {
		s := source{eventBytes: 100}
		s.Boards = 1
		for _, g := range c.granted {
			j := &Job{step: &step{over: g.cancelled}}
			j.Readouts = append(j.Readouts, s.Node)
			s.granted = append(s.granted, Request{job: j, boards: 1, Events: ids.Set{{End: g.events}}})
		}
		if s.clogged(c.waited) != c.clogged {
			t.Errorf("%s: clogged is %v", name, !c.clogged)
		}
	}
}

// The readout never finishes its answer for the cancelled job, so the other job can be built only on a new link.
func TestAJobDoesNotWaitBehindTheAnswersForACancelledOne(t *testing.T) {
	var held atomic.Bool
	r := startRig(t, 1, ids.Range{}, func(e *exchange) {
		if e.events()[0] == 0 {
			e.midway = func() bool { held.Store(true); <-t.Context().Done(); return false }
		}
	})
	locked := func(holds func(s *source) bool) func() bool {
		return func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return holds(r.sources[0])
		}
	}
	var jobs sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	jobs.Go(func() { _ = r.fetchWhole(ctx, r.job(0, 20)) })
	r.await("the first answer is held", held.Load)
	jobs.Go(func() { r.build(r.job(100, 102), nil) })
	r.await("both jobs have waited", locked(func(s *source) bool {
		return len(s.granted) == 2 && s.granted[0].waited(r.ran()) > timing.CloggedAfter
	}))
	cancel()
	jobs.Wait()
	if links := r.hellos.Load(); links != 2 {
		t.Errorf("%d links were made", links)
	}
	r.recovers()
}
