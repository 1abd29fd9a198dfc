package builder

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/hugepage"
)

// slot is one slice's memory, in the arena that the judging processes can read.
type slot struct {
	from, to int
	scratch  Scratch
}

// slots hands out the slot that was used last, which is likeliest to be in cache.
type slots struct {
	arena *engine.Arena
	count *semaphore.Weighted
	mu    sync.Mutex
	free  []*slot
}

// newSlots makes room for slices of up to sliceBytes, with as much again for
// uneven events and refetching. Only what usual slices need is touched, and so paid for.
func newSlots(sliceBytes, usualBytes int) (*slots, error) {
	const count = timing.Depth + 1 // a cancelled slice may linger
	size := hugepage.RoundUp(2*sliceBytes + 2*event.MaxEventBytes)
	arena, err := engine.NewArena(count * size)
	if err != nil {
		return nil, err
	}
	s := &slots{arena: arena, count: semaphore.NewWeighted(count)}
	for i := range count {
		s.free = append(s.free, &slot{from: i * size, to: (i + 1) * size})
		arena.Populate(i*size, usualBytes+usualBytes/8)
	}
	return s, nil
}

func (s *slots) take(ctx context.Context) (*slot, error) {
	if err := s.count.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return taken, nil
}

func (s *slots) room(in *slot) Room {
	table := func(entries int) []uint32 { return s.arena.Offsets(in.from, entries) }
	return Room{Data: s.arena.Bytes, From: in.from, To: in.to, Table: table, Scratch: &in.scratch}
}

func (s *slots) give(taken *slot) {
	s.mu.Lock()
	s.free = append(s.free, taken)
	s.mu.Unlock()
	s.count.Release(1)
}

// UsualSliceBytes is the largest slice that a builder with so many workers gets while the site keeps up. A slice then
// has no more events than the beam brings while they are gathered.
func UsualSliceBytes(s *site.Site, workers int) int {
	readouts := len(s.Of(site.Readout))
	gathered := s.PeakRate * float64(s.EventBytes()) * timing.For(readouts, s.ReadoutBuffer).Gather.Seconds()
	return min(timing.BuilderSliceBytes(workers), int(s.BufferBytes/4), timing.SliceBytes(readouts), max(int(gathered), timing.ModestSliceBytes))
}
