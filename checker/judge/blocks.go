package judge

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

func nanoseconds(ns uint64) time.Duration { return time.Duration(ns) }

// ends gives the earliest and the latest beam time at which the fill's runs may end. A stopped fill ends where its
// furthest present readout does, and has every whole block that any readout marked, if need be in a late run.
// A readout that lost its disk has forgotten its end, and one that was killed has forgotten its marks.
func (j *judge) ends() (earliest, latest time.Duration) {
	if j.End > 0 {
		return j.End, j.End
	}
	told := map[string]bool{}
	for _, s := range j.Statuses {
		taken := nanoseconds(s.TakenNs)
		if s.HasEnded() {
			told[s.Readout], latest = true, max(latest, taken)
		}
		hit := func(by func(record.Fault) bool) bool {
			return slices.ContainsFunc(j.Faults, func(f record.Fault) bool { return by(f) && f.Until.After(s.At) && slices.Contains(f.Nodes, s.Readout) })
		}
		switch {
		case hit(wipes), !s.HasEnded() && (j.OutsideFaults || hit(kills)):
		case s.HasEnded() && !hit(goesOnWithout):
			earliest = max(earliest, taken)
		default:
			// A late run is for IDs, so it need not have empty blocks behind its last.
			blocks := int(taken / j.Beam.Block)
			for blocks > 0 && j.Beam.Events(blocks-1) == 0 {
				blocks--
			}
			earliest = max(earliest, j.Beam.Block*time.Duration(blocks))
		}
	}
	if len(told) == 0 {
		j.broke(Protocol, "no readout told its feeder that the stopped run had ended")
	}
	if len(told) < len(j.readouts) {
		latest = max(latest, j.Beam.Block*time.Duration(len(j.blocks)))
	}
	return earliest, latest
}

// checkTiling checks that the settled blocks are those that were fed, and that the settled decisions cover each
// of their IDs once. The other checks mean nothing without that.
func (j *judge) checkTiling() bool {
	earliest, latest := j.ends()
	end := min(latest, j.Beam.Block*time.Duration(len(j.blocks)))
	if end < earliest || end <= j.Beam.Block*time.Duration(len(j.blocks)-1) {
		j.broke(Blocks, "there are %d blocks of %v, in a run that ended at %v to %v", len(j.blocks), j.Beam.Block, earliest, latest)
		return false
	}
	for i, b := range j.blocks {
		first, next := j.Beam.First(i), min(j.Beam.First(i+1), j.Beam.Next(end))
		if b.Block != i || b.First != first || b.End() != next {
			j.broke(Blocks, "block %d was fed IDs [%d, %d), and is listed as %+v", i, first, next, b)
			return false
		}
	}
	next := j.Beam.FirstID
	for _, d := range j.decisions {
		if d.First != next || d.Last < d.First {
			j.broke(Decided, "ID %d is due, and the decisions go on with %+v", next, d)
			return false
		}
		if d.Block < 0 || d.Block >= len(j.blocks) || d.Block != j.Beam.BlockOf(d.First) || d.Block != j.Beam.BlockOf(d.Last) {
			j.broke(Blocks, "a decision is outside its block: %+v", d)
			return false
		}
		next = d.Last + 1
	}
	if next != j.Beam.Next(end) {
		j.broke(Decided, "the decisions end before ID %d, and the run before %d", next, j.Beam.Next(end))
		return false
	}
	for _, s := range j.Statuses {
		if s.ReleasedBelow > next && s.ReleasedBelow > j.Beam.FirstID {
			j.broke(Released, "the run ends before ID %d, and %+v", next, s)
		}
	}
	return true
}

// checkBlocks checks each settled block against its decisions.
func (j *judge) checkBlocks() {
	for _, b := range j.blocks {
		j.Tested["blocks_"+b.State]++
		if b.State == "open" {
			j.broke(Progress, "block %d is still open", b.Block)
		} else if want := j.tally(b); !reflect.DeepEqual(withoutZeros(b), want) {
			j.broke(Blocks, "block %d is listed as %+v, and its decisions make it %+v", b.Block, b, want)
		}
		shed := withoutZeros(b)
		if len(shed.Prescaled)+len(shed.Unexamined) == 0 && b.Partly == 0 || j.SmallBuffer && !j.Overload {
			continue
		} else if !j.Overload {
			j.broke(Early, "block %d dropped %v, left %v unexamined and built %d events partly, though buffer and spill were nearly empty", b.Block, shed.Prescaled, shed.Unexamined, b.Partly)
		} else if !j.troubled(j.began(b.Block)) {
			j.broke(NoTrace, "block %d dropped %v, left %v unexamined and built %d events partly, long after the last fault", b.Block, shed.Prescaled, shed.Unexamined, b.Partly)
		}
	}
}

func (j *judge) began(block int) time.Time { return j.Start.Add(j.Beam.Block * time.Duration(block)) }

func (j *judge) tally(b record.Block) record.Block {
	t := record.Block{
		Block: b.Block, First: b.First, Last: b.Last, State: "complete", Menu: b.Menu, Level: b.Level, Masked: b.Masked, Shares: b.Shares,
		Revision: b.Revision, Prescales: b.Prescales, Lines: map[string]uint64{},
		Events: b.End() - b.First, Streams: map[string]uint64{}, Prescaled: map[string]uint64{},
		Unexamined: map[string]uint64{}, Quarantined: map[string]uint64{}, StreamSummaries: map[string]uint64{},
	}
	for _, d := range j.decisionsOn(b.First, b.End()) {
		n := d.Last + 1 - d.First
		switch d.Decision {
		case "saved":
			t.Saved += n
			count(t.Lines, d.Lines, n)
		case "rejected":
			t.Rejected += n
		case "dead_time":
			t.DeadTime, t.State = t.DeadTime+n, "damaged"
		default:
			t.Undecided, t.State = t.Undecided+n, "open"
		}
		switch d.Reason {
		case "incomplete":
			t.Incomplete += n
		case "debug":
			t.Debug += n
		}
		if len(d.Stage1Lines) > 0 && d.Reason != "incomplete" && d.Reason != "debug" {
			t.Passed += n
		}
		if d.Partly {
			t.Partly += n
		}
		count(t.Streams, slices.DeleteFunc(slices.Clone(d.Streams), func(s string) bool { return s == beam.DebugStream }), n)
		if hasSummary(d) {
			t.Summaries += n
			count(t.StreamSummaries, d.Summaries, n)
		}
		count(t.Prescaled, d.DroppedFrom, n)
		count(t.Unexamined, d.Unexamined, n)
		count(t.Quarantined, d.SelectedBy, n)
	}
	return t
}

func count(counts map[string]uint64, streams []string, n uint64) {
	for _, stream := range streams {
		counts[stream] += n
	}
}

func withoutZeros(b record.Block) record.Block {
	for _, counts := range []*map[string]uint64{&b.Lines, &b.Streams, &b.Prescaled, &b.Unexamined, &b.Quarantined, &b.StreamSummaries} {
		kept := map[string]uint64{}
		maps.Copy(kept, *counts)
		maps.DeleteFunc(kept, func(_ string, n uint64) bool { return n == 0 })
		*counts = kept
	}
	return b
}

// checkBlockHistory checks that a block's IDs never changed, and that a closed block changed only by a revision that
// filled dead time.
func (j *judge) checkBlockHistory() {
	closed := make([]bool, len(j.blocks))
	for _, p := range j.polls("blocks") {
		for i, b := range p.Blocks {
			if b.Block != i || i >= len(j.blocks) {
				j.broke(Blocks, "%s lists block %d in place %d of finally %d", j.name(p), b.Block, i, len(j.blocks))
				break
			}
			switch final := j.blocks[i]; {
			case b.Revision != final.Revision:
				if b.Revision > final.Revision || b.First != final.First || b.Last != final.Last || closed[i] || b.State != "open" && !final.Revises(b) {
					j.broke(Blocks, "%s shows %+v, which is no earlier revision of %+v", j.name(p), b, final)
				}
				continue
			case b.State != "open" && (b.Menu != final.Menu || b.Level != final.Level):
				j.broke(OneMenu, "%s shows %+v, which ended as %+v", j.name(p), b, final)
			case b.First != final.First || b.Last != final.Last,
				b.State != "open" && !reflect.DeepEqual(b, final),
				b.State == "open" && closed[i]:
				j.broke(Blocks, "%s shows %+v (closed before: %t), which ended as %+v", j.name(p), b, closed[i], final)
			}
			closed[i] = closed[i] || b.State != "open"
		}
		if !p.Failed && len(p.Blocks) < len(closed) && slices.Contains(closed[len(p.Blocks):], true) {
			j.broke(Blocks, "%s lists only %d blocks, and a later one had closed", j.name(p), len(p.Blocks))
		}
	}
}

// closedBefore reports which blocks had been seen closed, at their last revision, when a poll began.
func (j *judge) closedBefore(p record.Poll) map[int]bool {
	closed := map[int]bool{}
	for _, earlier := range slices.Backward(j.Polls) {
		if earlier.Command == "blocks" && !earlier.Until.After(p.From) {
			for _, b := range earlier.Blocks {
				closed[b.Block] = b.State != "open" && !j.wasRevised(b)
			}
			break
		}
	}
	return closed
}

// wasRevised reports whether a line is of a closed block that a late result has changed since.
func (j *judge) wasRevised(b record.Block) bool {
	return b.Block >= 0 && b.Block < len(j.blocks) && j.blocks[b.Block].Revises(b)
}
