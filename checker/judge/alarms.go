package judge

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// bannerWithin is how soon the banner must tell of a loss.
const bannerWithin = 10 * time.Second

// checkAlarms wants an alarm for each kind of loss, with the board at fault.
func (j *judge) checkAlarms() {
	named := func(names ...string) func(record.Alarm) bool {
		return func(a record.Alarm) bool { return slices.Contains(names, a.Name) }
	}
	j.demand("the dead time", j.span(j.decisions, 1, func(d record.Decision) bool { return d.Decision == "dead_time" }), named("dead_time", "events_lost"))
	j.demand("the incomplete events", j.span(j.decisions, 1, func(d record.Decision) bool { return d.Reason == "incomplete" }), named("incomplete", "events_lost"))
	j.demand("the prescales", j.span(j.decisions, 1, func(d record.Decision) bool { return len(d.DroppedFrom)+len(d.Unexamined) > 0 }), named("prescaled"))
	for _, sick := range j.Beam.Sick {
		party := struct{ Kind, Name string }{"board", fmt.Sprint(sick.Board)}
		lacksIt := func(d record.Decision) bool { return slices.Equal(d.MissingBoards, []int{sick.Board}) }
		j.demand("board "+party.Name, j.span(j.decisionsOn(sick.First, sick.End), 2*j.Beam.Rate, lacksIt), func(a record.Alarm) bool { return slices.Contains(a.Parties, party) })
	}
	for _, r := range j.Runs() {
		if r.Late && !slices.ContainsFunc(j.alarms(), named("late_run")) {
			j.broke(Loud, "no alarm told of the late run %d", r.Run)
		}
	}
}

// span returns the times of a loss's first event, and of the event at which the loss reached the given number of
// events. It returns nil for a smaller loss.
func (j *judge) span(decisions []record.Decision, events int, lost func(record.Decision) bool) (times []time.Time) {
	for _, d := range decisions {
		if !lost(d) {
			continue
		}
		if times == nil {
			times = append(times, j.timeOf(d.First))
		}
		if events -= int(d.Last + 1 - d.First); events <= 0 {
			return append(times, j.timeOf(d.Last))
		}
	}
	return nil
}

func (j *judge) alarms() []record.Alarm {
	alarms := slices.Clone(j.Alarms)
	for _, b := range j.Banners {
		alarms = append(alarms, b.Alarms...)
	}
	return alarms
}

// demand requires an alarm before the site has gone 10 s without a fault. Only control can raise an alarm, so none is
// required if control had a fault meanwhile.
func (j *judge) demand(loss string, span []time.Time, shows func(record.Alarm) bool) {
	if span == nil {
		return
	}
	due := j.afterCalm(span[1], bannerWithin)
	if slices.ContainsFunc(j.alarms(), func(a record.Alarm) bool { return shows(a) && a.Since.Before(due) }) {
		j.Tested["alarms_due"]++
	} else if !j.faultBetween(span[0].Add(-catchUp), due, hits("control")) {
		j.broke(Loud, "no alarm told of %s at %v", loss, span[0].Sub(j.Start))
	}
}
