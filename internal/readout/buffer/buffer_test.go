package buffer

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadWaitsForTheMarkOrTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1<<20)
		short, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := r.tryRead(short, span(0, 1), nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("a read of the future gave %v", err)
		}
		go func() {
			r.beam(100 * time.Millisecond)
			r.End()
		}()
		r.wantHeld(15, 65)
		if c := r.read(90, 110); !slices.Equal(c.held, set(90, 100)) || !slices.Equal(c.lost, set(100, 110)) {
			t.Errorf("across the end: %+v", c)
		}
		if _, err := r.tryRead(short, span(0, 1), func() {}); err != nil {
			t.Errorf("a read that need not wait gave %v", err)
		}
		if got := r.Boundaries(0); !slices.Equal(got, []uint64{0, 100}) || len(r.Boundaries(5)) != 0 {
			t.Errorf("boundaries %v", got)
		}
	})
}

func TestAnOldEventHoldsUpNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 256<<10)
		for range 100 { // four times the memory
			r.beam(10 * time.Millisecond)
			r.Release(set(3, r.next))
		}
		r.wantHeld(0, 3)
		if _, err := r.tryRead(t.Context(), span(2, 4), nil); !errors.Is(err, ErrReleased) {
			t.Errorf("a partly released range gave %v", err)
		}
		if r.usedBytes() > 0 || r.count("dead_time_events") > 0 || r.count("spilled_events") != 3 || r.FirstUnreleased() != 0 {
			t.Errorf("%d bytes in use, %d dead, %d spilled", r.usedBytes(), r.count("dead_time_events"), r.count("spilled_events"))
		}
		r.Release(set(0, 1000))
		if d := r.residence(); d.Count() != 1000 || d.Max > 220000 || d.Quantile(0.5) > 6100 || r.FirstUnreleased() != 1000 {
			t.Errorf("residence of %d events: median %d us, worst %d us", d.Count(), d.Quantile(0.5), d.Max)
		}
	})
}

// A ring is freed in order, so with no spill it is the ladder that makes room.
func TestWithNoSpillAnOldEventCostsOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 256<<10, func(c *Config) { c.SpillBytes = 0 })
		for range 100 { // four times the memory
			r.beam(10 * time.Millisecond)
			r.wantHeld(r.next-10, r.next)
			r.Release(set(3, r.next))
			if id, _, fill := r.Oldest(); fill > 0.75 {
				r.GiveUp(set(id, 3))
			}
		}
		if r.usedBytes() > 0 || r.count("dead_time_events") != 3 || r.count("overflow_events") > 0 {
			t.Errorf("%d bytes in use, %d dead, %d overflowed", r.usedBytes(), r.count("dead_time_events"), r.count("overflow_events"))
		}
	})
}

func TestEventsThatAreGivenUpAreFreedButNeverReadAsReleased(t *testing.T) {
	r := newRig(t, 1<<20, func(c *Config) { c.Start = c.Start.Add(time.Hour) })
	must(t, r.write(100))
	r.Release(set(0, 20))
	r.GiveUp(set(10, 120))
	r.GiveUp(set(10, 120))
	must(t, r.write(20))
	if r.usedBytes() > 0 || r.count("dead_time_events") != 100 || !slices.Equal(r.Released(), set(0, 20)) {
		t.Errorf("%d bytes in use, %d dead, released %v", r.usedBytes(), r.count("dead_time_events"), r.Released())
	}
	r.Release(set(0, 120))
	if _, err := r.tryRead(t.Context(), span(15, 25), nil); !errors.Is(err, ErrGivenUp) || !slices.Equal(r.Refusal(span(15, 25)).Gone, set(20, 25)) {
		t.Errorf("a read gave %v", err)
	}
}

// Field report 10: a release must get through, and free memory, when all is full.
func TestOverflowIsExactAndEndsWithARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 64<<10, func(c *Config) { c.SpillBytes = 128 << 10 })
		r.beam(time.Second)
		c := r.read(0, 1000)
		if len(c.lost) > 0 || !c.held.Covers(span(0, 100)) || c.overflow.Len() < 700 || c.overflow.Len() != r.count("dead_time_events") {
			t.Fatalf("%d counted as dead: %+v", r.count("dead_time_events"), c)
		}
		if r.count("events_in") != c.held.Len() || r.SpillFill() != 1 {
			t.Errorf("%d events in, %d held, spill fill %v", r.count("events_in"), c.held.Len(), r.SpillFill())
		}
		r.Release(set(1, 1000))
		r.beam(20 * time.Millisecond)
		r.wantHeld(1000, 1020)
	})
}

func TestARefusedMarkAndAClosedHoldGiveBackAllMemory(t *testing.T) {
	r := newRig(t, 1<<20)
	must(t, r.write(100))
	if r.next = 995; r.write(10) == nil {
		t.Error("a mark past an unmarked boundary was accepted")
	}
	must(t, r.Close())
	r.next = 100
	if _, err := r.tryRead(t.Context(), span(0, 1), nil); !errors.Is(err, ErrClosed) || !errors.Is(r.write(1), ErrClosed) {
		t.Errorf("a closed buffer gave %v", err)
	}
	if r.usedBytes() != 0 {
		t.Errorf("%d bytes in use", r.usedBytes())
	}
}

// Field report 6: with a tiny pool and slow readers, pages are released, spilled
// and wanted again while they are being sent.
func TestSlowReadersNeverSeeAReusedPage(t *testing.T) {
	r := newRig(t, 64<<10, func(c *Config) { c.Block, c.Depth = time.Hour, 4*time.Millisecond })
	var head, reads atomic.Uint64
	var readers sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	for range 4 {
		readers.Go(func() {
			for ctx.Err() == nil {
				first := max(head.Load(), 30) - rand.Uint64N(30)
				c, err := r.tryRead(ctx, span(first, first+5), func() {
					r.Release(set(0, first+uint64(rand.IntN(6))))
					time.Sleep(50 * time.Microsecond)
				})
				if err != nil && !errors.Is(err, ErrReleased) && ctx.Err() == nil || len(c.lost) > 0 {
					t.Errorf("read from %d: %v, %+v", first, err, c)
				}
				reads.Add(c.held.Len())
				runtime.Gosched()
			}
		})
	}
	for reads.Load() < 3000 && !t.Failed() {
		must(t, r.write(5))
		head.Store(r.next)
		runtime.Gosched()
	}
	cancel()
	readers.Wait()
	must(t, r.Close())
	if r.usedBytes() != 0 {
		t.Errorf("%d bytes in use at the end", r.usedBytes())
	}
}

func TestReadFromMemoryDoesNotAllocate(t *testing.T) {
	r := newRig(t, 1<<20, func(c *Config) { c.Start = c.Start.Add(time.Hour) })
	must(t, r.write(200))
	var scratch Scratch
	pieces := 0
	send := func(_ []uint32, data [][]byte) error { pieces = len(data); return nil }
	ctx := t.Context()
	if allocs := testing.AllocsPerRun(1000, func() { must(t, r.Read(ctx, span(10, 190), &scratch, send)) }); allocs != 0 || pieces != 90 {
		t.Errorf("%v allocations, %d pieces", allocs, pieces)
	}
}
