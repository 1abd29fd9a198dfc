package fetch

import (
	"context"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

func TestHalfOfAPieceIsReportedEvenIfItsJobWasCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended, halfSent := make(chan struct{}), make(chan struct{})
	r := startRig(t, 3, noneBusy, func(e *exchange) {
		if e.readout != 1 {
			return
		}
		cancel()
		<-ended
		e.midway = func() bool {
			close(halfSent)
			<-t.Context().Done()
			return false
		}
	})
	r.Laggards() // which leaves out the bytes that exercised the links
	_ = r.fetchWhole(ctx, r.job(0, 10))
	close(ended)
	<-halfSent
	r.change(func() { r.sources[1].granted[0].at -= time.Second })
	var records float64
	r.await("about five records are reported", func() bool {
		for _, l := range r.Laggards() {
			if l.Readout == 1 && l.Waited >= time.Second {
				records += l.Records
			}
		}
		return records > 2 && records < 10
	})
}

func TestAReadoutThatKeepsAnsweringNotYetLags(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	r := startRig(t, 3, noneBusy, func(e *exchange) {
		if e.readout == 2 {
			e.refuse(wire.Piece{Answer: wire.NotYet})
		}
	})
	var fetching sync.WaitGroup
	defer fetching.Wait()
	defer cancel()
	fetching.Go(func() { _ = r.fetchWhole(ctx, r.job(0, 10)) })
	r.await("its waits add up", func() (long bool) {
		for _, l := range r.Laggards() {
			long = long || l.Readout == 2 && l.Waited > 10*askAgainAfter
		}
		return long
	})
	for range 3 {
		before := r.sources[2].lag.received.Load()
		r.await("it answers again", func() bool { return r.sources[2].lag.received.Load() > before })
		for _, l := range r.Laggards() {
			if l.Readout == 2 && l.Records > 0 {
				t.Errorf("its refusals count as %v records", l.Records)
			}
		}
	}
}

func TestLaggardsTakeTurnsIfOneReportCannotHoldThem(t *testing.T) {
	f := &Fetcher{start: time.Now().Add(-time.Second)}
	for i := range wire.MostLaggards + 10 {
		s := &source{granted: []Request{{job: &Job{}}}}
		s.Index = i
		f.sources = append(f.sources, s)
	}
	first, named := f.Laggards(), map[int]bool{}
	for _, l := range append(f.Laggards(), first...) {
		named[l.Readout] = true
	}
	if len(first) != wire.MostLaggards || len(named) != len(f.sources) {
		t.Errorf("one report names %d readouts of %d, and two name %d", len(first), len(f.sources), len(named))
	}
}
