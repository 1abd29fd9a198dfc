package merge

import (
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// crowdedAbove is the share of a ring above which the spill is evidently not keeping up.
const crowdedAbove = 0.75

// emptyBelow is the share of a ring below which it has no backlog from an absence of the readout.
const emptyBelow = 0.25

// Regard is the dispatcher's view of this readout.
type Regard struct {
	// Hurried means that the other readouts can wait for it no longer.
	Hurried bool
	// Outvoted means that this readout's blocks begin at other IDs than most readouts' do.
	Outvoted bool
	// Reached means that a dispatcher has lately called.
	Reached bool
}

// RegardOf converts the view that came with a dispatcher's last call, given whether that call was recent.
func RegardOf(last wire.Regard, recent bool) Regard {
	return Regard{Hurried: last.Hurried && recent, Outvoted: last.Outvoted, Reached: recent}
}

// Heed takes the dispatcher's view of this readout. It must be called several times in each quarter of the buffer time.
func (feed *Feed) Heed(regard Regard) {
	for _, f := range feed.Fills() {
		f.heed(feed.config.Readout.Now(), regard)
	}
}

// standing is what a fill knows of the dispatcher's view. Its times are by the wall clock, so that a pause of the
// process shows as a gap.
type standing struct {
	Regard
	// The site has been able to take the readout's events from offeredSince to offeredUntil, with no break that could fill a ring.
	offeredSince, offeredUntil time.Time
}

// offered reports whether the site has been able to take a lane's events for half of the buffer's time, or ever since its
// ring was nearly empty. A break of up to a quarter of the buffer's time does not count, since every change of dispatcher
// makes one.
func (s *standing) offered(l *lane, now time.Time, depth time.Duration) bool {
	return (now.Sub(s.offeredSince) >= depth/2 || !l.emptyAt.Before(s.offeredSince)) && now.Sub(s.offeredUntil) <= depth/4
}

func (f *Fill) heed(now time.Time, regard Regard) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s, depth := &f.standing, f.Buffer.Depth()
	if now.Sub(s.offeredUntil) > depth/4 {
		s.offeredSince = now
	}
	if regard.Reached && !regard.Hurried {
		s.offeredUntil = now
	}
	for _, l := range f.merger.lanes {
		hasRing := l.feeder != nil && l.feeder.ring != nil
		if hasRing && s.offeredUntil.Equal(now) && l.feeder.ring.Fill() < emptyBelow {
			l.emptyAt = now
		}
		crowded := hasRing && l.feeder.ring.crowded()
		l.noisy = l.noisy || l.masked && crowded
		if l.awaitsUnmask && l.ahead() {
			l.heldUpUntil = now.Add(depth / 2)
		}
		if crowded && s.offered(l, now, depth) && !now.Before(l.heldUpUntil) {
			l.overrunUntil = now.Add(depth / 4)
		}
	}
	if s.Regard = regard; regard.Hurried && !f.closed {
		f.advance(false)
	}
}

// giveUp makes dead time of a step's events that are too large, or that found no room in even one ring. The exception
// is a ring that overflowed while the readout was away. That costs only the ring's own boards, and the events are built
// without them.
func (f *Fill) giveUp(s step) {
	for _, k := range s.skips {
		if now := f.readout().Now(); now.Before(k.lane.overrunUntil) && f.standing.offered(k.lane, now, f.Buffer.Depth()) {
			s.dropped.Add(k.Range)
		}
	}
	for _, b := range s.batches {
		for id := b.First; id < b.End && b.Bytes() > event.MaxEventBytes; id++ {
			if bytes := b.BytesBefore(id+1) - b.BytesBefore(id); bytes > event.MaxEventBytes {
				s.dropped.Add(ids.One(id))
				f.tooLarge(id, bytes)
			}
		}
	}
	if len(s.dropped) > 0 && !f.standing.Outvoted {
		f.Buffer.Drop(s.dropped)
	}
}

// tooLarge tells the feeders of an event that their parts together make too large.
func (f *Fill) tooLarge(id uint64, bytes int) {
	for _, l := range f.merger.lanes {
		if l.feeder != nil {
			l.feeder.tooLarge(id, bytes)
		}
	}
}
