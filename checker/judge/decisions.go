package judge

import (
	"reflect"
	"slices"
	"sort"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// decisionsOn gives the settled decisions that touch the IDs [first, end).
func (j *judge) decisionsOn(first, end uint64) []record.Decision {
	if first >= end {
		return nil
	}
	from := sort.Search(len(j.decisions), func(i int) bool { return j.decisions[i].Last >= first })
	to := sort.Search(len(j.decisions), func(i int) bool { return j.decisions[i].First >= end })
	return j.decisions[from:to]
}

// checkDecisions checks the settled decision on each ID against what was sent.
func (j *judge) checkDecisions() {
	for _, d := range j.decisions {
		j.Tested[d.Reason] += int(d.Last + 1 - d.First)
		if d.Decision == "undecided" {
			j.broke(Decided, "left undecided: %+v", d)
			continue
		}
		if d.Partly {
			j.Tested["partly_built"] += int(d.Last + 1 - d.First)
		}
		if len(d.Unexamined) > 0 && (d.Level == 0 || !slices.Equal(d.Unexamined, lowOnly)) || d.Partly && (isSaved(d) || d.Quarantined || hasSummary(d)) {
			j.broke(Prescales, "no declared prescale explains %+v", d)
		}
		if b := j.blocks[d.Block]; !b.Records(d.First, d.Last, d.Menu, d.Level, d.Masked) {
			j.broke(OneMenu, "%+v is in a block that does not give it that setting: %+v", d, b)
		}
		if isSaved(d) != (d.Reason == "selected" || d.Reason == "debug") {
			j.broke(Right, "decision and reason disagree: %+v", d)
		}
		for id := d.First; id <= d.Last; id++ {
			switch {
			case d.Decision == "dead_time":
				j.checkDeadTime(id, d)
			case d.Reason == "incomplete":
				j.checkIncomplete(id, d)
			default:
				j.checkJudged(id, d)
			}
		}
	}
}

var lowOnly = []string{beam.LowStream}

// has reports whether the algorithms could read a board of the events.
func has(d record.Decision, board int) bool {
	return !slices.Contains(d.Masked, board) && !slices.Contains(d.MissingBoards, board)
}

// energy is the deposit that the algorithms can see in an event.
func (j *judge) energy(id uint64, d record.Decision) int {
	if !has(d, j.Beam.SignalBoard()) {
		return 0
	}
	return j.Beam.Energy(id)
}

// outcome is what the menu makes of the boards that an event has, with no prescale.
func (j *judge) outcome(id uint64, d record.Decision) (reason string, streams []string) {
	reason, streams = j.menus[d.Menu].Outcome(j.Beam.Run, id, j.energy(id, d))
	if j.Beam.Fails(id) && has(d, beam.TrapBoard) {
		reason = "debug"
	}
	return reason, streams
}

func without(boards, others []int) []int {
	return slices.DeleteFunc(slices.Clone(boards), func(board int) bool { return slices.Contains(others, board) })
}

// checkJudged checks an event that Kestrel took for whole.
func (j *judge) checkJudged(id uint64, d record.Decision) {
	if absent := without(j.Beam.Absent(id), d.Masked); len(absent) > 0 && (!d.Partly || slices.Contains(absent, j.Beam.SignalBoard())) {
		flaw, _ := j.Beam.Flaw(id)
		j.broke(Whole, "event %d had flaw %d on boards %v, and got %+v", id, flaw, absent, d)
		return
	}
	reason, streams := j.outcome(id, d)
	if len(d.Unexamined) > 0 && slices.Equal(streams, lowOnly) {
		if streams = nil; reason != "debug" {
			reason = "stage1"
		}
	}
	got := slices.DeleteFunc(slices.Clone(d.Streams), func(s string) bool { return s == beam.DebugStream })
	switch {
	case (reason == "debug") != (d.Reason == "debug"):
		j.broke(Debug, "event %d should be %s, and got %+v", id, reason, d)
	case d.Reason == "prescaled":
		if d.Level == 0 || !slices.Equal(streams, lowOnly) || !slices.Equal(d.DroppedFrom, lowOnly) {
			j.broke(Prescales, "event %d belongs in %v, and got %+v", id, streams, d)
		}
	case d.Reason != reason || !slices.Equal(got, streams):
		j.broke(Right, "event %d of %d GeV should be %s %v, and got %+v", id, j.Beam.Energy(id), reason, streams, d)
	}
	if passedStageOne(d) {
		j.checkMoved(id, d)
	}
}

// blame reports a loss that has no excuse. If the readout went down after the event's release, the record cannot
// tell whether it was lost then or before, so both promises are named.
func (j *judge) blame(promise Promise, e excuse, n record.Node, id uint64) {
	const format = "event %d (beam time %v) lacks fragments that %s was sent and cannot have lost: %+v"
	args := []any{id, j.Beam.Time(id), n.Name(), j.decisionsOn(id, id+1)[0]}
	j.broke(promise, format, args...)
	if e.released {
		j.broke(Released, format, args...)
	}
}

// checkDeadTime allows dead time only if nothing of the event need survive, or the ladder may be used up.
func (j *judge) checkDeadTime(id uint64, d record.Decision) {
	if j.Overload && j.troubled(j.timeOf(id)) {
		return
	}
	for _, n := range j.readouts {
		// What only a masked readout was fed past the stop is dead time, too.
		// Dead time was never judged, so its line need not have the mask that its run records.
		leavesSome := func(mask []int) bool { return len(without(boardsOf(n), mask)) > 0 }
		counts := leavesSome(d.Masked) && slices.ContainsFunc(j.masksAt(id), leavesSome)
		if e := j.excuse(n, id); counts && !e.lost && len(j.Beam.AppendSent(nil, id, n.Served())) > 0 {
			if j.Overload {
				j.blame(NoTrace, e, n, id)
			} else {
				j.blame(DeadTime, e, n, id)
			}
			return
		}
	}
}

// checkIncomplete wants exactly the spoiled boards named, and all those of any readout that lost the event.
func (j *judge) checkIncomplete(id uint64, d record.Decision) {
	spoiled := without(j.Beam.Absent(id), d.Masked)
	if d.Partly { // a board that was not fetched cannot be missed
		spoiled = without(spoiled, without(spoiled, d.MissingBoards))
	}
	var want []int
	for _, n := range j.readouts {
		all, named := without(boardsOf(n), d.Masked), within(d.MissingBoards, n)
		e := j.excuse(n, id)
		if len(named) > 0 && (slices.Equal(named, all) || d.Partly && e.lost) && !slices.Equal(within(spoiled, n), all) {
			if !e.lost {
				j.blame(Incomplete, e, n, id)
			}
			want = append(want, named...)
		} else {
			want = append(want, within(spoiled, n)...)
		}
	}
	if len(want) == 0 || !slices.Equal(d.MissingBoards, want) {
		j.broke(Incomplete, "event %d should lack boards %v, and got %+v", id, want, d)
	}
	if !d.Quarantined && j.wouldKeep(id, d) {
		j.broke(Quarantine, "what arrived of event %d (%d GeV, spoiled boards %v) is not kept: %+v", id, j.Beam.Energy(id), spoiled, d)
	}
}

// wouldKeep reports whether the menu surely selects what is left of an event.
func (j *judge) wouldKeep(id uint64, d record.Decision) bool {
	reason, streams := j.outcome(id, d)
	return reason == "debug" || reason == "summarised" || reason == "selected" && (d.Level == 0 || !slices.Equal(streams, lowOnly))
}

func boardsOf(n record.Node) (boards []int) {
	for i := range n.Boards {
		boards = append(boards, n.FirstBoard+i)
	}
	return boards
}

func within(boards []int, n record.Node) []int {
	return slices.DeleteFunc(slices.Clone(boards), func(board int) bool { return !n.Served().Has(board) })
}

// checkDecisionHistory checks that whatever was once shown as decided stayed so, unchanged.
func (j *judge) checkDecisionHistory() {
	if len(j.decisions) == 0 {
		return
	}
	first, end := j.Beam.FirstID, j.decisions[len(j.decisions)-1].Last+1
	decided := make([]bool, end-first)
	for _, p := range j.polls("decisions", "lookup") {
		closed, next := j.closedBefore(p), j.Beam.First(p.FirstBlock)
		listing := p.Command == "decisions" && !p.Failed
		for _, d := range p.Decisions {
			if d.First < first || d.Last >= end || d.Last < d.First || listing && d.First != next {
				j.broke(Decided, "%s shows %+v, which was not fed or does not follow ID %d", j.name(p), d, next-1)
				break
			}
			next = d.Last + 1
			seen := decided[d.First-first : next-first]
			// Dead time is no decision. It may yet be filled, unless its block had closed for the last time.
			if d.Decision != "undecided" && (d.Decision != "dead_time" || closed[d.Block]) {
				j.checkUnchanged(p, d)
				for i := range seen {
					seen[i] = true
				}
			} else if closed[d.Block] {
				j.broke(Blocks, "%s shows %+v in a block that had closed", j.name(p), d)
			} else if slices.Contains(seen, true) {
				j.broke(Final, "%s shows %+v, which had been decided", j.name(p), d)
			}
		}
		if want := min(end, j.Beam.First(p.LastBlock+1)); listing && next != want {
			j.broke(Decided, "%s ends before ID %d, and its blocks before %d", j.name(p), next, want)
		}
	}
}

func (j *judge) checkUnchanged(p record.Poll, d record.Decision) {
	for _, final := range j.decisionsOn(d.First, d.Last+1) {
		moved := final
		moved.First, moved.Last = d.First, d.Last
		if !reflect.DeepEqual(moved, d) {
			j.broke(Final, "%s shows %+v, and the settled run %+v", j.name(p), d, final)
		}
	}
}
