package host

import (
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/model"
)

// Health is what a dispatcher reports for control's alarms. It is zero on a node that does not lead.
type Health struct {
	Dispatching bool
	// Events wait for the Awaited readouts, and are built without the Skipped.
	Awaited, Skipped, OutOfStep []int
	// Halted is the readouts whose machines answer while their processes do not, and that had spilled nothing when last heard.
	Halted []int
	// Slow names the readouts that keep the dispatcher waiting, or else its own node.
	Slow []string
	// Rate is the beam's rate, in events a second.
	Rate float64
	// PrescalesAt is the fill of the buffer above which prescales rise, or 0 if that is not known.
	PrescalesAt float64
	// Rung is where the dispatcher stands on the overload ladder, and FetchedLast names the slow readouts of that rung.
	Rung        dispatch.Rung
	FetchedLast []string
	// SlowBuilders names the farm nodes that it finds slow.
	SlowBuilders []string
}

// Health tells how the readouts are doing.
func (n *Node) Health(now time.Time) Health {
	l, h := n.lead, Health{Dispatching: n.lead != nil && n.turn.Leading(now)}
	if !h.Dispatching {
		return h
	}
	t, d := l.session.fill, l.session.dispatcher
	if h.Rung, h.FetchedLast, h.SlowBuilders = d.Ladder(), d.FetchedLast(), d.Slow(); t == nil {
		return h
	}
	h.PrescalesAt = d.PrescalesAt()
	h.Rate, h.Slow = t.rate.perS, l.slow(now)
	for i := range l.peers {
		if l.peers[i].halted && t.readouts[i].Load.SpillFill == 0 {
			h.Halted = append(h.Halted, i)
		}
		switch f := &t.readouts[i]; {
		case l.skipped(i) || f.Ended && l.behind(t, i) && t.late == nil && !t.reachedStop(f):
			if !l.masked(t, i) {
				h.Skipped = append(h.Skipped, i)
			}
		case l.stuck(now, t, i):
			h.Awaited = append(h.Awaited, i)
		case f.Outvoted:
			h.OutOfStep = append(h.OutOfStep, i)
		}
	}
	return h
}

// Loads is how near each resource is to its limit. It is nil unless this node dispatches a fill.
func (n *Node) Loads() []model.Load {
	if n.lead == nil || n.lead.session.fill == nil {
		return nil
	}
	return n.lead.session.dispatcher.Loads()
}
