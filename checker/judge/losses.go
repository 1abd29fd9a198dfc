package judge

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// A loss is a range of IDs [first, end) whose fragments one readout may be unable to supply. IDs below safe had been
// released by then, so they must not suffer from it.
type loss struct {
	readout          string
	first, safe, end uint64
	kind             lossKind
}

type lossKind int

const (
	// The events may be incomplete or dead time, or a mask may cover them.
	gone lossKind = iota
	// The readout is away but is waited for, so only a mask may take its boards out of the events.
	awaited
	// The site's overload filled the readout's ring, so the events are dead time.
	overflowed
)

// findLosses works out from the record alone where the docs allow a loss.
func (j *judge) findLosses() {
	for _, g := range j.Gaps {
		l := loss{readout: g.Readout, first: g.First, safe: j.releasedBy(g.At), end: g.End}
		if g.Overflow {
			l.safe = 0 // the others may have gone on without it already
			j.Tested["ring_overflows"] += int(g.End - g.First)
			if !j.faultBetween(g.At.Add(-catchUp), g.At, func(f record.Fault) bool { return slices.Contains(f.Nodes, g.Readout) }) {
				l.kind = overflowed
			}
		}
		j.losses = append(j.losses, l)
	}
	// A readout takes nothing after its own end, so it lacks the events of any readout that ends later.
	ended := map[string]bool{}
	for _, s := range j.Statuses {
		if s.HasEnded() && !ended[s.Readout] && j.mayEndApart(s.At) {
			j.losses = append(j.losses, loss{readout: s.Readout, first: s.TakenID, safe: s.TakenID, end: math.MaxUint64})
		} else if s.HasEnded() && !ended[s.Readout] && j.faultBetween(s.At.Add(-catchUp), s.At.Add(catchUp), hitsAny) {
			// The stop may have reached another readout late. That may cost the fill's tail, but never the stopped run.
			first := max(s.TakenID, j.firstOfTail())
			j.losses = append(j.losses, loss{readout: s.Readout, first: first, safe: first, end: math.MaxUint64})
		}
		ended[s.Readout] = ended[s.Readout] || s.HasEnded()
	}
	for _, f := range j.Faults {
		for _, n := range j.readouts {
			if !slices.Contains(f.Nodes, n.Name()) {
				continue
			}
			// A readout is given up only on the operator's command, or when a short spill cannot wait for it.
			l := loss{readout: n.Name(), safe: j.releasedBy(f.From), end: j.endOfAbsence(f), kind: awaited}
			if f.Do == record.Absent || f.Do == record.StrandAbsent || j.Overload {
				l.kind = gone
			}
			j.losses = append(j.losses, l)
		}
	}
}

// firstOfTail is the first ID of the fill's late runs, or the highest ID if there are none.
func (j *judge) firstOfTail() uint64 {
	for _, r := range j.Runs() {
		if blocks := j.blocksOf(r.Run); r.Late && len(blocks) > 0 {
			return blocks[0].First
		}
	}
	return math.MaxUint64
}

// mayEndApart reports whether the site may have ended a fill without some readout, at about the given time.
func (j *judge) mayEndApart(ended time.Time) bool {
	return j.faultBetween(ended.Add(-catchUp), ended.Add(catchUp), func(f record.Fault) bool {
		return goesOnWithout(f) || f.Do == record.PowerCut || j.Overload && hits("readout")(f)
	})
}

// releasedBy is the highest released_below that any readout had told by a time.
func (j *judge) releasedBy(t time.Time) (below uint64) {
	for _, s := range j.Statuses {
		if !s.At.After(t) {
			below = max(below, s.ReleasedBelow)
		}
	}
	return below
}

// endOfAbsence is the end of the first block after a readout's return in which an event was built whole. No doc says
// how soon that comes, but a site that has had time to recover has no excuse.
func (j *judge) endOfAbsence(f record.Fault) uint64 {
	latest := j.idAt(j.afterCalm(f.Until, recovery))
	for _, d := range j.decisionsOn(j.idAt(f.Until), latest) {
		if d.Reason != "incomplete" && d.Decision != "dead_time" && !d.Partly && len(d.Masked) == 0 {
			return j.Beam.First(d.Block + 1)
		}
	}
	return latest
}

// An excuse is what may have happened to one readout's part of an event.
type excuse struct {
	lost       bool // the event may be incomplete
	unsupplied bool // a mask may reach back to it
	released   bool // the readout went down, but only after the event's release
}

func (j *judge) excuse(n record.Node, id uint64) (e excuse) {
	name := n.Name()
	for _, l := range j.losses {
		if id < l.first || id >= l.end || l.readout != name {
			continue
		} else if id < l.safe {
			e.released = true
			continue
		}
		e.unsupplied, e.lost = true, e.lost || l.kind == gone
	}
	return e
}

// checkProportion bounds the dead time of a check whose only fault left the farm a third short. The bound is twice
// that shortfall, since the nodes share their processors with each other and with the checker.
func (j *judge) checkProportion() {
	faults := slices.DeleteFunc(slices.Clone(j.Faults), func(f record.Fault) bool { return !hitsAny(f) })
	if !j.Overload || j.OutsideFaults || len(faults) != 1 {
		return
	}
	offered := j.idAt(faults[0].Until) - j.idAt(faults[0].From)
	if j.Tested["offered_to_short_farm"] = int(offered); 3*j.Listed.Totals.DeadTime > 2*offered {
		j.broke(Proportion, "%d events are dead time, and %d came while the farm was a third short", j.Listed.Totals.DeadTime, offered)
	}
}
