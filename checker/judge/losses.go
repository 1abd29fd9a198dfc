package judge

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// A loss is a range of IDs [first, end) whose fragments one readout may have lost. IDs below safe had been
// released by then, so they must not suffer from it.
type loss struct {
	readout          string
	first, safe, end uint64
}

// findLosses works out from the record alone where docs/formats/board-protocol.md allows a loss.
func (j *judge) findLosses() {
	for _, g := range j.Gaps {
		j.losses = append(j.losses, loss{readout: g.Readout, first: g.First, safe: j.releasedBy(g.At), end: g.End})
		if g.Overflow {
			j.losses[len(j.losses)-1].safe = 0 // the others may have gone on without it already
			j.Tested["ring_overflows"] += int(g.End - g.First)
		}
	}
	// A readout takes nothing after its own end, and another's may be later.
	ended := map[string]bool{}
	for _, s := range j.Statuses {
		if s.Ended > 0 && !ended[s.Readout] {
			ended[s.Readout] = true
			j.losses = append(j.losses, loss{readout: s.Readout, first: s.TakenID, safe: s.TakenID, end: math.MaxUint64})
		}
	}
	for _, f := range j.Faults {
		if goesOnWithout(f) {
			j.losses = append(j.losses, loss{readout: f.Nodes[0], safe: j.releasedBy(f.From), end: j.endOfAbsence(f)})
		}
		// With a short spill the others cannot wait for a readout, and may overflow while nobody names dead time.
		for _, n := range j.readouts {
			if j.Overload && slices.Contains(f.Nodes, n.Name()) {
				for _, other := range j.readouts {
					j.losses = append(j.losses, j.overloadLoss(f, other, other == n))
				}
			}
		}
	}
}

func (j *judge) overloadLoss(f record.Fault, n record.Node, wasHit bool) loss {
	l := loss{readout: n.Name(), safe: j.releasedBy(f.From), end: j.endOfAbsence(f)}
	if !wasHit {
		l.first = j.Beam.Next(max(0, f.From.Sub(j.Start)))
	}
	return l
}

func goesOnWithout(f record.Fault) bool { return f.Do == record.Absent || f.Do == record.MaskDead }

// releasedBy is the highest released_below that any readout had told by a time.
func (j *judge) releasedBy(t time.Time) (below uint64) {
	for _, s := range j.Statuses {
		if !s.At.After(t) {
			below = max(below, s.ReleasedBelow)
		}
	}
	return below
}

// endOfAbsence is the first event after `node present` that was built whole. No doc says how soon that comes.
func (j *judge) endOfAbsence(f record.Fault) uint64 {
	back := j.Beam.Next(max(0, f.Until.Sub(j.Start)))
	for _, d := range j.decisionsOn(back, math.MaxUint64) {
		if d.Reason != "incomplete" && d.Decision != "dead_time" && !d.Partly && len(d.Masked) == 0 {
			return j.Beam.First(d.Block + 1)
		}
	}
	return math.MaxUint64
}

// An excuse is what may have happened to one readout's part of an event.
type excuse struct {
	lost     bool
	released bool // the readout went down, but only after the event's release
}

func (j *judge) excuse(n record.Node, id uint64) (e excuse) {
	name := n.Name()
	for _, l := range j.losses {
		if id >= l.first && id < l.end && l.readout == name {
			e.released = e.released || id < l.safe
			e.lost = e.lost || id >= l.safe
		}
	}
	return e
}
