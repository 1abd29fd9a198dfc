package logbook

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// While no control node is watching, the beam goes on and no alarm is raised. The losses of that time are reported
// when control returns. This file enters them in the history, under the alarm that they would have raised.

const unwatchedMessage = "This happened while the control nodes were away, so no alarm was raised"

// isUnwatched reports whether a cost that arrives at the given time is a loss of control's last absence.
func (b *Logbook) isUnwatched(c Cost, at time.Time) bool {
	return at.Sub(b.away.Ended) < linger && c.From.Before(b.away.Ended) && min(c.Lost, c.Unexamined, c.Masked) >= 0
}

// recordUnwatched takes all the waiting costs of one alarm that belong to the absence, and makes one record of them.
// The record spans the blocks that the nodes have named. If only the ledger has told of the loss, it spans the absence.
func (b *Logbook) recordUnwatched(alarm string) {
	sum := Cost{Lacked: map[int]int64{}}
	b.early = slices.DeleteFunc(b.early, func(c earlyCost) bool {
		if c.Alarm != alarm || !c.unwatched {
			return false
		}
		sum.Lost, sum.Unexamined, sum.Masked = sum.Lost+c.Lost, sum.Unexamined+c.Unexamined, sum.Masked+c.Masked
		c.widen(&sum.From, &sum.To)
		for board, events := range c.Lacked {
			sum.Lacked[board] += events
		}
		return true
	})
	if sum.empty() {
		return
	}
	same := func(r model.AlarmRecord) bool {
		return r.Name == alarm && r.Message == unwatchedMessage && r.Ended.After(b.away.Since)
	}
	if b.changed = true; len(b.ended.where(same)) > 0 {
		b.ended.amendLast(same, func(r *model.AlarmRecord) {
			sum.addTo(&r.Alarm)
			sum.widen(&r.Since, &r.Ended)
			sum.nameBoards(&r.Alarm)
		})
		return
	}
	r := model.AlarmRecord{Ended: cmp.Or(sum.To, b.away.Ended), Alarm: model.Alarm{
		Name: alarm, Severity: model.Warning, Losing: true, Message: unwatchedMessage, Since: cmp.Or(sum.From, b.away.Since),
	}}
	sum.addTo(&r.Alarm)
	sum.nameBoards(&r.Alarm)
	b.ended.add(r)
}

// nameBoards adds to an alarm's parties the boards that a tenth of its lost events have lacked.
func (c Cost) nameBoards(a *model.Alarm) {
	for _, board := range slices.Sorted(maps.Keys(c.Lacked)) {
		party := model.Parties(model.PartyBoard, board)[0]
		if 10*c.Lacked[board] >= int64(a.Lost) && len(a.Parties) < mostParties && !slices.Contains(a.Parties, party) {
			a.Parties = append(slices.Clip(a.Parties), party)
		}
	}
}

// widen extends a span of time, which may be zero, to include the cost's collisions.
func (c Cost) widen(from, to *time.Time) {
	if !c.From.IsZero() && (from.IsZero() || c.From.Before(*from)) {
		*from = c.From.UTC()
	}
	if c.To.After(*to) {
		*to = c.To.UTC()
	}
}
