package feed

import (
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
)

// crowdedAbove is the share of a ring above which the spill is evidently not keeping up.
const crowdedAbove = 0.75

// Regard is the dispatcher's view of this readout.
type Regard struct {
	// Hurried means that the other readouts can wait for it no longer.
	Hurried bool
	// Outvoted means that this readout's blocks begin at other IDs than most readouts' do.
	Outvoted bool
	// Reached means that a dispatcher has lately called.
	Reached bool
}

// Heed takes the dispatcher's view of this readout. It must be called several times in each quarter of the buffer time.
func (s *Server) Heed(regard Regard) {
	fills, _ := s.current()
	for _, r := range fills {
		r.heed(time.Now(), regard)
	}
}

// standing is what a run knows of the dispatcher's view. Its times are by the wall clock, so that a pause of the
// process shows as a gap.
type standing struct {
	Regard
	// The site has been able to take the readout's events from offeredSince to offeredUntil, with no break that could fill a ring.
	offeredSince, offeredUntil time.Time
}

// offered reports whether the site has been able to take the readout's events for half of the buffer's time. A break
// of up to a quarter of the buffer's time does not count, since every change of dispatcher makes one.
func (s *standing) offered(now time.Time, depth time.Duration) bool {
	return now.Sub(s.offeredSince) >= depth/2 && now.Sub(s.offeredUntil) <= depth/4
}

func (r *fill) heed(now time.Time, regard Regard) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, depth := &r.standing, r.buffer.Depth()
	if now.Sub(s.offeredUntil) > depth/4 {
		s.offeredSince = now
	}
	if regard.Reached && !regard.Hurried {
		s.offeredUntil = now
	}
	for l, f := range r.feeders {
		l.noisy = l.noisy || l.masked && f.ring != nil && f.ring.crowded()
		if s.offered(now, depth) && f.ring != nil && f.ring.crowded() {
			l.overrunUntil = now.Add(depth / 4)
		}
	}
	if s.Regard = regard; regard.Hurried && !r.closed {
		r.advance(true)
	}
}

// giveUp makes dead time of a step's events that are too large, or that found no room in even one ring. The exception
// is a ring that overflowed while the readout was away. That costs only the ring's own boards, and the events are built
// without them.
func (r *fill) giveUp(s step) {
	for _, k := range s.skips {
		if now := time.Now(); now.Before(k.lane.overrunUntil) && r.standing.offered(now, r.buffer.Depth()) {
			s.dropped.Add(k.Range)
		}
	}
	for _, b := range s.batches {
		for id := b.First; id < b.End && b.Bytes() > event.MaxEventBytes; id++ {
			if bytes := b.BytesBefore(id+1) - b.BytesBefore(id); bytes > event.MaxEventBytes {
				s.dropped.Add(ids.One(id))
				r.tooLarge(id, bytes)
			}
		}
	}
	if len(s.dropped) > 0 && !r.standing.Outvoted {
		r.buffer.Drop(s.dropped)
	}
}

// tooLarge tells the feeders of an event that their parts together make too large.
func (r *fill) tooLarge(id uint64, bytes int) {
	for _, f := range r.feeders {
		f.tooLarge(id, bytes)
	}
}
