package host

import (
	"slices"

	"valmont.example/kestrel/internal/proto/wire"
)

// missedChanges says, by a change's number, how far other dispatchers went without it. Positions are blocks for menus, and IDs for masks.
type missedChanges map[int]missedChange

type missedChange struct {
	// until is the end of what is known to lack the change: slices that builders have kept, or packets that a feed has dropped.
	until uint64
	// bound is the end of what may lack it, by the readouts' guesses and this dispatcher's own.
	bound uint64
	// heard is the furthest that the readouts have repeated of any dispatcher, and said is what this one tells them.
	heard, said placing
	// begins is the position from which this dispatcher stamps the change, if placed is set. The orders say due.
	begins, due uint64
	placed      bool
	late        bool        // a successor that this dispatcher told nothing might begin it elsewhere
	order       changeOrder // that was placed
	kept        bool        // a slice that a builder has kept shows that it has begun by then
	unheard     bool        // no slice has been given the change, since the readouts have yet to hear where it begins
}

// placing is what a dispatcher says of a late change: all before a position lacks it, and it has begun there or is still held back.
// The zero value says nothing.
type placing struct {
	at    uint64
	begun bool
}

// notBefore is the end of what others have given out without the change, or may have. A dispatcher's word that the change
// has begun beats every guess. One from before the ordered place was about another change that had this number.
func (c missedChange) notBefore() uint64 {
	if c.heard.begun && c.heard.at >= c.order.from {
		return max(c.until, c.heard.at)
	}
	return max(c.until, c.heard.at, c.bound)
}

// changeOrder is a change as it was first ordered. A change of mask has no menu.
type changeOrder struct {
	menu string
	from uint64
}

// is tells a change from another that has taken its number.
func (o changeOrder) is(other changeOrder) bool {
	return o.menu == other.menu && (o.menu != "" || o.from == other.from)
}

// place returns where a change is to begin: where it is due, at earliest, or past all that others may have given out without it.
// The stamps before the position fixed no longer change.
func (all missedChanges) place(change int, order changeOrder, due, earliest, fixed uint64) uint64 {
	c := all[change]
	if !c.placed || !c.order.is(order) {
		c = missedChange{until: c.until, bound: c.bound, heard: c.heard, order: order}
	}
	earliest = max(earliest, due, c.notBefore())
	if c.placed && (c.begins < fixed || c.kept) { // to move it now would lift it from the events in between
		earliest = min(earliest, c.begins)
	}
	if !c.placed || c.begins >= fixed {
		c.begins = max(earliest, fixed)
	}
	c.due, c.placed, c.late = due, true, c.late || max(c.begins, c.bound) > due || c.heard != placing{}
	all[change] = c
	return earliest
}

// fix is called when the stamps are fixed up to a position. It returns the first position from which slices must wait until
// the readouts have heard what this dispatcher now says, or never. told is how far they may have told without a change.
func (all missedChanges) fix(from, to uint64, told func(change int) uint64) (wait uint64) {
	wait = never
	for change, c := range all {
		if !c.placed || min(c.due, c.begins) >= to || c.begins < from && (c.said.begun || !c.late) {
			continue
		}
		if c.late = c.late || told(change) > c.begins; c.late {
			says := placing{min(c.begins, to), c.begins < to}
			if c.said == (placing{}) || c.said.begun != says.begun || says.begun && c.said != says {
				wait, c.unheard = min(wait, c.due, c.begins), c.begins >= from
			}
			c.said = says
			all[change] = c
		}
	}
	return wait
}

// noteHeard is called when slices no longer wait for an announcement.
func (all missedChanges) noteHeard() {
	for change, c := range all {
		c.unheard = false
		all[change] = c
	}
}

// open returns the position from which the stamps may still change, if they were fixed up to another. A change that no slice has
// been given yields to another dispatcher's word that it begins later.
func (all missedChanges) open(fixed uint64) uint64 {
	for _, c := range all {
		if c.unheard && !c.kept && c.heard.at > c.begins {
			fixed = min(fixed, c.begins)
		}
	}
	return fixed
}

// said lists the late changes that this dispatcher has begun, or else those that it holds back.
func (all missedChanges) said(menus, begun bool) (list []wire.Missed) {
	for change, c := range all {
		if c.said != (placing{}) && c.said.begun == begun {
			list = append(list, wire.Missed{Menu: menus, Change: change, Until: c.said.at})
		}
	}
	slices.SortFunc(list, func(a, b wire.Missed) int { return a.Change - b.Change })
	return list
}

// forgetAfter forgets where the changes after the last one begin, since control has taken them back.
func (all missedChanges) forgetAfter(last int) {
	for change, c := range all {
		if change > last {
			all[change] = missedChange{until: c.until, bound: c.bound, heard: c.heard}
		}
	}
}
