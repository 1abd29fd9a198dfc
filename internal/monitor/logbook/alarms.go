package logbook

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// linger is how long an alarm must be gone before its record ends, so an alarm that comes and goes makes one
	// record. It is also longer than a new leader takes to rediscover the last leader's alarms.
	linger = 10 * time.Second
	// lead is how long before its alarm a loss may be reported and still be charged to that alarm. Rates show a loss
	// later than counts do.
	lead = 4 * time.Second
	// These constants bound the size of one alarm's record.
	mostParties          = 64
	mostAcknowledgements = 16
	mostMessageBytes     = 1024
)

// episode is an alarm from its start until it has been gone for a while.
type episode struct {
	model.Alarm           // at its worst, with every party that it has named
	Seen        time.Time `json:"seen"`
	Raised      bool      `json:"raised"`
	// Named is how many parties the alarm had when it was last raised. That may be more than the record keeps.
	Named            int                     `json:"named"`
	NamedAtWorst     int                     `json:"named_at_worst,omitempty"`
	Acknowledgements []model.Acknowledgement `json:"acknowledgements,omitempty"`
	// afterwards has the costs that it has been charged for collisions since it was last seen. They may prove another board's.
	afterwards []Cost
}

// Cost is a change in the count of events that are lost in the way that an alarm names.
type Cost struct {
	Alarm                    string
	Lost, Unexamined, Masked int64
	// From and To bound the times of the lost collisions, if nodes have just reported them.
	// They are zero if the ledger only corrects a count, which may be hours later.
	From, To time.Time
	// Run is the start time of the earliest run whose losses this cost may belong to.
	Run time.Time
	// Lacked is how many events have lacked each board. It serves only for a loss that no alarm has named.
	Lacked map[int]int64
}

func (c Cost) addTo(a *model.Alarm) {
	a.Lost, a.Unexamined = uint64(max(int64(a.Lost)+c.Lost, 0)), uint64(max(int64(a.Unexamined)+c.Unexamined, 0))
	a.Masked = uint64(max(int64(a.Masked)+c.Masked, 0))
}

func (c Cost) empty() bool { return c.Lost == 0 && c.Unexamined == 0 && c.Masked == 0 }

// earlyCost is a reported loss whose alarm has not been raised yet. It is dropped unless the alarm is raised within
// lead, or the loss is unwatched.
type earlyCost struct {
	Cost
	at        time.Time
	unwatched bool
}

// charge adds a cost to its alarm. A loss that comes to light late moves the alarm's start back to when it happened.
func (b *Logbook) charge(c Cost, at time.Time) {
	switch e := b.episode(c.Alarm); {
	case (e == nil || !e.Raised) && b.isUnwatched(c, at):
		b.early = append(b.early, earlyCost{c, at, true})
	case c.empty():
	case e != nil:
		if c.addTo(&e.Alarm); !c.From.IsZero() && c.From.Before(e.Since) {
			e.Since = c.From.UTC()
		} else if c.From.After(e.Seen) {
			e.afterwards = append(e.afterwards, c)
		}
		b.changed = true
	case c.From.IsZero():
		b.ended.amendLast(func(r model.AlarmRecord) bool { return r.Name == c.Alarm && r.Ended.After(c.Run) }, func(r *model.AlarmRecord) { c.addTo(&r.Alarm) })
		b.changed = true
	default:
		b.early = append(b.early, earlyCost{c, at, false})
	}
}

// Resume records a period in which no control node was watching. The alarms that were raised as it began stay open
// while the monitor rediscovers them.
func (b *Logbook) Resume(away model.AlarmRecord) {
	b.head.Current = slices.DeleteFunc(b.head.Current, func(e *episode) bool {
		over := !e.Raised && away.Ended.Sub(e.Seen) > linger
		if over {
			b.ended.add(e.record())
		}
		return over
	})
	b.ended.add(away)
	b.away, b.opened, b.changed = away, away.Ended, true
}

// Alarms takes the alarms that are raised now, and the new losses. In each alarm it fills in the start time, the totals
// and who has acknowledged it. An acknowledgement lapses when its alarm ends or gets worse.
func (b *Logbook) Alarms(raised []model.Alarm, now time.Time, costs ...Cost) {
	for i := range raised {
		e := b.episode(raised[i].Name)
		if e != nil && now.Sub(e.Since) >= linger && e.movedOn(raised[i]) {
			costs, e = append(b.endEarly(e), costs...), nil
		}
		if e == nil {
			e = &episode{Alarm: model.Alarm{Name: raised[i].Name, Since: now.UTC()}}
			b.head.Current = append(b.head.Current, e)
		}
		if e.follow(raised[i]) {
			e.AcknowledgedBy, b.changed = "", true
		}
		e.Seen, e.afterwards = now.UTC(), nil
	}
	for _, c := range slices.Clone(b.early) {
		if c.unwatched && now.Sub(c.at) > lead {
			b.recordUnwatched(c.Alarm)
		}
	}
	early := b.early
	b.early = nil
	for _, c := range early {
		if now.Sub(c.at) <= lead {
			b.charge(c.Cost, c.at)
		}
	}
	for _, c := range costs {
		b.charge(c, now)
	}
	for i := range raised {
		a, e := &raised[i], b.episode(raised[i].Name)
		a.Since, a.AcknowledgedBy, a.Lost, a.Unexamined, a.Masked = e.Since, e.AcknowledgedBy, e.Lost, e.Unexamined, e.Masked
	}
	if now.Sub(b.opened) < linger {
		return
	}
	b.head.Current = slices.DeleteFunc(b.head.Current, func(e *episode) bool {
		if e.Raised && !e.Seen.Equal(now) {
			e.Raised, b.changed = false, true
		}
		over := now.Sub(e.Seen) > linger
		if over {
			b.ended.add(e.record())
			b.changed = true
		}
		return over
	})
}

// movedOn reports whether an alarm names a board that its episode has not, and no longer names one that it has. One record
// could then give neither board's own time and loss.
func (e *episode) movedOn(a model.Alarm) bool {
	hasOtherBoard := func(parties, than []model.Party) bool {
		return slices.ContainsFunc(parties, func(p model.Party) bool { return p.Kind == model.PartyBoard && !slices.Contains(than, p) })
	}
	return len(e.Parties) < mostParties && hasOtherBoard(e.Parties, a.Parties) && hasOtherBoard(a.Parties, e.Parties)
}

// endEarly ends an episode when it was last seen, and returns the costs that came later.
func (b *Logbook) endEarly(e *episode) []Cost {
	for _, c := range e.afterwards {
		Cost{Lost: -c.Lost, Unexamined: -c.Unexamined, Masked: -c.Masked}.addTo(&e.Alarm)
	}
	e.Raised = false
	b.ended.add(e.record())
	b.head.Current = slices.DeleteFunc(b.head.Current, func(other *episode) bool { return other == e })
	return e.afterwards
}

func (b *Logbook) episode(name string) *episode {
	if at := slices.IndexFunc(b.head.Current, func(e *episode) bool { return e.Name == name }); at >= 0 {
		return b.head.Current[at]
	}
	return nil
}

// follow updates the episode from its alarm, and reports whether the alarm is new, more severe or names more parties.
func (e *episode) follow(a model.Alarm) (worse bool) {
	worse = !e.Raised || len(a.Parties) > e.Named || a.Severity == model.Critical && e.Severity != model.Critical
	for _, party := range a.Parties[:min(len(a.Parties), mostParties)] {
		if len(e.Parties) < mostParties && !slices.Contains(e.Parties, party) {
			e.Parties, worse = append(slices.Clip(e.Parties), party), true
		}
	}
	larger := cmp.Or(cmp.Compare(a.Size, e.Size), cmp.Compare(a.EventsPerS, e.EventsPerS), cmp.Compare(len(a.Parties), e.NamedAtWorst)) >= 0
	if a.Severity == e.Severity && larger || a.Severity != e.Severity && e.Severity != model.Critical {
		e.NamedAtWorst = len(a.Parties)
		e.Severity, e.Size, e.EventsPerS, e.Message = a.Severity, a.Size, a.EventsPerS, a.Message[:min(len(a.Message), mostMessageBytes)]
	}
	e.Raised, e.Named, e.Losing = true, len(a.Parties), e.Losing || a.Losing
	return worse
}

func (e *episode) record() model.AlarmRecord {
	r := model.AlarmRecord{Alarm: e.Alarm, Acknowledgements: e.Acknowledgements}
	if !e.Raised {
		r.Ended = e.Seen
	}
	return r
}

// Acknowledge records that someone has seen an alarm, or reports that none of that name is raised.
func (b *Logbook) Acknowledge(name, who string, now time.Time) bool {
	e := b.episode(name)
	if e == nil || !e.Raised {
		return false
	}
	if e.AcknowledgedBy != who { // a repeated call is not entered twice
		kept := e.Acknowledgements[:min(len(e.Acknowledgements), mostAcknowledgements-1)]
		e.Acknowledgements = append(slices.Clip(kept), model.Acknowledgement{Who: who, Time: now.UTC()})
	}
	e.AcknowledgedBy, b.changed = who, true
	return true
}

// Unacknowledge has an alarm that has got worse ask for attention again.
func (b *Logbook) Unacknowledge(name string) {
	if e := b.episode(name); e != nil && e.AcknowledgedBy != "" {
		e.AcknowledgedBy, b.changed = "", true
	}
}

// AlarmsSince returns the alarms that were raised at any time from then on, in order of their start.
func (b *Logbook) AlarmsSince(then time.Time) []model.AlarmRecord {
	records := b.ended.where(func(r model.AlarmRecord) bool { return !r.Ended.Before(then) })
	for _, e := range b.head.Current {
		records = append(records, e.record())
	}
	slices.SortStableFunc(records, func(a, b model.AlarmRecord) int { return a.Since.Compare(b.Since) })
	return records
}

// Raised reports whether an alarm was raised at the last look, and whether it is acknowledged.
func (b *Logbook) Raised(name string) (raised, acknowledged bool) {
	e := b.episode(name)
	return e != nil && e.Raised, e != nil && e.AcknowledgedBy != ""
}
