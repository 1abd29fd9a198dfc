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

// ends gives the earliest and the latest beam time at which the run may have ended. A stopped run ends where its
// furthest present readout does. One that was killed may not have told its feeder, and one that lost its disk has forgotten.
func (j *judge) ends() (earliest, latest time.Duration) {
	if j.End > 0 {
		return j.End, j.End
	}
	told := map[string]bool{}
	for _, s := range j.Statuses {
		if s.Ended == 0 {
			continue
		}
		told[s.Readout], latest = true, max(latest, nanoseconds(s.TakenNs))
		if !slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
			forgets := (f.Do == record.Wipe || f.Do == record.Rollback) && f.Until.After(s.At)
			return (goesOnWithout(f) || forgets) && slices.Contains(f.Nodes, s.Readout)
		}) {
			earliest = max(earliest, nanoseconds(s.TakenNs))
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

// checkBlocks checks each settled block against its decisions, and the order of the menus.
func (j *judge) checkBlocks() {
	menu := 0
	for _, b := range j.blocks {
		j.Tested["blocks_"+b.State]++
		if b.State == "open" {
			j.broke(Progress, "block %d is still open", b.Block)
		} else if want := j.tally(b); !reflect.DeepEqual(withoutZeros(b), want) {
			j.broke(Blocks, "block %d is listed as %+v, and its decisions make it %+v", b.Block, b, want)
		}
		version, judged := j.firstMenu(b)
		if m, known := j.menus[version]; known && j.Menus[m.Number].Moved == j.Beam.Run {
			j.Tested["blocks_moved"]++
		} else if known && !judged {
			continue
		} else if known && m.Number < menu && j.mayHaveMissed(j.Menus[menu], b) {
			j.Tested["blocks_under_old_orders"]++
		} else if !known || m.Number < menu || j.Menus[m.Number].Moved != 0 {
			j.broke(OneMenu, "block %d has menu %q, which is unknown or older than number %d before it", b.Block, version, menu)
		} else {
			menu = m.Number
		}
		if shed := withoutZeros(b); len(shed.Prescaled)+len(shed.Unexamined) > 0 && !j.SmallBuffer && !j.Overload {
			j.broke(Early, "block %d dropped %v and left %v unexamined, though buffer and spill were nearly empty", b.Block, shed.Prescaled, shed.Unexamined)
		}
	}
	j.Tested["menu_switches"] = menu
}

// mayHaveMissed reports whether a readout was away during a switch of menus, and readouts had had no quiet time to catch up
// when a block began. One may have given out that block under its old orders, beside a dispatcher that had the new ones.
func (j *judge) mayHaveMissed(m record.Menu, b record.Block) bool {
	const catchUp = 2 * time.Second
	caughtUp := m.Done
	for _, f := range j.Faults {
		hitsReadout := slices.ContainsFunc(j.readouts, func(n record.Node) bool { return slices.Contains(f.Nodes, n.Name()) })
		if back := f.Until.Add(catchUp); hitsReadout && f.From.Before(caughtUp) && back.After(caughtUp) {
			caughtUp = back
		}
	}
	return caughtUp.After(m.Done) && j.began(b.Block).Before(caughtUp)
}

// checkNoMenuIsEarly wants no decision under a menu that was switched to only after its block had ended.
func (j *judge) checkNoMenuIsEarly() {
	for _, d := range j.decisions {
		if m, known := j.menus[d.Menu]; known && j.Menus[m.Number].Moved == 0 && j.began(d.Block+1).Before(j.Menus[m.Number].Given) {
			j.broke(OneMenu, "%+v is in a block that ended before that menu was given, at %v", d, j.Menus[m.Number].Given)
		}
	}
}

func (j *judge) began(block int) time.Time { return j.Start.Add(j.Beam.Block * time.Duration(block)) }

// firstMenu is the menu of a block's first decision. A block with none has a menu that no slice was given.
func (j *judge) firstMenu(b record.Block) (version string, judged bool) {
	for _, d := range j.decisionsOn(b.First, b.End()) {
		if d.Decision != "dead_time" {
			return d.Menu, true
		}
	}
	return b.Menu, false
}

func (j *judge) tally(b record.Block) record.Block {
	t := record.Block{
		Block: b.Block, First: b.First, Last: b.Last, State: "complete", Menu: b.Menu, Level: b.Level, Masked: b.Masked, Shares: b.Shares,
		Events: b.End() - b.First, Streams: map[string]uint64{}, Prescaled: map[string]uint64{},
		Unexamined: map[string]uint64{}, Quarantined: map[string]uint64{},
	}
	for _, d := range j.decisionsOn(b.First, b.End()) {
		n := d.Last + 1 - d.First
		switch d.Decision {
		case "saved":
			t.Saved += n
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
		if d.Partly {
			t.Partly += n
		}
		count(t.Streams, slices.DeleteFunc(slices.Clone(d.Streams), func(s string) bool { return s == beam.DebugStream }), n)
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
	for _, counts := range []*map[string]uint64{&b.Streams, &b.Prescaled, &b.Unexamined, &b.Quarantined} {
		kept := map[string]uint64{}
		maps.Copy(kept, *counts)
		maps.DeleteFunc(kept, func(_ string, n uint64) bool { return n == 0 })
		*counts = kept
	}
	return b
}

// checkBlockHistory checks that a block's IDs never changed, and that closing was final.
func (j *judge) checkBlockHistory() {
	closed := make([]bool, len(j.blocks))
	for _, p := range j.polls("blocks") {
		for i, b := range p.Blocks {
			if b.Block != i || i >= len(j.blocks) {
				j.broke(Blocks, "%s lists block %d in place %d of finally %d", j.name(p), b.Block, i, len(j.blocks))
				break
			}
			switch final := j.blocks[i]; {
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

// closedBefore reports which blocks had been seen closed when a poll began.
func (j *judge) closedBefore(p record.Poll) map[int]bool {
	closed := map[int]bool{}
	for _, earlier := range slices.Backward(j.Polls) {
		if earlier.Command == "blocks" && !earlier.Until.After(p.From) {
			for _, b := range earlier.Blocks {
				closed[b.Block] = b.State != "open"
			}
			break
		}
	}
	return closed
}
