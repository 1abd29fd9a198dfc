package judge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel-checker/record"
)

// The records of two real checks with probes, cuts and power losses.
const (
	// tailed has a tail, masks, holds, further runs and a transfer.
	tailed = "testdata/tail.json.gz"
	// revised has damaged blocks that late results filled.
	revised = "testdata/revised.json.gz"
)

func load(t *testing.T, path string) *record.Record {
	runs, err := record.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	leaveOutEmptyBlocks(runs[0])
	return runs[0]
}

// leaveOutEmptyBlocks brings a record up to date. The records were taken with a Kestrel that listed empty blocks as good.
func leaveOutEmptyBlocks(r *record.Record) {
	hasEvents := map[int]bool{}
	for _, p := range r.Polls {
		for _, b := range p.Blocks {
			hasEvents[b.Block] = hasEvents[b.Block] || b.Events > 0
		}
	}
	for i := range r.Polls {
		r.Polls[i].Good = slices.DeleteFunc(r.Polls[i].Good, func(block int) bool { return !hasEvents[block] })
	}
}

// A violation is planted in a sound record. Several rules share a promise, so the evidence shows which one caught it.
type violation struct {
	name     string
	breaks   Promise
	evidence string
	plant    func(*record.Record)
}

func testViolations(t *testing.T, path string, violations []violation) {
	if testing.Short() {
		t.Skip("judges a large record many times")
	}
	if verdict := Judge(load(t, path)); len(verdict.Broken) > 0 {
		t.Fatal(verdict)
	}
	for _, v := range violations {
		t.Run(v.name, func(t *testing.T) {
			t.Parallel()
			r := load(t, path)
			v.plant(r)
			verdict := Judge(r)
			if breach := verdict.Broken[v.breaks]; breach == nil || !strings.Contains(strings.Join(breach.Evidence, "\n"), v.evidence) {
				t.Errorf("%s is not reported with %q:\n%v", v.breaks, v.evidence, verdict)
			}
		})
	}
}

func entry(r *record.Record, action string) int {
	for i, c := range slices.Backward(r.History) {
		if c.Action == action {
			return i
		}
	}
	panic("the history has no " + action)
}

func lastBanner(r *record.Record) *record.Banner { return &r.Banners[len(r.Banners)-1] }

// calmBanner moves the last status to a time long after every fault and command.
func calmBanner(r *record.Record) *record.Banner {
	b := lastBanner(r)
	b.From, b.Until = r.Start.Add(time.Hour), r.Start.Add(time.Hour+time.Second)
	return b
}

func fullBlock(r *record.Record, phase record.Phase) *record.Block {
	blocks := poll(r, "blocks", phase).Blocks
	return &blocks[slices.IndexFunc(blocks, func(b record.Block) bool { return b.Saved > 0 && b.Shares == nil })]
}

// stallFreeing makes the readouts free no memory until a beam time.
func stallFreeing(r *record.Record, until time.Duration) {
	for i, s := range r.Statuses {
		if s.At.Before(r.Start.Add(until)) {
			r.Statuses[i].ReleasedBelow = 0
		}
	}
}

func TestViolationsOfTheHistory(t *testing.T) {
	testViolations(t, tailed, []violation{
		{"a command acts twice", History, "no command can have made", func(r *record.Record) {
			r.History = append(r.History, r.History[entry(r, "board unmask")])
		}},
		{"a command acts after its answer", History, "no command can have made", func(r *record.Record) {
			r.History[entry(r, "board unmask")].Time = r.Start.Add(time.Hour)
		}},
		{"a refused command acts", History, "no command can have made", func(r *record.Record) {
			order(r, "board unmask", false).Attempts = []record.Attempt{{Failed: true}}
		}},
		{"an old token acts again", History, "no command can have made", func(r *record.Record) {
			again := r.History[slices.IndexFunc(r.History, func(c record.Change) bool { return strings.Contains(c.Who, "hold-") })]
			again.Time = r.Start.Add(5 * time.Second)
			r.History = append(r.History, again)
		}},
		{"a confirmed command has no entry", History, "is not in the history", func(r *record.Record) {
			r.History[entry(r, "board unmask")].Action = ""
		}},
		{"a reading lacks a confirmed command", History, "without the confirmed", func(r *record.Record) {
			r.Readings = []record.Reading{{From: r.Start.Add(time.Hour), Changes: r.History[:entry(r, "board unmask")]}}
		}},
		{"a reading goes back", History, "after a longer one", func(r *record.Record) {
			r.Readings = []record.Reading{{Until: r.Start.Add(-time.Second), Changes: r.History[:2]}, {From: r.Start, Until: r.Start, Changes: r.History[:1]}}
		}},
		{"an entry is taken back", History, "final history does not have", func(r *record.Record) { r.Readings[0].Changes[0].Who = "another" }},
		{"a command is confirmed with one rack", Commands, "only one rack", func(r *record.Record) {
			for _, n := range r.Nodes {
				if n.Role == "store" && n.Rack > 0 {
					r.Outages = append(r.Outages, record.Outage{Node: n.Name(), From: r.Start, Until: r.Start.Add(time.Hour)})
				}
			}
		}},
		{"a command panics", StaysAlive, "panic", func(r *record.Record) { r.Crashes = []string{"panic"} }},
	})
}

func TestViolationsInTheControlRoom(t *testing.T) {
	testViolations(t, tailed, []violation{
		{"a resumed stage two is held", InForce, "contradicts", func(r *record.Record) {
			confirmLater(r, "stage2 resume")
			calmBanner(r).Backlog.Held = true
		}},
		{"a recovery needs a person", InForce, "a recovery holds", func(r *record.Record) { calmBanner(r).Backlog.HeldByRecovery = []int{1} }},
		{"an unmasked board is masked", InForce, "has the mask", func(r *record.Record) {
			r.Masks = append(r.Masks, record.Mask{Given: confirmLater(r, "board unmask")})
			calmBanner(r).Masked = []int{3}
		}},
		{"a replaced menu is in force", InForce, "has menu", func(r *record.Record) { calmBanner(r).Menu = r.Menus[0].Version }},
		{"stage two ignores a hold", InForce, "has been held since", func(r *record.Record) {
			r.Banners = nil
			r.Orders = slices.DeleteFunc(r.Orders, func(o record.Order) bool { return strings.HasPrefix(o.Verb, "stage2") })
			r.Orders = append(r.Orders, record.Order{Verb: "stage2 hold", Attempts: []record.Attempt{{From: r.Start, Until: r.Start}}})
		}},
		{"the ledger is inconsistent", Alarms, "ledger_inconsistent", func(r *record.Record) {
			r.Alarms = append(r.Alarms, record.Alarm{Name: "ledger_inconsistent"})
		}},
		{"a dead node is not named", Alarms, "farm-1 has been down", func(r *record.Record) {
			r.Outages = append(r.Outages, record.Outage{Node: "farm-1", From: r.Start, Until: calmBanner(r).Until.Add(time.Second)})
		}},
		{"an alarm outlasts its fault", Alarms, "without a fault", func(r *record.Record) {
			b := calmBanner(r)
			b.Alarms = append(b.Alarms, record.Alarm{Name: "store_silent"})
		}},
		{"a node never becomes ready", Alarms, "without a fault", func(r *record.Record) { calmBanner(r).Nodes[0].Ready = false }},
	})
}

// confirmLater adds a command that succeeds long after all the others, and returns its time.
func confirmLater(r *record.Record, verb string) time.Time {
	given := r.Start.Add(time.Hour / 2)
	r.Orders = append(r.Orders, record.Order{Verb: verb, Attempts: []record.Attempt{{From: given, Until: given}}})
	return given
}

func TestViolationsOfTheAccounts(t *testing.T) {
	testViolations(t, tailed, []violation{
		{"a line does not add up", Blocks, "do not add up", func(r *record.Record) { openBlock(r).Undecided++ }},
		{"an open block counts too much", Final, "fewer decisions", func(r *record.Record) {
			b := openBlock(r)
			b.Saved, b.Rejected, b.Undecided = b.Events, 0, 0
		}},
		{"a trigger line is miscounted", Blocks, "its decisions make it", func(r *record.Record) { fullBlock(r, settled).Lines["jet"]++ }},
		{"stage one's passes are miscounted", Blocks, "its decisions make it", func(r *record.Record) { fullBlock(r, settled).Passed++ }},
		{"shares overlap", OneMenu, "the shares of", func(r *record.Record) {
			blocks := poll(r, "blocks", settled).Blocks
			b := &blocks[slices.IndexFunc(blocks, func(b record.Block) bool { return b.Shares != nil })]
			b.Shares = append(b.Shares, b.Shares[0])
		}},
		{"a prescale is not the declared one", Prescales, "the menu declares", func(r *record.Record) { fullBlock(r, settled).Prescales["soft"] = 3 }},
		{"a prescale keeps everything", Prescales, "level 3 kept", func(r *record.Record) {
			decisions := poll(r, "decisions", settled).Decisions
			for i := range decisions {
				decisions[i].Level = 3
			}
		}},
		{"live time is wrong", Lumi, " for {Block:1 ", func(r *record.Record) { poll(r, "lumi", settled).Lumi[1].Live++ }},
		{"a block is unchecked after a fault of control alone", Lumi, "can have cost its samples", func(r *record.Record) {
			r.Faults, poll(r, "lumi", settled).Lumi[1].Flaws = []record.Fault{{Nodes: []string{"control-0"}, From: r.Start, Until: r.Start.Add(time.Hour)}}, []string{"unchecked"}
		}},
		{"a block is unchecked on a sound site", Lumi, "can have cost its samples", func(r *record.Record) {
			r.Faults, poll(r, "lumi", settled).Lumi[1].Flaws = nil, []string{"unchecked"}
		}},
		{"a copy's live time is wrong", Lumi, "from_copy", func(r *record.Record) { poll(r, "lumi", record.FromCopy).Lumi[0].Live++ }},
		{"an audit under beam finds a violation", Audit, "a lost copy", func(r *record.Record) {
			r.Polls = append(r.Polls, record.Poll{Command: "audit", Phase: during, Until: r.Start, Violations: []string{"a lost copy"}})
		}},
		{"a freed block is no longer freed", Transferred, "no longer lists", func(r *record.Record) { dropFirst(&poll(r, "blocks", rackDown).Freed) }},
		{"a transfer frees nothing", Transferred, "is not freed", func(r *record.Record) {
			for i := range r.Polls {
				r.Polls[i].Freed = nil
			}
		}},
		{"blocks are freed without a copy", Transferred, "in no manifest", func(r *record.Record) { r.Transfer, r.Relisted = nil, nil }},
		{"a manifest has another state", Transferred, "the manifest has {", func(r *record.Record) { r.Transfer.Blocks[0].State = "open" }},
		{"a rewritten manifest omits a file", Transferred, "stray.seg", func(r *record.Record) { r.Relisted.Unlisted = []string{"stray.seg"} }},
		{"a feeder's status goes back", Protocol, "went back", func(r *record.Record) {
			s := r.Statuses[len(r.Statuses)-1]
			s.ReleasedBelow--
			r.Statuses = append(r.Statuses, s)
		}},
	})
}

// openBlock finds a line of a full block that was still open.
func openBlock(r *record.Record) *record.Block {
	for _, p := range r.Polls {
		if i := slices.IndexFunc(p.Blocks, func(b record.Block) bool { return b.State == "open" && b.Events > 100 }); i >= 0 {
			return &p.Blocks[i]
		}
	}
	panic("the record has no open block")
}

// listAgain adds a doctored `run list` and then a true one, and returns the doctored one.
func listAgain(r *record.Record) *[]record.Run {
	r.Lists = append(r.Lists, slices.Clone(r.Runs()), r.Runs())
	return &r.Lists[len(r.Lists)-2]
}

func TestViolationsOfRunsAndStops(t *testing.T) {
	tail := func(r *record.Record) *record.Run {
		return &r.Runs()[slices.IndexFunc(r.Runs(), func(run record.Run) bool { return run.Late })]
	}
	testViolations(t, tailed, []violation{
		{"a run vanishes from the list", Runs, "later only", func(r *record.Record) { *listAgain(r) = r.Runs()[:1] }},
		{"a stop is forgotten", Runs, "went back", func(r *record.Record) { (*listAgain(r))[0].Stop = false }},
		{"a drained run opens again", Runs, "went back", func(r *record.Record) { (*listAgain(r))[0].Drained = false }},
		{"a run lists other IDs", Runs, "is listed with IDs", func(r *record.Record) { r.Runs()[0].IDs.End++ }},
		{"a run lists another menu", OneMenu, "is listed with menu", func(r *record.Record) {
			for i := range r.Menus {
				r.Menus[i].Moved = 0
			}
			for i := range r.Runs() {
				r.Runs()[i].Menu = "another"
			}
		}},
		{"a mask is recorded as later than it was", MaskRecord, "records the mask", func(r *record.Record) {
			m := &r.Runs()[0].Masks[0]
			m.BeganID = m.Begins() + 1
		}},
		{"a mask's exception is invented", MaskRecord, "records the mask [5]", func(r *record.Record) {
			run := &r.Runs()[0]
			run.MaskExceptions = []record.MaskException{{Boards: []int{5}, IDs: []record.Range{*run.IDs}}}
		}},
		{"the stopped run takes the tail", Tail, "control recorded the stop", func(r *record.Record) { tail(r).Late = false }},
		{"the tail takes events from before the stop", Commands, "and the run ends at", func(r *record.Record) {
			order(r, "run stop", false).Attempts[0].From = tail(r).Start.Add(time.Millisecond)
		}},
		{"a run follows the tail", Tail, "follows a late one", func(r *record.Record) {
			r.Lists = append(r.Lists, append(slices.Clone(r.Runs()), record.Run{Run: 99}))
		}},
		{"an unmasked readout's tail is dead time", DeadTime, "cannot have lost", func(r *record.Record) {
			r.Gaps, lastDecision(r, func(record.Decision) bool { return true }).Decision = nil, "dead_time"
		}},
		{"a tail has no cause", Tail, "nothing kept it", func(r *record.Record) { r.Faults = nil }},
		{"a stop costs an event of its run", Incomplete, "cannot have lost", func(r *record.Record) {
			end := tail(r).IDs.First
			d := lastDecision(r, func(d record.Decision) bool { return d.Last < end && d.Reason == "stage1" })
			n := r.Nodes[slices.IndexFunc(r.Nodes, func(n record.Node) bool { return n.Role == "readout" })]
			d.Reason, d.MissingBoards, r.Gaps = "incomplete", without(boardsOf(n), d.Masked), nil
			for i, s := range r.Statuses {
				if s.Readout == n.Name() && s.HasEnded() {
					r.Statuses[i].TakenID = d.First
				}
			}
		}},
	})
}

func TestViolationsOfProgress(t *testing.T) {
	testViolations(t, tailed, []violation{
		{"a read fails with one rack down", Readable, "should survive", func(r *record.Record) {
			r.Faults = []record.Fault{{Do: record.Kill, Nodes: []string{"store-0", "store-3", "control-1"}, From: r.Start, Until: r.Start.Add(time.Hour)}}
			poll(r, "events", during).Failed = true
		}},
		{"a command fails with no fault", GoesOn, "board mask", func(r *record.Record) {
			later := r.Start.Add(time.Hour)
			r.Orders = append(r.Orders, record.Order{Verb: "board mask", Attempts: []record.Attempt{{From: later, Until: later, Failed: true}}})
		}},
		{"a mask is ordered far ahead", Masks, "after it was confirmed", func(r *record.Record) {
			r.Faults, r.Masks[0].FromID = nil, r.Beam.Next(time.Minute)
		}},
		{"a readout takes no marks", NotRefused, "had taken marks only", func(r *record.Record) {
			r.Faults, r.Statuses[0].At = nil, r.Start.Add(2*markWithin)
		}},
		{"the beam waits for control", GoesOn, "was not freed within 4s", func(r *record.Record) {
			r.Orders = nil
			r.Faults = []record.Fault{{Do: record.Kill, Nodes: []string{"control-0", "control-1"}, From: r.Start, Until: r.Start.Add(time.Hour)}}
			stallFreeing(r, 8*time.Second)
		}},
		{"a takeover is slow", GoesOn, "the dispatcher was lost", func(r *record.Record) {
			r.Orders = nil
			r.Faults = []record.Fault{
				{Do: record.Kill, Nodes: []string{"farm-0"}, Dispatcher: true, From: r.Start, Until: r.Start.Add(time.Second)},
				{Do: record.Kill, Nodes: []string{"readout-0"}, From: r.Start.Add(3 * time.Second), Until: r.Start.Add(time.Hour)},
			}
			stallFreeing(r, 3*time.Second)
		}},
		{"a block stays open", GoesOn, "had been open", func(r *record.Record) { calmBanner(r).Backlog.OldestOpenS = 13 }},
		{"the backlog of a hold does not drain", GoesOn, "had been open for 21 s", func(r *record.Record) {
			r.Banners[0].Backlog.Held, calmBanner(r).Backlog.OldestOpenS = true, 20
			r.Banners = append(r.Banners, *lastBanner(r))
			lastBanner(r).Backlog.OldestOpenS++
		}},
	})
}

// damagedLine finds the last poll that showed a damaged block before its revision, and that block.
func damagedLine(r *record.Record) (*record.Poll, *record.Block) {
	final := poll(r, "blocks", settled).Blocks
	for i, p := range slices.Backward(r.Polls) {
		for k, b := range p.Blocks {
			if b.State == "damaged" && b.Revision < final[k].Revision && b.Saved < final[k].Saved {
				return &r.Polls[i], &p.Blocks[k]
			}
		}
	}
	panic("the record has no revised block")
}

func TestViolationsOfRevisions(t *testing.T) {
	number := func(r *record.Record) int { _, b := damagedLine(r); return b.Block }
	testViolations(t, revised, []violation{
		{"a block changes and keeps its revision", Revisions, " after {", func(r *record.Record) {
			for _, p := range r.Polls {
				for i := range p.Blocks {
					p.Blocks[i].Revision = 0
				}
			}
		}},
		{"an earlier revision has two states", Revisions, " after {", func(r *record.Record) {
			p, b := damagedLine(r)
			other := *p
			other.Blocks = slices.Clone(p.Blocks)
			other.Blocks[b.Block].Debug++
			r.Polls = slices.Insert(r.Polls, slices.IndexFunc(r.Polls, func(q record.Poll) bool { return q.From.Equal(p.From) }), other)
		}},
		{"a freed block is revised", Revisions, "freed: true", func(r *record.Record) { p, b := damagedLine(r); p.Freed = []int{b.Block} }},
		{"a complete block is revised", Revisions, "State:complete", func(r *record.Record) { _, b := damagedLine(r); b.State, b.DeadTime = "complete", 0 }},
		{"a revision loses a saved event", Revisions, " after {", func(r *record.Record) { _, b := damagedLine(r); b.Saved = b.Events }},
		{"a revision is not in the history", Revisions, "reopened", func(r *record.Record) { r.History[entry(r, "block reopened")].Action = "" }},
		{"a decision becomes dead time for a while", Final, "had been decided", func(r *record.Record) {
			first := *poll(r, "decisions", settled)
			first.Phase, first.From = during, r.Start.Add(-time.Hour)
			second := first
			second.Decisions = slices.Clone(first.Decisions)
			second.Decisions[0].Decision = "dead_time"
			r.Polls = slices.Insert(r.Polls, 0, first, second)
		}},
		{"a closed block's dead time is filled unannounced", Final, "and the settled run", func(r *record.Record) {
			decision(r, rackDown, "stage1").Decision = "dead_time"
		}},
		{"a result that returned stays dead time", Released, "cannot have lost", func(r *record.Record) {
			block := number(r)
			lastDecision(r, func(d record.Decision) bool { return d.Block == block && d.Reason == "stage1" }).Decision = "dead_time"
		}},
		{"lumi gives an old revision", Lumi, "after the block had closed", func(r *record.Record) { poll(r, "lumi", settled).Lumi[number(r)].Revision = 0 }},
		{"lumi accepts outdated files", Revisions, "outdated file", func(r *record.Record) {
			for i, p := range r.Polls {
				r.Polls[i].Failed = p.Failed && p.Command != "lumi_of_old_files"
			}
		}},
		{"a second export keeps outdated files", Revisions, "an earlier revision", func(r *record.Record) {
			for _, p := range r.Polls {
				if p.Command == "lumi_of_old_files" {
					poll(r, "export", settled).Files = p.Files
				}
			}
		}},
	})
}

func TestDeadTimeInAnOpenBlockMayBeFilled(t *testing.T) {
	r := load(t, revised)
	early := *poll(r, "decisions", settled)
	early.Phase, early.From, early.Decisions = during, r.Start.Add(-time.Hour), slices.Clone(early.Decisions[:1])
	early.Command, early.Decisions[0].Decision = "lookup", "dead_time"
	r.Polls = slices.Insert(r.Polls, 0, early)
	if verdict := Judge(r); len(verdict.Broken) > 0 {
		t.Error(verdict)
	}
}
