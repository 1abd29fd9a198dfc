package host

import "valmont.example/kestrel/internal/proto/wire"

// missedChanges says, by a change's number, how far other dispatchers went without it. Positions are blocks for menus, and IDs for masks.
type missedChanges map[int]missedChange

type missedChange struct {
	// until is the end of what other dispatchers may have given out without the change.
	until uint64
	// begins is the position from which this dispatcher stamps the change, if placed is set.
	begins uint64
	placed bool
	late   bool        // begins is later than the orders have said, or sooner than the readouts would say
	order  changeOrder // that was placed
	kept   bool        // a slice that a builder has kept shows that it has begun by then
}

// changeOrder is what stays the same in a change when control records it as late. It tells a change from another that has
// taken its number.
type changeOrder struct {
	menu   string
	fromID uint64
}

// place returns where a change is to begin: at earliest, or past all that others may have given out without it.
// The stamps before the position fixed no longer change.
func (all missedChanges) place(change int, order changeOrder, earliest, fixed uint64) uint64 {
	c := all[change]
	if c.placed && c.order == order && (c.begins < fixed || c.kept) { // to move it now would lift it from the events in between
		return min(max(earliest, c.until), c.begins)
	}
	late := c.late || max(c.until, fixed) > earliest
	earliest = max(earliest, c.until)
	all[change] = missedChange{until: c.until, begins: max(earliest, fixed), placed: true, late: late, order: order}
	return earliest
}

// fix is called when the stamps of some more positions are fixed. It returns where the first change among them begins that
// came late, or never. A change also counts as late if the readouts would tell a successor so.
func (all missedChanges) fix(from, to uint64, told toldByKnown) (firstLate uint64) {
	firstLate = never
	if from >= to {
		return firstLate
	}
	for change, c := range all {
		if c.placed && from <= c.begins && c.begins < to && (c.late || told.without(change) > c.begins) {
			c.late, firstLate = true, min(firstLate, c.begins)
			all[change] = c
		}
	}
	return firstLate
}

// begun lists where the changes began that came late, and that this dispatcher has stamped before a position.
func (all missedChanges) begun(menus bool, fixed uint64) (list []wire.Missed) {
	for change, c := range all {
		if c.placed && c.late && c.begins < fixed {
			list = append(list, wire.Missed{Menu: menus, Change: change, Until: c.begins})
		}
	}
	return list
}

// postponed lists the changes that this dispatcher holds back for the drops that it assumes, and has not stamped before a
// position. The readouts know of any other reason to hold one back, and tell a successor themselves.
func (all missedChanges) postponed(assumed map[int]uint64, fixed uint64) (list []wire.Missed) {
	for change, c := range all {
		if c.placed && c.late && c.begins >= fixed && assumed[change] == c.begins {
			list = append(list, wire.Missed{Change: change, Until: wire.NotBegun})
		}
	}
	return list
}

// forgetAfter forgets where the changes after the last one begin, since control has taken them back.
func (all missedChanges) forgetAfter(last int) {
	for change, c := range all {
		if change > last {
			all[change] = missedChange{until: c.until}
		}
	}
}
