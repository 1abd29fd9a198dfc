package judge

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

// This file has the time limits. Each holds only while the faults at work are ones that the site should survive.
const (
	// markWithin is how soon a readout takes a mark, and freedWithin is how soon an event's memory is freed.
	markWithin  = 3 * time.Second
	freedWithin = 4 * time.Second
	// takeoverWithin is the second that a takeover may last, and the time to build a slice and tell its feeder.
	takeoverWithin = 1500 * time.Millisecond
	// maskWithin is how soon after its confirmation a mask begins.
	maskWithin = 4 * time.Second
	// namedWithin is how soon the status names a silent node.
	namedWithin = 8 * time.Second
	// closesWithin is how long a block may stay open.
	closesWithin = 12 * time.Second
)

// checkProgress wants the site to go on working through the faults that it should survive, and to say which nodes are down.
func (j *judge) checkProgress() {
	j.checkAvailability()
	j.checkNodeAlarms()
	j.checkMasksBegin()
	if !j.Overload && !j.SmallBuffer {
		j.checkMarksAreTaken()
		j.checkMemoryIsFreed()
		j.checkTakeovers()
		j.checkBlocksClose()
	}
}

// checkAvailability wants reads and commands to succeed while a majority of control and two racks are untouched.
func (j *judge) checkAvailability() {
	available := func(from, until time.Time, roles ...string) bool {
		recovering := j.faultBetween(from.Add(-catchUp), until, func(f record.Fault) bool { return f.Do == record.Recover })
		return !recovering && j.survives(from, until, append(roles, "control", "store")...)
	}
	for _, p := range j.Polls {
		if p.Phase != record.During || p.Interrupted || !available(p.From, p.Until) {
			continue
		}
		j.Tested["reads_due"]++
		tooSoon := strings.Contains(p.Stderr, "has no") || strings.Contains(p.Stderr, "has closed yet")
		if p.Failed && p.Command == "audit" && j.auditTellsOfFaults(p) {
			j.Tested["audits_of_faults"]++
		} else if p.Failed && (!tooSoon || j.closedBefore(p)[p.LastBlock]) {
			j.broke(Readable, "%s fails under faults that the site should survive: %s", j.name(p), p.Stderr)
		}
	}
	for _, o := range j.Orders {
		// The other commands may be refused because of the run's state.
		if !slices.Contains([]string{"menu switch", "board mask", "board unmask", "stage2 hold", "stage2 resume"}, o.Verb) {
			continue
		}
		for _, a := range o.Attempts {
			answered := o.Token != "" && !lastAttempt(o).Failed // an API call tries the control nodes in turn
			if a.Failed && !answered && available(a.From, a.Until, "readout", "farm") {
				j.broke(GoesOn, "%s %v fails at %v, under faults that the site should survive: %s", o.Verb, o.Args, a.From.Sub(j.Start), a.Stderr)
			}
		}
	}
}

// checkNodeAlarms wants the status to name each node that has long been down, and to show no trouble long after the last fault.
func (j *judge) checkNodeAlarms() {
	for _, b := range j.Banners {
		at := b.From.Sub(j.Start)
		if b.Leader == "" || j.faultBetween(b.From.Add(-settling), b.Until, hits("control")) {
			continue
		}
		for _, n := range b.Nodes {
			if n.Standing != "present" || !j.downThroughout(n.Name, b.From.Add(-namedWithin), b.Until) {
				continue
			}
			j.Tested["silent_nodes"]++
			if n.Alive || !b.Raises(n.Role+"_silent") {
				j.broke(Alarms, "%s has been down for %v, and the status at %v has %+v and the alarms %+v", n.Name, namedWithin, at, n, b.Alarms)
			}
		}
		disturbs := func(f record.Fault) bool { return hitsAny(f) || f.Do == record.Recover || f.Do == record.Scrub }
		calm := at > record.HealsWithin && !j.faultBetween(b.From.Add(-record.HealsWithin), b.Until, disturbs)
		if calm && len(b.Troubles()) > 0 {
			j.broke(Alarms, "the status at %v shows %v, after %v without a fault", at, b.Troubles(), record.HealsWithin)
		}
	}
}

// checkMasksBegin wants a mask to be ordered for an ID just ahead of the beam. Between two events that are far apart
// there is no other ID to choose, so it is the event before the mask that must not be late.
func (j *judge) checkMasksBegin() {
	for _, told := range j.Masks {
		i := slices.IndexFunc(j.Orders, func(o record.Order) bool { return o.Attempts[0].From.Equal(told.Given) })
		if i < 0 || !j.hasRun(told.Run) || told.FromID <= j.Beam.FirstID {
			continue
		}
		confirmed := lastAttempt(j.Orders[i]).Until
		if ahead := j.timeOf(told.FromID - 1).Sub(confirmed); ahead > maskWithin && !j.faultBetween(told.Given.Add(-settling), confirmed, hitsAny) {
			j.broke(Masks, "%+v begins %v after it was confirmed", told, ahead)
		}
	}
}

// checkMarksAreTaken wants a readout to keep up with its feeder, whatever happens to other nodes.
func (j *judge) checkMarksAreTaken() {
	for _, s := range j.Statuses {
		taken := j.Start.Add(nanoseconds(s.TakenNs))
		atEnd := s.HasEnded() || j.End > 0 && nanoseconds(s.TakenNs) >= j.End
		own := func(f record.Fault) bool { return slices.Contains(f.Nodes, s.Readout) }
		if !atEnd && s.At.Sub(taken) > markWithin && !j.faultBetween(taken.Add(-catchUp), s.At, own) {
			j.broke(NotRefused, "at %v, %s had taken marks only up to %v", s.At.Sub(j.Start), s.Readout, taken.Sub(j.Start))
		}
	}
}

// checkMemoryIsFreed times the first and the last event of each block. The beam does not need control once the run has begun.
func (j *judge) checkMemoryIsFreed() {
	for _, b := range j.blocks {
		if b.Events == 0 {
			continue
		}
		for _, id := range []uint64{b.First, b.End() - 1} {
			born := j.timeOf(id)
			due := born.Add(freedWithin)
			if !due.Before(j.stoppedAt()) || !j.survives(born, due, "readout", "farm", "store") {
				continue
			}
			j.Tested["residences_timed"]++
			if j.releasedBy(due) <= id {
				j.broke(GoesOn, "event %d of %v was not freed within %v", id, born.Sub(j.Start), freedWithin)
			}
		}
	}
}

// checkTakeovers times the first event after the dispatcher was killed or paused, if no other fault can have delayed it.
func (j *judge) checkTakeovers() {
	for _, f := range j.Faults {
		if !f.Dispatcher || cuts(f) || !hits("farm")(f) {
			continue
		}
		id := j.idAt(f.From)
		due := j.timeOf(id).Add(takeoverWithin)
		other := func(g record.Fault) bool { return !g.From.Equal(f.From) && hits("readout", "farm", "store")(g) }
		if !due.Before(j.stoppedAt()) || j.faultBetween(f.From.Add(-settling), due, other) {
			continue
		}
		j.Tested["takeovers_timed"]++
		if j.releasedBy(due) <= id {
			j.broke(GoesOn, "the dispatcher was lost at %v, and event %d was not freed within %v", f.From.Sub(j.Start), id, takeoverWithin)
		}
	}
}

// checkBlocksClose wants no block to stay open for long. After a hold, an old block is excused only while the age of
// the oldest open block falls.
func (j *judge) checkBlocksClose() {
	everHeld := false
	for i, b := range j.Banners {
		everHeld = everHeld || b.Backlog.Held
		since := b.From.Add(-closesWithin)
		excuses := func(earlier record.Banner) bool {
			draining := everHeld && earlier.Backlog.OldestOpenS > b.Backlog.OldestOpenS
			return earlier.From.After(since) && (earlier.Backlog.Held || draining)
		}
		if b.Backlog.OldestOpenS <= closesWithin.Seconds() || slices.ContainsFunc(j.Banners[:i+1], excuses) {
			continue
		}
		if j.survives(since, b.Until, "readout", "farm", "store", "control") {
			j.broke(GoesOn, "at %v a block had been open for %.0f s", b.From.Sub(j.Start), b.Backlog.OldestOpenS)
		}
	}
}
