package judge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel-checker/record"
)

// stranded is the record of a real fill with masks, menus and further runs, which had to end without a readout and got a late run.
func stranded(t *testing.T) *record.Record {
	return load(t, "testdata/late.json.gz")
}

func order(r *record.Record, verb string, repeat bool) *record.Order {
	return &r.Orders[slices.IndexFunc(r.Orders, func(o record.Order) bool { return o.Verb == verb && o.Repeat == repeat })]
}

// lastDecision finds the last settled decision that passes a test.
func lastDecision(r *record.Record, test func(record.Decision) bool) *record.Decision {
	all := poll(r, "decisions", settled).Decisions
	for i, d := range slices.Backward(all) {
		if d.Decision != "dead_time" && test(d) {
			return &all[i]
		}
	}
	panic("the record has no such decision")
}

func isMasked(d record.Decision) bool { return len(d.Masked) > 0 && d.Reason == "stage1" }

// shortFarm makes the loss of farm nodes the only fault of an overloaded check.
func shortFarm(r *record.Record, from, until time.Duration) {
	r.Overload, r.Gaps = true, nil
	r.Faults = []record.Fault{{Do: record.Kill, Nodes: []string{"farm-1"}, From: r.Start.Add(from), Until: r.Start.Add(until)}}
}

var commandDoctorings = []doctoring{
	{"a refused command acted", Commands, func(r *record.Record) {
		order(r, "menu switch", false).Attempts = []record.Attempt{{Failed: true, Stderr: "no leader"}, {Stderr: "Nothing to do"}}
	}},
	{"a repeated command claims a change", Commands, func(r *record.Record) {
		r.Faults, order(r, "board mask", true).Attempts[0].Stderr = nil, ""
	}},
	{"a refused run next began a run", Commands, func(r *record.Record) { order(r, "run next", false).Attempts[0].Failed = true }},
	{"a stop acts in the past", Commands, func(r *record.Record) { order(r, "run stop", false).Attempts[0].From = r.Start.Add(time.Hour) }},
	{"a stop is held up", Commands, func(r *record.Record) { r.Faults, order(r, "run stop", false).Attempts[0].From = nil, r.Start }},
	{"a mask acts in the past", Commands, func(r *record.Record) { r.Masks[0].Given = r.Start.Add(time.Hour) }},
	{"a mask is not obeyed", Masks, func(r *record.Record) {
		r.Listed.Masks = append(r.Listed.Masks, record.MaskChange{FromID: r.Beam.FirstID, Boards: []int{1}})
	}},
	{"a board that was supplied is masked", Masks, func(r *record.Record) {
		d := lastDecision(r, isMasked)
		d.Masked = append(d.Masked, r.Beam.Boards-1)
	}},
	{"a menu comes back", OneMenu, func(r *record.Record) {
		lastDecision(r, func(d record.Decision) bool { return d.Menu != r.Menus[0].Version }).Menu = r.Menus[0].Version
	}},
	{"a switch has no effect", OneMenu, func(r *record.Record) {
		r.Menus = append(r.Menus, record.Menu{Version: "ignored", Done: r.Start})
		r.Menus[len(r.Menus)-1].Number = len(r.Menus) - 1
	}},
	{"a refused move acted", OneMenu, func(r *record.Record) { r.Menus[1].Moved, r.Menus[1].Refused = r.Beam.Run, true }},
	{"a move reaches another run", OneMenu, func(r *record.Record) { r.Menus[1].Moved = r.Runs()[len(r.Runs())-1].Run }},
	{"a block that was shown changes its run", Runs, func(r *record.Record) { poll(r, "blocks", during).Shown[r.Beam.Run] += 100 }},
	{"a late run is the default", Runs, func(r *record.Record) { r.Banners[len(r.Banners)-1].Run.Run = r.Runs()[len(r.Runs())-1].Run }},
	{"a late run is not announced", Loud, func(r *record.Record) { r.Alarms, r.Banners = nil, []record.Banner{{}} }},
	{"IDs past the end get no run", Blocks, func(r *record.Record) {
		p := poll(r, "blocks", settled)
		p.Blocks = p.Blocks[:len(p.Blocks)-r.Runs()[len(r.Runs())-1].Blocks]
	}},
	{"an alarm comes late", Loud, func(r *record.Record) {
		r.Faults, r.Banners = nil, r.Banners[len(r.Banners)-1:]
		for _, alarms := range [][]record.Alarm{r.Alarms, r.Banners[0].Alarms} {
			for i := range alarms {
				if alarms[i].Name != "late_run" {
					alarms[i].Since = r.Start.Add(time.Hour)
				}
			}
		}
	}},
	{"a bad block is called good", Lumi, func(r *record.Record) {
		p := &r.Polls[slices.IndexFunc(r.Polls, func(p record.Poll) bool { return p.Command == "good" })]
		p.Good = append(p.Good, p.LastBlock)
	}},
	{"one bad message is refused twice", NotRefused, func(r *record.Record) {
		s := record.Session{Readout: r.Sessions[0].Readout, Boards: r.Sessions[0].Boards, Refusal: 4}
		r.Sessions, r.BadInputs = append(r.Sessions, s, s), map[string]int{s.Readout: 1}
	}},
	{"an event is partly built without cause", Early, func(r *record.Record) { poll(r, "blocks", settled).Blocks[1].Partly++ }},
	{"dead time outlasts the overload", NoTrace, func(r *record.Record) {
		shortFarm(r, -time.Minute, -recovery)
		decision(r, settled, "stage1").Decision = "dead_time"
	}},
	{"a short farm costs everything", Proportion, func(r *record.Record) {
		shortFarm(r, 0, 9*time.Second)
		r.Listed.Totals.DeadTime = uint64(9 * r.Beam.Rate)
	}},
	{"overflow for the farm's sake is incomplete", Incomplete, func(r *record.Record) {
		d, n := decision(r, settled, "stage1"), r.Nodes[slices.IndexFunc(r.Nodes, func(n record.Node) bool { return n.Role == "readout" })]
		d.Reason, d.MissingBoards = "incomplete", without(boardsOf(n), d.Masked)
		r.Overload, r.Gaps = true, append(r.Gaps, record.Gap{Readout: n.Name(), First: d.First, End: d.Last + 1, Overflow: true})
		r.Faults = slices.DeleteFunc(r.Faults, func(f record.Fault) bool { return !goesOnWithout(f) })
	}},
}

func TestCommandsAreHeldToAccount(t *testing.T) { testDoctorings(t, stranded, commandDoctorings) }

func TestAMaskMayBeginBeforeItsAnswerOnlyIfItWasOverdueInAFault(t *testing.T) {
	for name, c := range map[string]struct {
		ahead                    time.Duration // of the ID that the operator was told
		fault, recorded, excused bool
	}{
		"all three hold":        {3 * time.Second, true, true, true},
		"it was not overdue":    {time.Second, true, true, false},
		"nothing had failed":    {3 * time.Second, false, true, false},
		"the history is silent": {3 * time.Second, true, false, false},
	} {
		j := judge{Record: stranded(t)}
		told := j.Masks[0]
		told.FromID = j.idAt(told.Given.Add(c.ahead))
		began := told.FromID - 1
		j.Orders = []record.Order{{Attempts: []record.Attempt{{From: told.Given, Until: told.Given.Add(time.Second)}}}}
		j.Faults, j.History, j.Listed.Masks = nil, nil, nil
		if c.fault {
			j.Faults = []record.Fault{{Do: record.Kill, Nodes: []string{"control-0"}, From: told.Given, Until: told.Given.Add(time.Second)}}
		}
		if c.recorded {
			j.History = []record.Change{{Action: "mask advanced", Detail: fmt.Sprintf("it was ordered for ID %d, and is due at ID %d", told.FromID, began)}}
		}
		if excused := j.advanced(told).FromID == began; excused != c.excused {
			t.Errorf("%s: excused: %t", name, excused)
		}
	}
}

func TestOnlyAReadoutThatIsGivenUpMayCostTheStoppedRun(t *testing.T) {
	given := time.Unix(100, 0)
	fault := func(do record.Action, node string, from time.Duration) record.Fault {
		return record.Fault{Do: do, Nodes: []string{node}, From: given.Add(from), Until: given.Add(4 * time.Second)}
	}
	cut, kill := fault(record.Cut, "readout-1", -time.Second), fault(record.Kill, "readout-1", -time.Second)
	for name, c := range map[string]struct {
		faults []record.Fault
		apart  bool
	}{
		"a store is killed":            {[]record.Fault{fault(record.Kill, "store-1", 0)}, false},
		"a readout is cut off":         {[]record.Fault{cut}, false},
		"it is killed":                 {[]record.Fault{kill}, false},
		"it returns behind a cut":      {[]record.Fault{kill, cut}, false},
		"it is cut off after the stop": {[]record.Fault{fault(record.Cut, "readout-1", time.Millisecond)}, false},
		"it is recorded absent":        {[]record.Fault{fault(record.StrandAbsent, "readout-1", -time.Second)}, true},
	} {
		j := judge{Record: &record.Record{}}
		j.Faults = c.faults
		if got := j.mayEndApart(given.Add(time.Second)); got != c.apart {
			t.Errorf("%s: the readouts may end apart: %t", name, got)
		}
	}
}
