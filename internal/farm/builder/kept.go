package builder

// An attempt belongs to its builder, and outlives the connection on which it was given (journal/the-handover.md). The next
// dispatcher is told of it, and decides whether it goes on.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// durableAttempt is a recent result, which a successor may have to release.
type durableAttempt struct {
	openAttempt
	ended time.Duration
}

// Disconnect ends the connection. Attempts go on, unless their dispatcher said that its successor could not take them.
// Tick must be called again after Timing.KeptFor.
func (s *Session) Disconnect(now time.Duration) {
	s.connected = false
	for i := range s.open {
		if o := &s.open[i]; !o.orphan {
			o.orphan, o.orphaned = true, now
		}
	}
	s.dropOrphans(now, func(*openAttempt) bool { return !s.keeps })
}

// Follow takes each setup as soon as it comes. The first that names a fill is answered with a handover.
func (s *Session) Follow(now time.Duration, setup *wire.Setup) {
	switch s.fill, s.keeps = setup.FillID(), setup.Keeps; {
	case !s.keeps:
		s.dropOrphans(now, func(*openAttempt) bool { return true })
	case setup.Fill != 0 && !s.handedOver:
		s.dropOrphans(now, func(o *openAttempt) bool { return o.fill != s.fill })
		s.handOver(now)
	}
}

func (s *Session) handOver(now time.Duration) {
	var h wire.Handover
	for i := range s.open {
		if o := &s.open[i]; o.orphan {
			o.orphan, o.given.Attempt = false, wire.FirstKept+uint64(i)
			h.Open = append(h.Open, o.kept(now, now))
		}
	}
	s.forgetDurable(now - s.timing.Buffer)
	for i := range s.durable {
		if d := &s.durable[i]; d.fill == s.fill {
			h.Durable = append(h.Durable, d.kept(now, d.ended))
		}
	}
	s.handedOver = true
	s.link.HandOver(h)
}

func (o *openAttempt) kept(now, ended time.Duration) wire.Kept {
	k := wire.Kept{Assign: o.given, Took: ended - o.opened}
	k.Age += now - o.opened
	return k
}

// forgetDurable forgets the results from before a time.
func (s *Session) forgetDurable(before time.Duration) {
	s.durable = slices.DeleteFunc(s.durable, func(d durableAttempt) bool { return d.ended < before })
}

// dropOrphans abandons some of the attempts that no dispatcher knows of.
func (s *Session) dropOrphans(now time.Duration, unwanted func(*openAttempt) bool) {
	s.charge(now)
	var dropped []*Attempt
	s.open = slices.DeleteFunc(s.open, func(o openAttempt) bool {
		drop := o.orphan && unwanted(&o)
		if drop {
			dropped = append(dropped, o.Attempt)
		}
		return drop
	})
	for _, a := range dropped {
		a.Abandon()
	}
}
