package judge

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

// verbOf gives the command behind an entry of the history, for those commands that the checker records.
func verbOf(c record.Change) string {
	switch {
	case !c.ByOperator(), strings.Contains(c.Detail, "for the next"):
		return ""
	case c.Action == "run start":
		return "run next"
	}
	return c.Action
}

// accountedVerbs are the commands that make exactly one entry when they act.
var accountedVerbs = []string{"run next", "run stop", "menu switch", "board mask", "board unmask", "stage2 hold", "stage2 resume"}

func lastAttempt(o record.Order) record.Attempt { return o.Attempts[len(o.Attempts)-1] }

// mayHaveMade reports whether an attempt can be the cause of an entry. One whose outcome is unknown may act at any later time.
func mayHaveMade(o record.Order, a record.Attempt, c record.Change) bool {
	if verbOf(c) != o.Verb || !strings.Contains(c.Who, o.Token) || a.Refused() || a.Idle() {
		return false
	}
	return !c.Time.Before(a.From) && (a.Failed || !c.Time.After(a.Until))
}

// checkHistory wants the history to be a true account of the commands, and to be the same for every reader.
func (j *judge) checkHistory() {
	if len(j.History) == 0 || j.OutsideFaults { // other operators may have given commands, by other clocks
		return
	}
	j.checkEntriesHaveCauses()
	j.checkConfirmations()
	j.checkReadings()
}

// checkEntriesHaveCauses pairs each entry with an attempt of its own. An entry is left over if a command acted twice,
// after its answer, or although it was refused.
func (j *judge) checkEntriesHaveCauses() {
	spent := map[*record.Attempt]bool{}
	firstRun := slices.IndexFunc(j.History, func(c record.Change) bool { return c.Action == "run start" })
	for _, c := range j.History[firstRun+1:] {
		if !slices.Contains(accountedVerbs, verbOf(c)) {
			continue
		}
		// Choose the attempt whose chance to act ends first, which leaves the most for later entries.
		var cause *record.Attempt
		for _, o := range j.Orders {
			for i := range o.Attempts {
				a := &o.Attempts[i]
				endsSooner := cause == nil || !a.Failed && (cause.Failed || a.Until.Before(cause.Until))
				if !spent[a] && endsSooner && mayHaveMade(o, *a, c) && j.tokenOf(c) == o.Token {
					cause = a
				}
			}
		}
		j.Tested["history_entries"]++
		if spent[cause] = true; cause == nil {
			j.broke(History, "no command can have made %+v at %v", c, c.Time.Sub(j.Start))
		}
	}
	j.Tested["old_tokens_repeated"] = j.OldTokensRepeated
}

// tokenOf gives the token of the API call that made an entry, or "" if a command of the program made it.
func (j *judge) tokenOf(c record.Change) string {
	for _, o := range j.Orders {
		if o.Token != "" && strings.Contains(c.Who, o.Token) {
			return o.Token
		}
	}
	return ""
}

// entryOf finds the first entry that a command may have made.
func (j *judge) entryOf(o record.Order) (record.Change, bool) {
	for _, c := range j.History {
		if slices.ContainsFunc(o.Attempts, func(a record.Attempt) bool { return mayHaveMade(o, a, c) }) {
			return c, true
		}
	}
	return record.Change{}, false
}

// checkConfirmations wants each confirmed change to be in every later history, and to have had two racks to be written to.
func (j *judge) checkConfirmations() {
	for _, o := range j.Orders {
		a := lastAttempt(o)
		if o.Repeat || a.Failed || a.Idle() || !slices.Contains(accountedVerbs, o.Verb) {
			continue
		}
		if j.racksUp(o.Attempts[0].From, a.Until) < 2 {
			j.broke(Commands, "%s %v was confirmed at %v, with stores in only one rack", o.Verb, o.Args, a.Until.Sub(j.Start))
		}
		entry, found := j.entryOf(o)
		// Holds overlap. One that had to ask control twice cannot know that it found nothing to do.
		if !found && (!strings.HasPrefix(o.Verb, "stage2") || o.Token != "" || j.askedOnce(a)) {
			j.broke(History, "%s %v was confirmed at %v, and is not in the history", o.Verb, o.Args, a.Until.Sub(j.Start))
		}
		for _, r := range j.Readings {
			if found && !entry.Time.After(a.Until) && r.From.After(a.Until) && newest(r) < entry.Seq {
				j.broke(History, "at %v, %s gave a history without the confirmed %+v", r.From.Sub(j.Start), r.Node, entry)
			}
		}
	}
}

// racksUp counts the racks in which some store may have been running at some time in a span.
func (j *judge) racksUp(from, until time.Time) int {
	racks := map[int]bool{}
	for _, n := range j.Nodes {
		if n.Role == "store" && !j.downThroughout(n.Name(), from, until) {
			racks[n.Rack] = true
		}
	}
	return len(racks)
}

func newest(r record.Reading) uint64 {
	if len(r.Changes) == 0 {
		return 0
	}
	return r.Changes[len(r.Changes)-1].Seq
}

// sameEntry lets the site add to the detail of its own entries, as it does when it deletes further segments.
func sameEntry(a, b record.Change) bool {
	if !a.ByOperator() {
		a.Detail = b.Detail
	}
	return a.Seq == b.Seq && a.Time.Equal(b.Time) && a.Who == b.Who && a.Action == b.Action && a.Detail == b.Detail
}

// checkReadings wants no control node to give an entry that is later taken back, or fewer entries than an earlier answer had.
func (j *judge) checkReadings() {
	for _, r := range j.Readings {
		j.Tested["history_readings"]++
		for i, c := range r.Changes {
			if i >= len(j.History) || !sameEntry(c, j.History[i]) {
				j.broke(History, "at %v, %s gave %+v, which the final history does not have in that place", r.From.Sub(j.Start), r.Node, c)
				break
			}
		}
		outdates := func(earlier record.Reading) bool { return earlier.Until.Before(r.From) && newest(earlier) > newest(r) }
		if slices.ContainsFunc(j.Readings, outdates) {
			j.broke(History, "at %v, %s gave a history that ends at entry %d, after a longer one had been given", r.From.Sub(j.Start), r.Node, newest(r))
		}
	}
}
