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
		if b := j.blocks[d.Block]; !b.Records(d.First, d.Last, d.Menu, d.Level) {
			j.broke(OneMenu, "%+v is in a block that does not give it that setting: %+v", d, b)
		}
		if isSaved(d) != (d.Reason == "selected") {
			j.broke(Right, "decision and reason disagree: %+v", d)
		}
		for id := d.First; id <= d.Last; id++ {
			switch {
			case d.Decision == "dead_time":
				j.checkDeadTime(id)
			case d.Reason == "incomplete":
				j.checkIncomplete(id, d)
			default:
				j.checkJudged(id, d)
			}
		}
	}
}

// checkJudged checks an event that Kestrel took for whole.
func (j *judge) checkJudged(id uint64, d record.Decision) {
	if absent := j.Beam.Absent(id); len(absent) > 0 && !d.Partly {
		flaw, _ := j.Beam.Flaw(id)
		j.broke(Whole, "event %d had flaw %d on boards %v, and got %+v", id, flaw, absent, d)
		return
	}
	reason, streams := j.menus[d.Menu].Outcome(j.Beam.Energy(id))
	low := []string{beam.LowStream}
	if len(d.Unexamined) > 0 && (d.Level == 0 || !slices.Equal(d.Unexamined, low)) || d.Partly && isSaved(d) {
		j.broke(Prescales, "no declared prescale explains %+v", d)
	}
	if len(d.Unexamined) > 0 && slices.Equal(streams, low) {
		reason, streams = "stage1", nil
	}
	if d.Reason == "prescaled" {
		if d.Level == 0 || !slices.Equal(streams, low) || !slices.Equal(d.DroppedFrom, low) {
			j.broke(Prescales, "event %d belongs in %v, and got %+v", id, streams, d)
		}
	} else if d.Reason != reason || !slices.Equal(d.Streams, streams) {
		j.broke(Right, "event %d of %d GeV should be %s %v, and got %+v", id, j.Beam.Energy(id), reason, streams, d)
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

// checkDeadTime allows dead time only if nothing of the event need survive. The spill is never full here.
func (j *judge) checkDeadTime(id uint64) {
	for _, n := range j.readouts {
		if e := j.excuse(n, id); !e.lost && len(j.Beam.AppendSent(nil, id, n.Served())) > 0 {
			j.blame(DeadTime, e, n, id)
			return
		}
	}
}

// checkIncomplete wants exactly the spoiled boards named, and all those of any readout that lost the event.
func (j *judge) checkIncomplete(id uint64, d record.Decision) {
	spoiled := j.Beam.Absent(id)
	var want []int
	for _, n := range j.readouts {
		all, named := boardsOf(n), within(d.MissingBoards, n)
		e := j.excuse(n, id)
		if slices.Equal(named, all) && !slices.Equal(within(spoiled, n), all) {
			if !e.lost {
				j.blame(Incomplete, e, n, id)
			}
			want = append(want, all...)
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
	reason, streams := j.menus[d.Menu].Outcome(j.Beam.Energy(id))
	droppable := d.Level > 0 && slices.Equal(streams, []string{beam.LowStream})
	return reason == "selected" && !droppable && !slices.Contains(d.MissingBoards, j.Beam.SignalBoard())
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
			if d.Decision != "undecided" {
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
