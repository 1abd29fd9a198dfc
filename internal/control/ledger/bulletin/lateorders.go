package bulletin

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/model"
)

// This file keeps a fill's schedule and the orders true to each other. A change that is not yet safe
// on the stores stays out of the orders, and one that reached the dispatcher late is postponed to where it began.

// firstUnconfirmed is the oldest change of a schedule that is not safe. Its Seq is 0 if there is none.
func (od *Orders) firstUnconfirmed() persist.UnconfirmedChange {
	for _, c := range od.Head.Unconfirmed {
		if od.Commits.Unannounced(c.Seq) {
			return c
		}
	}
	return persist.UnconfirmedChange{}
}

// withholdsFrom is the first commit whose change of a schedule must stay out of the orders, or 0. While the mirrors
// advance, the orders simply wait for it. Once they have stalled, the orders go out without it, so that it holds back nothing.
// An earlier leader's change is left out only for a stop: if this ledger was restored or recovered, the nodes may be obeying that change.
func (od *Orders) withholdsFrom() uint64 {
	c := od.firstUnconfirmed()
	if c.Seq != 0 && od.Commits.Stalled(od.Now) && (c.Term == od.Head.Term || od.fills.Get(c.Fill).Stop) {
		return c.Seq
	}
	return 0
}

// scheduleToOrder is a fill's schedule without the changes that are withheld.
func (od *Orders) scheduleToOrder(f *timeline.Fill) model.Schedule {
	for _, c := range od.Head.Unconfirmed {
		if od.withheld != 0 && c.Seq >= od.withheld && c.Fill == f.Number {
			return c.Before
		}
	}
	return f.FullSchedule()
}

// ReviewWithheld revises the orders when a change must be taken out of them, or may be put back.
func (od *Orders) ReviewWithheld() {
	if od.withheld != od.withholdsFrom() {
		od.Revise()
	}
}

// DueFrom leaves out the delays of changes that were due before a position.
func DueFrom(delays []model.Delay, from uint64) []model.Delay {
	return slices.DeleteFunc(slices.Clone(delays), func(d model.Delay) bool { return d.Due < from })
}

// BeganAt is where a change began, given what model.Delay calls it and the position at which it was due.
func BeganAt(delays []model.Delay, change int, due uint64) uint64 {
	began := due
	for _, delay := range delays {
		if delay.Due == due && change >= delay.Change {
			began = max(began, delay.Began)
		}
	}
	return began
}
