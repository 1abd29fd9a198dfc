package judge

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

// stopWithin is how soon a stop must end the beam. It needs two blocks and no store.
const stopWithin = 6 * time.Second

// stoppedAt is the time at which the last run that is not late ends. Any later blocks are the fill's tail.
func (j *judge) stoppedAt() time.Time {
	if i := slices.IndexFunc(j.Runs(), func(r record.Run) bool { return r.Late }); i >= 0 {
		return j.Runs()[i].Start
	}
	return j.began(len(j.blocks))
}

// checkStop wants the stopped run to have every event from before the command. The beam must also end soon, whatever
// other commands wait for the stores.
func (j *judge) checkStop() {
	i := slices.IndexFunc(j.Orders, func(o record.Order) bool { return o.Verb == "run stop" })
	if i < 0 {
		return
	}
	given, end := j.Orders[i].Attempts[0].From, j.began(len(j.blocks))
	// A stop waits for feeders that are away. Only on someone else's site can one be away for long enough to be given up.
	if j.stoppedAt().Before(given) && !j.OutsideFaults {
		j.broke(Commands, "the stop was given at %v, and the run ends at %v", given.Sub(j.Start), j.stoppedAt().Sub(j.Start))
	}
	if j.faultBetween(given.Add(-catchUp), given.Add(stopWithin), hits("readout", "farm", "control")) {
		return
	}
	j.Tested["stops_timed"]++
	if end.Sub(given) > stopWithin {
		j.broke(Commands, "the stop was given at %v, and the fill went on until %v", given.Sub(j.Start), end.Sub(j.Start))
	}
}

// checkTail wants a stop to be a label. Once control has recorded the stop, no fault can make the stopped run longer.
// What the boards take after that is in late runs, which come last and need a fault as their cause.
func (j *judge) checkTail() {
	stopped := j.stoppedAt()
	for _, c := range j.History {
		if c.Action != "run stop" || strings.Contains(c.Detail, "for the next") {
			continue
		}
		j.Tested["stop_labels"]++
		if stopped.Before(c.Time) || stopped.After(c.Time.Add(menuNotice+j.Beam.Block)) {
			j.broke(Tail, "control recorded the stop at %v, and the run ends at %v", c.Time.Sub(j.Start), stopped.Sub(j.Start))
		}
	}
	first := slices.IndexFunc(j.Runs(), func(r record.Run) bool { return r.Late })
	if first < 0 {
		return
	}
	if slices.ContainsFunc(j.Runs()[first:], func(r record.Run) bool { return !r.Late }) {
		j.broke(Tail, "an ordinary run follows a late one: %+v", j.Runs())
	}
	if !j.faultBetween(stopped.Add(-settling), stopped.Add(catchUp), hits("readout", "farm", "control")) {
		j.broke(Tail, "the boards went on past the stop at %v, though nothing kept it from the readouts", stopped.Sub(j.Start))
	}
}
