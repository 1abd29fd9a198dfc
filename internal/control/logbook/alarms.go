package logbook

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

const (
	// linger makes one record of an alarm that comes and goes. It is also longer
	// than a new leader takes to find again what the last one knew.
	linger = 10 * time.Second
	// mostParties and mostMessageBytes bound a record.
	mostParties      = 64
	mostMessageBytes = 1024
)

// episode is an alarm from its start until it has been gone for a while.
type episode struct {
	api.Alarm           // at its worst, with every party that it has named
	Seen      time.Time `json:"seen"`
	Raised    bool      `json:"raised"`
	// Named is how many parties it had when last raised, which may be more than it keeps.
	Named int `json:"named"`
}

// Alarms takes the alarms raised now, and fills in since when, and who has
// acknowledged them. An acknowledgement lapses when its alarm ends or gets worse.
func (b *Logbook) Alarms(raised []api.Alarm, now time.Time) {
	for i := range raised {
		e := b.episode(raised[i].Name)
		if e == nil {
			e = &episode{Alarm: api.Alarm{Name: raised[i].Name, Since: now.UTC()}}
			b.head.Current = append(b.head.Current, e)
		}
		if e.follow(raised[i]) {
			e.AcknowledgedBy, b.changed = "", true
		}
		e.Seen = now.UTC()
		raised[i].Since, raised[i].AcknowledgedBy = e.Since, e.AcknowledgedBy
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

func (b *Logbook) episode(name string) *episode {
	if at := slices.IndexFunc(b.head.Current, func(e *episode) bool { return e.Name == name }); at >= 0 {
		return b.head.Current[at]
	}
	return nil
}

// follow brings the episode up to date, and reports whether there is news in that.
func (e *episode) follow(a api.Alarm) (worse bool) {
	worse = !e.Raised || len(a.Parties) > e.Named || a.Severity == api.Critical && e.Severity != api.Critical
	for _, party := range a.Parties[:min(len(a.Parties), mostParties)] {
		if len(e.Parties) < mostParties && !slices.Contains(e.Parties, party) {
			e.Parties, worse = append(slices.Clip(e.Parties), party), true
		}
	}
	if (a.Severity == api.Critical || e.Severity != api.Critical) && (a.Severity != e.Severity || a.EventsPerS >= e.EventsPerS) {
		e.Severity, e.EventsPerS, e.Message = a.Severity, a.EventsPerS, a.Message[:min(len(a.Message), mostMessageBytes)]
	}
	e.Raised, e.Named, e.Losing = true, len(a.Parties), e.Losing || a.Losing
	return worse
}

func (e *episode) record() api.AlarmRecord {
	if e.Raised {
		return api.AlarmRecord{Alarm: e.Alarm}
	}
	return api.AlarmRecord{Alarm: e.Alarm, Ended: e.Seen}
}

// Acknowledge records that someone has seen an alarm, or reports that none of that name is raised.
func (b *Logbook) Acknowledge(name, who string) bool {
	e := b.episode(name)
	if e == nil || !e.Raised {
		return false
	}
	e.AcknowledgedBy, b.changed = who, true
	return true
}

// AlarmsSince returns the alarms that were raised at any time from then on, in order of their start.
func (b *Logbook) AlarmsSince(then time.Time) []api.AlarmRecord {
	records := b.ended.where(func(r api.AlarmRecord) bool { return !r.Ended.Before(then) })
	for _, e := range b.head.Current {
		records = append(records, e.record())
	}
	slices.SortStableFunc(records, func(a, b api.AlarmRecord) int { return a.Since.Compare(b.Since) })
	return records
}
