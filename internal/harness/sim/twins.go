package sim

import (
	"fmt"
	"io"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// This file checks that a command costs no event. A schedule that loses events is played again as its twin, with the same faults
// and none of the shifter's commands. The two soon differ in every delay, and so by chance in what they lose. So both
// are played under other delays too, and the commands are blamed only if they do worse every time than the twin ever does.

// replays is how many times the schedule and its twin are each played before the commands are blamed. If the commands
// make no difference, the odds of blaming them are 1 in 2.7 million.
const replays = 12

// The random streams of a seed. A schedule's delays come from delayStream and the number of its replay.
const (
	siteStream = iota
	commandStream
	delayStream
)

// variant identifies one replay of a seed's schedule.
type variant struct {
	replay          uint64
	withoutCommands bool
}

// losses is what the first fill lost.
type losses struct {
	lost ids.Set // dead time, and events without some fragment
	end  uint64  // the ID up to which its events count
	// fillEnd is further if the readouts ended apart, or the fill has a tail.
	fillEnd uint64
}

// comparable reports whether the shifter's commands could be to blame for a loss. An unmask
// that undoes the operator's mask of a lost readout rightly costs events.
func (o Outcome) comparable() bool {
	return o.Seen["commands"] > 0 && len(o.losses.lost) > 0 && (o.Seen["mask by sim"] == 0 || o.Seen["mask by "+shifterName] == 0)
}

// compareWithTwin fails if the commands of a schedule, which has had these losses, are their cause.
func compareWithTwin(seed uint64, first losses, trace io.Writer) error {
	with, without := []losses{first}, []losses(nil)
	least, most := excess(with, without)
	for n := uint64(1); n < 2*replays && least > most; n++ {
		v := variant{replay: n / 2, withoutCommands: n%2 == 1}
		outcome, err := playDrawn(seed, v, trace)
		if err != nil {
			return fmt.Errorf("%w (%+v)", err, v)
		} else if v.withoutCommands {
			without = append(without, outcome.losses)
		} else {
			with = append(with, outcome.losses)
		}
		least, most = excess(with, without)
	}
	if least > most {
		return fmt.Errorf("seed %d: at the end: costly command: %v were lost, and always %d or more; without the commands, never more than %d", seed, first.lost, least, most)
	}
	return nil
}

// excess returns the fewest events that any replay lost with the commands, and the most that any lost without them. It
// counts only the events that all replays took.
func excess(with, without []losses) (least, most uint64) {
	common := ids.Range{End: math.MaxUint64}
	for _, all := range [][]losses{with, without} {
		for _, l := range all {
			common.End = min(common.End, l.end)
		}
	}
	// A site that gives up its oldest events loses earlier IDs than one that overflows. So the twin's losses count for as long as the beam went on.
	beam := ids.Range{End: math.MaxUint64}
	least = math.MaxUint64
	for _, l := range with {
		least, beam.End = min(least, l.lost.Within(common).Len()), min(beam.End, l.fillEnd)
	}
	for _, l := range without {
		most = max(most, l.lost.Within(beam).Len())
	}
	return least, most
}

// lossesOf is what a fill has lost, once it has drained.
func (c *checker) lossesOf(fill ids.Fill, span ids.Range) losses {
	l := losses{end: span.End, fillEnd: span.End}
	if stop, ended := c.firstStops[fill]; ended && c.mayEndApart(fill) {
		l.end = min(l.end, c.rangeOf(stop).First)
	}
	if last, tail := c.stoppedRun(fill); tail {
		l.end = min(l.end, last.IDs.End)
	}
	for id := range l.end {
		if e := c.event(fill, id); !e.decided || e.lost != nothingLost && (!e.lacksAbsent || c.w.seen["commands"] == 0) {
			l.lost.Add(ids.One(id))
		}
	}
	return l
}

// mayEndApart reports whether a stop may have gone ahead without a readout, which could then take events that lack the others' fragments.
// That takes a readout that was given up on, or one that was halted and could not hear of the stop as it came back.
// A sole readout has nobody to hear it from, if its disk has lost its end.
func (c *checker) mayEndApart(fill ids.Fill) bool {
	halted := map[*machine]bool{}
	for _, p := range c.w.processes {
		if p.readout != nil && (p.dead || p.pausedUntil > 0) {
			halted[p.machine] = true
		}
	}
	cut := slices.ContainsFunc(c.w.machines, func(m *machine) bool { return m.slowLinkUntil > 0 || slices.Max(m.cutUntil) > 0 })
	return c.w.seen["stop after a readout was skipped"]+c.w.seen["fill ended without its feeder"]+len(c.masks[fill]) > 0 || len(halted) > 1 || len(halted) == len(c.w.readouts) || len(halted) == 1 && cut
}
