package plan

import (
	"slices"
	"time"
)

// orderedAbsent reports whether an operator has recorded the readout as absent.
func (k *Keeper) orderedAbsent(readout int) bool {
	if k.orders != nil {
		return slices.Contains(k.orders.Absent, readout)
	}
	return slices.ContainsFunc(k.record.Plan.Absent, func(a Absence) bool { return a.Readout == readout && a.ByOperator })
}

// outran reports whether this readout has been fed events past the dispatcher's
// end. Only a dispatcher that has their marks can give them out. A generator
// may pass the stop for a moment, so only its end counts.
func (k *Keeper) outran(holder int) bool {
	p, own, other := &k.record.Plan, k.peers[k.self].progress, k.peers[holder].progress
	return p.Active() && (p.Run.External || own.Ended) && own.Run == p.Run.Number && other.Run == own.Run && other.Ended && own.beyond(other)
}

// shouldLead reports whether the dispatcher's duty falls to this readout: it
// had it before a restart, or the one that has it is given up on or outrun.
// Successors try in order of index, each after a wait, since the earlier may be dead too.
func (k *Keeper) shouldLead(now time.Time) bool {
	holder := k.record.Promised.Readout()
	givenUp := k.orderedAbsent(holder) || k.stuck(now, holder) && k.peers[k.self].progress.SpillFill >= nearlyFull
	if k.orderedAbsent(k.self) || holder == k.self || !givenUp && !k.outran(holder) {
		k.waiting = now
		return holder == k.self && !k.orderedAbsent(k.self)
	}
	ahead := 0
	for i := range k.self {
		if i != holder && !k.orderedAbsent(i) {
			ahead++
		}
	}
	turn := time.Second
	if !givenUp { // the earlier ones are alive, but may not have got further
		turn /= 10
	}
	return now.Sub(k.waiting) >= time.Duration(ahead)*turn
}

func (k *Keeper) ask() {
	k.record.Promised = k.record.Promised.next(k.self, k.boot)
	k.role, k.settled = asking, -1
	k.recalling, k.recalled = false, false
	for i := range k.peers {
		k.peers[i].promised, k.peers[i].blank = i == k.self, i == k.self && !k.record.Informed
	}
}

// countPromises takes the lead once every readout has promised or can be done without.
func (k *Keeper) countPromises(now time.Time) {
	without := Plan{Absent: k.absences(now)}
	for i := range k.peers {
		if !k.peers[i].promised && !without.IsAbsent(i) {
			return
		}
	}
	if !k.recall(now) {
		return
	}
	k.role, k.record.Informed = leading, true
	k.record.Plan.Absent = without.Absent
	k.record.Plan.Stamp = Stamp{Term: k.record.Promised}
}
