package feed

import "time"

// crowdedAbove is the share of a ring beyond which no spill is keeping up with it.
const crowdedAbove = 0.75

// Regard is how the site takes this readout.
type Regard struct {
	// Hurried means that the other readouts can wait for it no longer.
	Hurried bool
	// Outvoted means that its IDs are of other collisions than theirs.
	Outvoted bool
	// Reached means that a dispatcher has lately called.
	Reached bool
}

// Heed takes the site's regard, which must come several times in a quarter of the buffer's time.
func (s *Server) Heed(regard Regard) {
	crowded := s.fullestRing() > crowdedAbove
	runs, _ := s.current()
	for _, r := range runs {
		r.heed(time.Now(), regard, crowded)
	}
}

// standing is what a run knows of the site's regard. Its times are by the wall clock, which shows a pause.
type standing struct {
	Regard
	// The site has been able to take the readout's events from offeredSince to heard, without a break.
	offeredSince, heard time.Time
	// Until overrunUntil, a ring that overflows does so because the site has not taken them.
	overrunUntil time.Time
}

func (r *run) heed(now time.Time, regard Regard, crowded bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, depth := &r.standing, r.buffer.Depth()
	if !regard.Reached || regard.Hurried || now.Sub(s.heard) > depth/4 {
		s.offeredSince, s.overrunUntil = now, now
	} else if crowded && now.Sub(s.offeredSince) >= depth/2 {
		s.overrunUntil = now.Add(depth / 4)
	}
	if s.Regard, s.heard = regard, now; regard.Hurried && !r.closed {
		r.advance(true)
	}
}

// giveUp makes dead time of a step's events that found no room. A ring's may have been dropped
// while the readout was away: that costs only its own boards, and the events are built without them.
func (r *run) giveUp(s step) {
	if len(s.overflow) > 0 && time.Now().Before(r.standing.overrunUntil) {
		s.dropped.AddSet(s.overflow)
	}
	if len(s.dropped) > 0 && !r.standing.Outvoted {
		r.buffer.Drop(s.dropped)
	}
}
