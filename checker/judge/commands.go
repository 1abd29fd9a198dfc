package judge

import (
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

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
			if o.Repeat && !a.Failed && !a.Idle() && j.askedOnce(a) {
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

// askedOnce reports whether a command surely made only one call. One that had to ask control twice cannot know that its
// first call did nothing.
func (j *judge) askedOnce(a record.Attempt) bool {
	return a.Until.Sub(a.From) < asksAgainAfter && !j.faultBetween(a.From.Add(-catchUp), a.Until, hits("control", "store"))
}
