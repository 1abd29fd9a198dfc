package main

import (
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// maxExamples is how many breaches of each promise are printed.
const maxExamples = 5

// A judge is a pure function of the polls that it is shown, in order of time.
type judge struct {
	storeFaults bool

	nodes  []record.Node
	run    run
	blocks []*block
	now    poll
	// final says that the run was read whole after its drain.
	final bool
	// lone are the readings that found an event on fewer than two racks.
	lone []loneReading
	// lastHealthy is the time of the last reading that found an event on two racks.
	lastHealthy time.Time

	broken map[string][]string
	tested map[string]int
}

// A block is all that was ever said of one.
type block struct {
	line record.Block
	// said holds the decisions of the last whole reading, and of each partial one since.
	said [][]decision
	// decided says that said covers every ID.
	decided bool
	saved   map[uint64]decision
	events  map[uint64]event
}

func (b *block) closed() bool { return b.line.State != "open" }

// forgetDeadTime is called when the block's revision has risen, since a late result may then have filled its dead time.
func (b *block) forgetDeadTime() {
	b.decided = false
	for i, said := range b.said {
		b.said[i] = slices.DeleteFunc(said, func(d decision) bool { return d.kind() == "dead_time" })
	}
}

type loneReading struct {
	at    time.Time
	event event
}

func newJudge(storeFaults bool) *judge {
	return &judge{storeFaults: storeFaults, broken: map[string][]string{}, tested: map[string]int{}}
}

func (j *judge) broke(promise, format string, args ...any) {
	where := fmt.Sprintf("%s at %s: ", j.now.Command, j.now.At.Format("15:04:05.000"))
	j.broken[promise] = append(j.broken[promise], where+fmt.Sprintf(format, args...))
}

func (j *judge) see(p poll) {
	j.now = p
	j.tested["polls"]++
	if p.Failed {
		j.tested["polls_failed"]++
		if p.Final {
			j.broke("readable", "it fails long after the drain: %s", p.Stderr)
		}
	}
	switch p.Command {
	case "site":
		j.nodes = p.Nodes
	case "run":
		if len(p.Runs) > 0 {
			j.run = p.Runs[0]
		} else if !p.Failed && j.run.Run != 0 {
			j.broke("blocks", "run %d vanished", j.run.Run)
		}
	case "blocks":
		j.seeBlocks(p)
	case "decisions":
		eachBlock(j, p.Decisions, func(d decision) int { return d.Block }, j.seeDecisions)
	case "events":
		eachBlock(j, p.Events, func(e event) int { return e.Block }, j.seeEvents)
		j.final = j.final || p.Final
	}
}

// eachBlock calls see for each block that the poll asked for, with its rows.
func eachBlock[T any](j *judge, rows []T, blockOf func(T) int, see func(*block, []T)) {
	byBlock := map[int][]T{}
	for _, row := range rows {
		byBlock[blockOf(row)] = append(byBlock[blockOf(row)], row)
	}
	for n := j.now.First; n <= min(j.now.Last, len(j.blocks)-1); n++ {
		see(j.blocks[n], byBlock[n])
		delete(byBlock, n)
	}
	for n := range byBlock {
		j.broke("blocks", "it shows block %d, which was not asked for", n)
	}
}

func (j *judge) seeBlocks(p poll) {
	for n, line := range p.Blocks {
		if line.Block != n || n > 0 && line.First != p.Blocks[n-1].End() || line.First+line.Events != line.End() {
			j.broke("tiling", "line %d does not follow the one before: %+v", n, line)
		}
		if n == len(j.blocks) {
			j.blocks = append(j.blocks, &block{line: line, saved: map[uint64]decision{}, events: map[uint64]event{}})
		}
		b := j.blocks[n]
		was := b.line
		if was.First != line.First || was.Last != line.Last || b.closed() && !reflect.DeepEqual(was, line) && !line.Revises(was) {
			j.broke("blocks", "%+v became %+v", was, line)
		}
		if line.Revision > was.Revision {
			b.forgetDeadTime()
		}
		if b.line = line; j.run.Drained && !b.closed() && line.Revision == was.Revision {
			j.broke("blocks", "block %d is open in a drained run", n)
		}
	}
	if p.Failed {
		return
	}
	n := len(p.Blocks)
	if n < len(j.blocks) {
		j.broke("blocks", "only %d of %d blocks are left", n, len(j.blocks))
	}
	if j.run.Drained && (n != j.run.Blocks || n > 0 && (p.Blocks[0].First != j.run.IDs.First || p.Blocks[n-1].End() != j.run.IDs.End)) {
		j.broke("tiling", "its %d blocks do not cover %+v", n, j.run)
	}
}

// finish judges the events that were found on one rack. Those of an unfinished record are excused if no later
// reading found two racks, since stores may stop before control when a cluster goes away.
func (j *judge) finish() {
	for _, r := range j.lone {
		if !j.storeFaults && (j.final || r.at.Add(time.Second).Before(j.lastHealthy)) {
			j.now = poll{Command: "events", At: r.at}
			j.broke("two-racks", "event %d is only on %v", r.event.ID, r.event.Stores)
		}
	}
	for _, b := range j.blocks {
		j.tested["blocks_"+b.line.State]++
		j.tested["saved_events"] += len(b.events)
		if b.decided {
			j.tested["ids_decided"] += int(b.line.Events)
		}
	}
}

// report prints the verdict and gives the exit code.
func (j *judge) report(w io.Writer) (code int) {
	say := func(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\n", args...) }
	say("run %d", j.run.Run)
	for _, name := range slices.Sorted(maps.Keys(j.tested)) {
		say("  %-24s %d", name, j.tested[name])
	}
	if n := len(j.lone); n > 0 {
		say("%d readings found an event on one rack, from %s to %s", n, j.lone[0].at.Format(time.TimeOnly), j.lone[n-1].at.Format(time.TimeOnly))
	}
	for _, promise := range slices.Sorted(maps.Keys(j.broken)) {
		breaches := j.broken[promise]
		say("BROKEN %s, %d times", promise, len(breaches))
		for _, breach := range breaches[:min(len(breaches), maxExamples)] {
			say("  %s", breach)
		}
	}
	switch {
	case len(j.broken) > 0:
		return 1
	case !j.final:
		say("UNFINISHED: nothing seen broke a promise, but the run was not read whole after its drain. Start the cluster and watch again with the same record.")
		return 2
	}
	say("PASSED: every answer kept the promises.")
	return 0
}
