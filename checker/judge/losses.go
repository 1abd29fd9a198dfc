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
	for _, n := range j.readouts {
		var previous time.Time
		for _, s := range j.Sessions {
			if s.Readout != n.Name() {
				continue
			}
			taken := max(s.Welcome.TakenID, j.Beam.FirstID)
			j.losses = append(j.losses, loss{readout: n.Name(), first: taken, safe: taken, end: s.ResumeID})
			if down, restarted := j.wentDown(n, previous, s.Welcome.At); restarted {
				j.losses = append(j.losses, loss{readout: n.Name(), safe: j.releasedBy(down), end: taken})
			}
			previous = s.Welcome.At
		}
		// It may go down after its feeder's last session, and never welcome it again.
		if down, restarted := j.wentDown(n, previous, j.Polls[len(j.Polls)-1].Until); restarted {
			j.losses = append(j.losses, loss{readout: n.Name(), safe: j.releasedBy(down), end: math.MaxUint64})
		}
	}
	// A readout takes nothing after its own end, and another's may be later.
	ended := map[string]bool{}
	for _, s := range j.Statuses {
		if s.Ended == 1 && !ended[s.Readout] {
			ended[s.Readout] = true
			j.losses = append(j.losses, loss{readout: s.Readout, first: s.TakenID, safe: s.TakenID, end: math.MaxUint64})
		}
	}
	for _, f := range j.Faults {
		if f.Do == record.Absent {
			j.losses = append(j.losses, loss{readout: f.Nodes[0], safe: j.releasedBy(f.From), end: j.endOfAbsence(f)})
		}
	}
}

// wentDown reports whether a readout may have been killed between two times, and a time when it still ran.
func (j *judge) wentDown(n record.Node, after, before time.Time) (time.Time, bool) {
	if j.OutsideFaults {
		heard := after
		for _, s := range j.Statuses {
			if s.Readout == n.Name() && s.At.Before(before) {
				heard = s.At
			}
		}
		return heard, true
	}
	for _, f := range j.Faults {
		killed := (f.Do == record.Kill || f.Do == record.Absent) && slices.Contains(f.Nodes, n.Name())
		if killed && f.Until.After(after) && f.From.Before(before) {
			return f.From, true
		}
	}
	return time.Time{}, false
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

// endOfAbsence is the first event after `node present` that was built whole. No doc says how soon that comes.
func (j *judge) endOfAbsence(f record.Fault) uint64 {
	back := j.Beam.Next(max(0, f.Until.Sub(j.Start)))
	for _, d := range j.decisionsOn(back, math.MaxUint64) {
		if d.Reason != "incomplete" && d.Decision != "dead_time" {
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
