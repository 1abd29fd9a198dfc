package judge

import (
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

const (
	// statusAge is how old the state in a status may be.
	statusAge = 1500 * time.Millisecond
	// actsWithin is how long after its failure a command of unknown outcome is taken to be able to act.
	actsWithin = 40 * time.Second
)

// checkControlRoom wants confirmed commands to stay in force, and the site never to find itself inconsistent.
func (j *judge) checkControlRoom() {
	for _, b := range j.Banners {
		lostLedger := func(f record.Fault) bool { return f.Do == record.LoseLedger }
		if b.Leader != "" && !j.faultBetween(b.From.Add(-catchUp), b.Until, lostLedger) && !j.OutsideFaults {
			j.checkSettings(b)
		}
	}
	j.checkHolds()
	for _, a := range j.alarms() {
		if a.Name == "ledger_inconsistent" || a.Name == "stage_one_disputed" {
			j.broke(Alarms, "%s was raised at %v, and no fault can cause it", a.Name, a.Since.Sub(j.Start))
		}
	}
}

// inForce finds the one confirmed command, of a pair that undo each other, which must hold throughout a span.
// There is none if another may have acted after it.
func (j *judge) inForce(do, undo string, from, until time.Time) (record.Order, bool) {
	orders := slices.DeleteFunc(slices.Clone(j.Orders), func(o record.Order) bool {
		return o.Verb != do && o.Verb != undo || o.Attempts[0].From.After(until) || o.Repeat && lastAttempt(o).Idle()
	})
	if len(orders) == 0 {
		return record.Order{}, false
	}
	slices.SortFunc(orders, func(a, b record.Order) int { return a.Attempts[0].From.Compare(b.Attempts[0].From) })
	last := orders[len(orders)-1]
	for _, o := range orders[:len(orders)-1] {
		for _, a := range o.Attempts {
			over := a.Until
			if a.Failed && !a.Refused() {
				over = over.Add(actsWithin)
			}
			if over.After(last.Attempts[0].From) {
				return last, false
			}
		}
	}
	return last, !lastAttempt(last).Failed && lastAttempt(last).Until.Before(from)
}

// checkSettings compares a status with the commands that were confirmed before it.
func (j *judge) checkSettings(b record.Banner) {
	j.Tested["statuses"]++
	from, at := b.From.Add(-statusAge), b.From.Sub(j.Start)
	if o, sure := j.inForce("stage2 hold", "stage2 resume", from, b.Until); sure && b.Backlog.Held != (o.Verb == "stage2 hold") {
		j.broke(InForce, "the status at %v contradicts %+v", at, o)
	}
	if held := b.Backlog.HeldByRecovery; len(held) > 0 {
		j.broke(InForce, "at %v a recovery holds runs %v, although no drill goes beyond the promised faults", at, held)
	}
	if o, sure := j.inForce("board mask", "board unmask", from, b.Until); sure {
		for _, told := range j.Masks {
			if told.Given.Equal(o.Attempts[0].From) && !slices.Equal(told.Masked, b.Masked) {
				j.broke(InForce, "the status at %v has the mask %v, and the operator was told %+v", at, b.Masked, told)
			}
		}
	}
	var allowed []string
	for _, m := range j.Menus {
		if m.Moved == 0 && !m.Done.IsZero() && m.Done.Before(from) {
			allowed = nil
		}
		if m.Moved == 0 && m.Given.Before(b.Until) {
			allowed = append(allowed, m.Version)
		}
	}
	if !slices.Contains(allowed, b.Menu) {
		j.broke(InForce, "the status at %v has menu %s, and not one of %v", at, b.Menu, allowed)
	}
}

// checkHolds wants stage two to decide no event that both came and was shown while a hold was in force.
func (j *judge) checkHolds() {
	for _, p := range j.polls("decisions") {
		o, sure := j.inForce("stage2 hold", "stage2 resume", p.From, p.Until)
		if !sure || o.Verb != "stage2 hold" || j.OutsideFaults {
			continue
		}
		j.Tested["polls_under_hold"]++
		for _, d := range p.Decisions {
			if passedStageOne(d) && j.timeOf(d.Last).After(lastAttempt(o).Until) {
				j.broke(InForce, "%s shows %+v, though stage two has been held since %v", j.name(p), d, lastAttempt(o).Until.Sub(j.Start))
			}
		}
	}
}
