package host

// A successor asks the builders what they have from earlier dispatchers, before it gives out anything itself
// (journal/the-handover.md). It takes over the work that it would have given out in the same way.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// After its first builder has come, a dispatcher waits rollCallWait for the rest, and rollCallEach more for each farm node.
// A builder that comes later still hands over, but its slices may by then have gone to others too.
const rollCallWait, rollCallEach = 50 * time.Millisecond, 25 * time.Microsecond

// rollCall is a session's wait for the builders' handovers.
type rollCall struct {
	began    time.Time
	answered int
	over     bool
}

// SetSiteVersion tells the node which messages it may use. One that takes the version for older than it is asks for no
// handover. Its builders then drop what they have, and it gives that out again.
func (n *Node) SetSiteVersion(v siteversion.Version) { n.keeps = v >= siteversion.Third }

// TakeOver takes a builder's handover.
func (n *Node) TakeOver(now time.Time, b *dispatch.Builder, h wire.Handover) {
	s := n.sessionOf(b)
	if s == nil || s.fill == nil {
		return
	}
	at := s.beamTime(now)
	for _, k := range h.Durable {
		if !s.canBetter(&k) {
			s.dispatcher.AdoptDurable(at, b, k)
		}
	}
	for _, k := range h.Open {
		if s.canBetter(&k) || s.asksInVain(&k) {
			s.orders = s.dispatcher.Disown(at, b, k, s.orders)
		} else {
			s.dispatcher.Adopt(at, b, k)
			s.keptUntil = max(s.keptUntil, k.Range.End)
		}
	}
	s.keptStamps = append(append(s.keptStamps, h.Durable...), h.Open...)
	s.roll.answered++
	s.assign(now)
}

// canBetter reports whether this dispatcher may get more of a slice's events than the attempt did. An attempt at IDs that
// the feeders are asked for again may date from before the fill's end, when the readouts lacked them.
func (s *session) canBetter(k *wire.Kept) bool {
	return k.Dead || s.lacksReadout(k) || s.fill.late != nil && s.fill.late.Unfed.Overlaps(k.Range)
}

// lacksReadout reports whether a slice is built without a readout that this dispatcher would ask. Its predecessor may have
// been cut off from that readout, and to release the slice would lose events that can still be made whole.
func (s *session) lacksReadout(k *wire.Kept) bool {
	n := s.lead.node
	return slices.ContainsFunc(k.Skip, func(i int) bool {
		return i >= len(s.unasked) || k.Range.First < s.unasked[i] && !model.AllMasked(n.Readouts[i], k.Setting.Masked) && !slices.Contains(n.orders.Absent, i)
	})
}

// asksInVain reports whether a slice waits for a readout that this dispatcher has stopped asking, and so has missed a recall.
func (s *session) asksInVain(k *wire.Kept) bool {
	for i, unasked := range s.unasked {
		if unasked < k.Range.End && !slices.Contains(k.Skip, i) {
			return true
		}
	}
	return false
}

// callsRoll reports whether the session still waits for handovers. It does not wait for the builder of a predecessor that is gone.
func (s *session) callsRoll(now time.Time) bool {
	r, n := &s.roll, s.lead.node
	if r.over || len(s.builders) == 0 {
		return false
	}
	if r.began.IsZero() {
		r.began = now
	}
	expected := len(n.Farm) - len(n.orders.Retired)
	if last, lives := n.turn.Rival(now); last.Farm && !lives && s.joined[site.Node{Role: site.Farm, Index: last.Index}.Name()] == 0 {
		expected--
	}
	r.over = !s.setup.Keeps || r.answered >= max(expected, len(s.builders)) || now.Sub(r.began) >= rollCallWait+time.Duration(len(n.Farm))*rollCallEach
	return !r.over
}
