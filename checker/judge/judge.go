// Package judge checks a record against Kestrel's promises. It does no I/O. It asks for speed only
// where a promise states a time, and that time runs only while no fault is at work.
package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// A Promise names a check. README.md says what each rests on.
type Promise string

// The promises.
const (
	Decided     Promise = "decided"
	Final       Promise = "final"
	Right       Promise = "right"
	Whole       Promise = "whole"
	TwoRacks    Promise = "two-racks"
	Kept        Promise = "kept"
	Once        Promise = "once"
	OneMenu     Promise = "one-menu"
	Replays     Promise = "replays"
	NotRefused  Promise = "not-refused"
	Prescales   Promise = "prescales"
	Blocks      Promise = "blocks"
	Runs        Promise = "runs"
	Incomplete  Promise = "incomplete"
	Quarantine  Promise = "quarantine"
	DeadTime    Promise = "dead-time"
	Released    Promise = "released"
	Protocol    Promise = "protocol"
	Progress    Promise = "progress"
	Readable    Promise = "readable"
	StaysAlive  Promise = "stays-alive"
	Early       Promise = "too-early"
	Masks       Promise = "masks"
	Debug       Promise = "debug"
	Loud        Promise = "loud"
	Transferred Promise = "transferred"
	Commands    Promise = "commands"
	NoTrace     Promise = "no-trace"
	Proportion  Promise = "proportion"
	Lumi        Promise = "lumi"
	Revisions   Promise = "revisions"
	Tail        Promise = "tail"
	MaskRecord  Promise = "mask-record"
	History     Promise = "history"
	InForce     Promise = "in-force"
	Alarms      Promise = "alarms"
	Audit       Promise = "audit"
	Summarised  Promise = "summaries"
	WholeShare  Promise = "whole-share"
	GoesOn      Promise = "goes-on"
	maxEvidence         = 5
)

// A Verdict lists the broken promises, and how much the run put to the test.
type Verdict struct {
	Broken map[Promise]*Breach
	Tested map[string]int
}

// A Breach counts the failures of one promise, and describes the first few.
type Breach struct {
	Count    int
	Evidence []string
}

func (v Verdict) String() string {
	var text strings.Builder
	for _, what := range slices.Sorted(maps.Keys(v.Tested)) {
		fmt.Fprintf(&text, "%s=%d ", what, v.Tested[what])
	}
	text.WriteString("\n")
	for _, promise := range slices.Sorted(maps.Keys(v.Broken)) {
		breach := v.Broken[promise]
		fmt.Fprintf(&text, "BROKEN %s, %d times:\n  %s\n", promise, breach.Count, strings.Join(breach.Evidence, "\n  "))
	}
	if len(v.Broken) == 0 {
		text.WriteString("every promise held\n")
	}
	return text.String()
}

type judge struct {
	*record.Record
	Verdict
	readouts []record.Node
	menus    map[string]beam.Menu // by version

	// These hold what the settled run shows. Everything seen at any other time must agree with them.
	blocks    []record.Block
	decisions []record.Decision

	losses []loss
}

// Judge checks every promise.
func Judge(r *record.Record) Verdict {
	j := &judge{Record: r, Verdict: Verdict{map[Promise]*Breach{}, map[string]int{}}, menus: map[string]beam.Menu{}}
	for _, n := range r.Nodes {
		if n.Role == "readout" {
			j.readouts = append(j.readouts, n)
		}
	}
	for _, m := range r.Menus {
		j.menus[m.Version] = m.Menu
	}
	j.checkConduct()
	j.checkFeed()
	j.blocks, j.decisions = j.settled("blocks").Blocks, j.settled("decisions").Decisions
	if !j.checkTiling() {
		return j.Verdict
	}
	j.findLosses()
	j.checkBlocks()
	j.checkRuns()
	j.checkMenus()
	j.checkOrders()
	j.checkStop()
	j.checkBlockHistory()
	j.checkDecisions()
	j.checkDecisionHistory()
	j.checkEvents("events", isSaved)
	j.checkEvents("quarantine", isQuarantined)
	j.checkSummaryDecisions()
	if j.Beam.Summaries {
		j.checkEvents("summaries", hasSummary)
		j.checkEvents("quarantined_summaries", hasQuarantinedSummary)
	}
	j.checkExports()
	j.checkReplays()
	j.checkMasks()
	j.checkTotals()
	j.checkAlarms()
	j.checkTransfer()
	j.checkGoodBlocks()
	j.checkProportion()
	j.checkRevisions()
	j.checkTail()
	j.checkAccounts()
	j.checkHistory()
	j.checkControlRoom()
	if j.Probed {
		j.checkMaskRecords()
		j.checkProgress()
	}
	return j.Verdict
}

func (j *judge) broke(promise Promise, format string, args ...any) {
	if j.Broken[promise] == nil {
		j.Broken[promise] = &Breach{}
	}
	breach := j.Broken[promise]
	if breach.Count++; breach.Count <= maxEvidence {
		breach.Evidence = append(breach.Evidence, fmt.Sprintf(format, args...))
	}
}

func (j *judge) polls(commands ...string) []record.Poll {
	return slices.DeleteFunc(slices.Clone(j.Polls), func(p record.Poll) bool { return !slices.Contains(commands, p.Command) })
}

func (j *judge) settled(command string) record.Poll {
	for _, p := range j.polls(command) {
		if p.Phase == record.Settled {
			return p
		}
	}
	j.broke(Readable, "the settled run was not read with %s", command)
	return record.Poll{}
}

// name identifies a poll in evidence.
func (j *judge) name(p record.Poll) string {
	return fmt.Sprintf("%s at %.2f s (%s)", p.Command, p.From.Sub(j.Start).Seconds(), p.Phase)
}

// checkConduct looks for hangs, crashes, and reads that fail when they have no excuse.
func (j *judge) checkConduct() {
	for _, stall := range j.Stalls {
		j.broke(Progress, "%s", stall)
	}
	for _, death := range slices.Concat(j.Deaths, j.Crashes) {
		j.broke(StaysAlive, "%s", death)
	}
	for _, p := range j.Polls {
		j.Tested["polls"]++
		if p.Failed && p.Phase != record.During && p.Command != "lumi_of_old_files" {
			j.broke(Readable, "%s: %s", j.name(p), p.Stderr)
		} else if p.Failed {
			j.Tested["polls_failed"]++
		}
	}
	j.Tested["faults"] = len(j.Faults)
	for _, f := range j.Faults {
		if cuts(f) {
			j.Tested["links_cut"]++
		}
	}
}

// checkFeed checks what the readouts said to their feeders.
func (j *judge) checkFeed() {
	const noRunHere, replaced = 1, 2
	refusals := map[string]int{}
	for _, s := range j.Sessions {
		j.Tested["sessions_"+string(s.Way)]++
		if s.Refusal != 0 && s.Refusal != noRunHere && s.Refusal != replaced {
			// Each piece of bad input may be refused once.
			if refusals[s.Readout]++; refusals[s.Readout] > j.BadInputs[s.Readout] {
				j.broke(NotRefused, "%s: %s", s.Readout, s.Cause)
			}
			j.Tested["refusals"]++
		}
		if !slices.ContainsFunc(j.readouts, func(n record.Node) bool { return n.Name() == s.Readout && n.Served() == s.Boards }) {
			j.broke(Protocol, "%s welcomed boards %v, which are not those of the site", s.Readout, s.Boards)
		}
	}
	for _, count := range j.BadInputs {
		j.Tested["bad_inputs"] += count
	}
	last := map[int]record.Status{} // by connection
	for _, s := range j.Statuses {
		was := last[s.Connection]
		if s.Connection > 0 && (s.NextBlock < was.NextBlock || s.TakenID < was.TakenID || s.ReleasedBelow < was.ReleasedBelow || s.Ended < was.Ended) {
			j.broke(Protocol, "on one connection, the status went back from %+v to %+v", was, s)
		}
		last[s.Connection] = s
		unmarked := s.Ended > 0 && s.TakenNs == 0 && s.TakenID == 0 // it was stopped before its feeder began
		if s.NextBlock > 0 && !unmarked && s.TakenID != j.Beam.Next(nanoseconds(s.TakenNs)) {
			j.broke(Protocol, "%s took the mark (%d, %d), which was never sent", s.Readout, s.TakenNs, s.TakenID)
		}
	}
}
