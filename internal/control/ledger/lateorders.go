package ledger

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// This file keeps a fill's schedule and the orders true to each other. A change that is not yet safe
// on the stores stays out of the orders, and one that reached the dispatcher late is postponed to where it began.

// unconfirmedChange is a change of a fill's schedule whose commit may not be safe yet.
type unconfirmedChange struct {
	Seq    uint64         `json:"seq"`
	Term   uint64         `json:"term"`
	Fill   ids.Fill       `json:"fill"`
	Before model.Schedule `json:"before"`
}

// beginScheduling remembers a fill's schedule before a change that has just been announced.
func (sd *schedules) beginScheduling(f *fill) {
	pending := slices.DeleteFunc(slices.Clone(sd.head.Unconfirmed), func(c unconfirmedChange) bool { return !sd.orders.commits.Unannounced(c.Seq) })
	sd.head.Unconfirmed = append(pending, unconfirmedChange{sd.orders.commits.Next(), sd.head.Term, f.Number, f.schedule()})
	sd.saveHead()
}

// firstUnconfirmed is the oldest change of a schedule that is not safe. Its Seq is 0 if there is none.
func (od *orders) firstUnconfirmed() unconfirmedChange {
	for _, c := range od.head.Unconfirmed {
		if od.commits.Unannounced(c.Seq) {
			return c
		}
	}
	return unconfirmedChange{}
}

// withholdsFrom is the first commit whose change of a schedule must stay out of the orders, or 0. While the mirrors
// advance, the orders simply wait for it. Once they have stalled, the orders go out without it, so that it holds back nothing.
// An earlier leader's change is left out only for a stop: if this ledger was restored or recovered, the nodes may be obeying that change.
func (od *orders) withholdsFrom() uint64 {
	c := od.firstUnconfirmed()
	if c.Seq != 0 && od.commits.Stalled(od.now) && (c.Term == od.head.Term || od.fills.get(c.Fill).Stop) {
		return c.Seq
	}
	return 0
}

// scheduleToOrder is a fill's schedule without the changes that are withheld.
func (od *orders) scheduleToOrder(f *fill) model.Schedule {
	for _, c := range od.head.Unconfirmed {
		if od.withheld != 0 && c.Seq >= od.withheld && c.Fill == f.Number {
			return c.Before
		}
	}
	return f.schedule()
}

// reviewWithheld revises the orders when a change must be taken out of them, or may be put back.
func (od *orders) reviewWithheld() {
	if od.withheld != od.withholdsFrom() {
		od.revise()
	}
}

// noteLate postpones, in the orders, the changes that the dispatcher got late. A successor then does not apply them to
// events that lie among those which were built without them. Users never see this, since only decisions are the record.
func (sd *schedules) noteLate(f *fill, report nodeapi.BlockReport) {
	late := report.Late
	if f.Ended || len(late.Menus)+len(late.Masks) == 0 {
		return
	}
	// A later dispatcher knows only where it began a change itself, and an earlier one may have begun it in a closed block.
	if f.firstOpen > 0 {
		late.Masks, late.Menus = dueFrom(late.Masks, f.closedBelow()), dueFrom(late.Menus, f.marked(f.firstOpen-1)+1)
	}
	menus, masks := slices.Clone(f.Schedule.Menus), slices.Clone(f.Schedule.Masks)
	for i := 1; i < len(menus); i++ {
		if began := max(beganAt(late.Menus, math.MaxInt, menus[i].FromBlock), menus[i-1].FromBlock); began > menus[i].FromBlock {
			menus[i].DueBlock, menus[i].FromBlock = menus[i].Due(), began
		}
	}
	var earliest uint64
	for i, change := range masks {
		if earliest = max(earliest, beganAt(late.Masks, i, change.Begins())); earliest > change.Begins() {
			masks[i].NotBefore = earliest
		}
	}
	if !slices.Equal(menus, f.Schedule.Menus) || !slices.Equal(masks, f.Schedule.Masks) {
		f.Schedule = model.Schedule{Menus: menus, Masks: masks}
		sd.fills.save(f)
		sd.orders.revise()
	}
}

// dueFrom leaves out the delays of changes that were due before a position.
func dueFrom(delays []model.Delay, from uint64) []model.Delay {
	return slices.DeleteFunc(slices.Clone(delays), func(d model.Delay) bool { return d.Due < from })
}

// beganAt is where a change began, given its index in the schedule and the position at which it was due.
// Menus need no index, since no two are due at one block.
func beganAt(delays []model.Delay, index int, due uint64) uint64 {
	began := due
	for _, delay := range delays {
		if delay.Due == due && index >= delay.Change {
			began = max(began, delay.Began)
		}
	}
	return began
}
