package judge

import (
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// stopWithin is how soon a stop must end the beam. It needs two blocks and no store.
const stopWithin = 6 * time.Second

// asksAgainAfter is how long a command waits for a control node before it repeats its call.
const asksAgainAfter = 2 * time.Second

// checkOrders wants each command to tell the truth about its outcome. One that was refused has not acted, and one
// whose effect held says so.
func (j *judge) checkOrders() {
	begun, doubtful := 0, 0
	for _, o := range j.Orders {
		j.Tested["commands"]++
		refused := true // every attempt so far
		for i, a := range o.Attempts {
			// Each of these commands has something to do when it is first given.
			changes := !o.Repeat && (o.Verb == "menu switch" || o.Verb == "board mask" || o.Verb == "board unmask")
			if changes && refused && a.Idle() {
				j.broke(Commands, "%s %v had nothing to do, after only these refusals: %+v", o.Verb, o.Args, o.Attempts[:i])
			}
			// A command that had to ask control twice cannot know that its first call did nothing.
			askedOnce := a.Until.Sub(a.From) < asksAgainAfter && !j.faultBetween(a.From.Add(-catchUp), a.Until, hits("control", "store"))
			if o.Repeat && !a.Failed && !a.Idle() && askedOnce {
				j.broke(Commands, "%s %v was repeated at %v, and did not say that it had nothing to do", o.Verb, o.Args, a.From.Sub(j.Start))
			}
			if refused = refused && a.Refused(); a.Failed && !a.Refused() {
				j.Tested["outcomes_unknown"]++
			}
			if o.Verb == "run next" && !a.Failed {
				begun++
			} else if o.Verb == "run next" && !a.Refused() {
				doubtful++
			}
		}
	}
	labels := len(slices.DeleteFunc(slices.Clone(j.Runs()), func(r record.Run) bool { return r.Late })) - 1
	if labels > begun+doubtful {
		j.broke(Commands, "the fill has %d further runs, though `run next` succeeded %d times and left %d in doubt", labels, begun, doubtful)
	}
}

// checkStop wants the fill to end after the stop was given. It must also end soon, whatever other commands wait for the stores.
func (j *judge) checkStop() {
	i := slices.IndexFunc(j.Orders, func(o record.Order) bool { return o.Verb == "run stop" })
	if i < 0 {
		return
	}
	given, end := j.Orders[i].Attempts[0].From, j.began(len(j.blocks))
	// A readout whose feeder is away ends at its last mark.
	if end.Before(given) && !j.faultBetween(given.Add(-catchUp), given.Add(catchUp), hits("readout")) {
		j.broke(Commands, "the stop was given at %v, and the fill ends at %v", given.Sub(j.Start), end.Sub(j.Start))
	}
	if j.faultBetween(given.Add(-catchUp), given.Add(stopWithin), hits("readout", "farm", "control")) {
		return
	}
	if j.Tested["stops_timed"]++; end.Sub(given) > stopWithin {
		j.broke(Commands, "the stop was given at %v, and the fill went on until %v", given.Sub(j.Start), end.Sub(j.Start))
	}
}
