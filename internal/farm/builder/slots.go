package builder

import (
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/hugepage"
)

const (
	usualSlots = timing.Depth + 1 // a cancelled slice may linger
	// Reserve slots stand in for those that are lent to workers which their slices have left behind. They are untouched until
	// then. There is one for each worker, as far as the arena's addresses and reserveBytes of memory allow. If that
	// is too few, each worker has a booth as well.
	reserveBytes = 1 << 30
)

// slot is one slice's memory, in the arena that the judging processes can read.
type slot struct {
	from, to int
	scratch  Scratch
	// The lock of slots guards these.
	holders int // its slice, and each loan
	loans   int // while it has any, it uses up a reserve
}

// slots hands out the slot that was used last, which is likeliest to be in cache.
type slots struct {
	arena   *engine.Arena
	count   *semaphore.Weighted // of the slices that have a slot
	mu      sync.Mutex
	free    []*slot
	booths  judge.Booths
	busy    int // the first slots, which are on huge pages
	reserve int // how many more slots may be lent
}

// newSlots makes room for slices of up to sliceBytes, with as much again for
// uneven events and refetching. Only what usual slices need of the first busy slots is touched, and so paid for.
//
// On a crowded machine that is done in spare time. The other builders carry the beam, and a rack that starts under it would take their cores.
func newSlots(sliceBytes, usualBytes, busy, workers int, crowded bool) (*slots, error) {
	const count = usualSlots
	size := hugepage.RoundUp(2*sliceBytes + 2*event.MaxEventBytes)
	spare, booths := math.MaxUint32-1-count*size, judge.Booths{}
	if min(reserveBytes/usualBytes, spare/size) <= workers {
		booths.Count = max(0, min(workers+1, spare/judge.BoothBytes))
	}
	reserve := max(0, min(workers+1, reserveBytes/usualBytes, (spare-booths.Count*judge.BoothBytes)/size))
	booths.At, booths.Loans = (count+reserve)*size, reserve
	arena, err := engine.NewArena(booths.At + booths.Count*judge.BoothBytes)
	if err != nil {
		return nil, err
	}
	s := &slots{arena: arena, count: semaphore.NewWeighted(count), busy: busy, reserve: reserve, booths: booths}
	populate := arena.Populate
	if crowded {
		populate = arena.PopulateInSpareTime
	}
	for i := count + reserve - 1; i >= 0; i-- {
		if s.free = append(s.free, &slot{from: i * size, to: (i + 1) * size}); i < busy {
			populate(i*size, usualBytes+usualBytes/8)
		}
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
	s.free, taken.holders = s.free[:len(s.free)-1], 1
	return taken, nil
}

func (s *slots) room(in *slot) Room {
	table := func(entries int) []uint32 { return s.arena.Offsets(in.from, entries) }
	return Room{Data: s.arena.Bytes, From: in.from, To: in.to, Table: table, Scratch: &in.scratch}
}

func (s *slots) give(taken *slot) {
	s.letGo(taken, false)
	s.count.Release(1)
}

// lend keeps a slot that has been taken from any further slice, until giveBack is called. It returns nil if no reserve is
// left, since a loan must never keep a slice waiting.
func (s *slots) lend(taken *slot) (giveBack func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if taken.loans == 0 {
		if s.reserve == 0 {
			return nil
		}
		s.reserve--
	}
	taken.holders, taken.loans = taken.holders+1, taken.loans+1
	return func() { s.letGo(taken, true) }
}

func (s *slots) letGo(taken *slot, wasLoan bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if wasLoan {
		if taken.loans--; taken.loans == 0 {
			s.reserve++
		}
	}
	if taken.holders--; taken.holders > 0 {
		return
	}
	at := len(s.free)
	if taken.from >= s.busy*(taken.to-taken.from) { // it is not on huge pages, so it is used after those that are
		at = slices.IndexFunc(append(s.free, taken), func(free *slot) bool { return free.from <= taken.from })
	}
	s.free = slices.Insert(s.free, at, taken)
}

// UsualSliceBytes is the largest slice that a builder with so many workers gets while the site keeps up. A slice then
// has no more events than the beam brings while they are gathered.
func UsualSliceBytes(s *site.Site, workers int) int {
	readouts := len(s.Of(site.Readout))
	gathered := s.PeakRate * float64(s.EventBytes()) * timing.For(readouts, s.ReadoutBuffer).Gather.Seconds()
	return min(timing.BuilderSliceBytes(workers), int(s.BufferBytes/4), timing.SliceBytes(readouts), max(int(gathered), timing.ModestSliceBytes))
}

// BusySlots is how many slices a builder holds at once if the farm has half of its builders, and as much beam in
// flight as the dispatcher allows. Clearing a slot's memory takes a node that starts under beam up to half a second.
func BusySlots(s *site.Site, workers int) int {
	inFlight := s.PeakRate * float64(s.EventBytes()) * timing.For(len(s.Of(site.Readout)), s.ReadoutBuffer).Park.Seconds()
	each := 2 * inFlight / float64(max(len(s.Of(site.Farm)), 1))
	usual := UsualSliceBytes(s, workers)
	if usual <= timing.ModestSliceBytes { // there is little to save
		return usualSlots
	}
	return min(1+int(each)/usual, usualSlots)
}
