package sim

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// This file checks the runs that label a fill. The rest of the checker knows only fills, as the boards do.

// labelled checks that the runs of a fill share out its IDs, and that no run changes once a reader has been told of it.
func (c *checker) labelled(runs []model.RunInfo) {
	if len(runs) < len(c.told) {
		c.w.failf("not final: there were %d runs, and now are %d", len(c.told), len(runs))
		return
	}
	lastOf := map[ids.Fill]model.RunInfo{}
	for i, run := range runs {
		if last, follows := lastOf[run.Fill]; follows && last.Ended && last.Blocks > 0 && run.IDs.First != last.IDs.End {
			c.w.failf("wrong run: run %d has %v, and run %d after it has %v", last.Number, last.IDs, run.Number, run.IDs)
		} else if follows && run.Late {
			c.w.seen["late run"]++
		} else if follows && run.Blocks > 0 {
			c.w.seen["run that follows on"]++
		}
		if lastOf[run.Fill] = run; i >= len(c.told) {
			continue
		}
		switch before := c.told[i]; {
		case !before.Start.Equal(run.Start) || before.Fill != run.Fill:
			c.w.failf("number used again: run %d began at %v, and now at %v", run.Number, before.Start, run.Start)
		case before.Drained && (!run.Ended || run.Blocks != before.Blocks || run.IDs.Len() != before.IDs.Len()):
			c.w.failf("not final: run %d was done with %v, and now has %v", run.Number, before.IDs, run.IDs)
		}
	}
	c.told = runs
}

// byFill gives a survey as if each fill were one run.
func (s survey) byFill() survey {
	runs := s.runs
	s.runs, s.blocks = nil, slices.Clone(s.blocks)
	for _, run := range runs {
		if run.Number == run.Fill.FirstRun() {
			s.runs = append(s.runs, model.JoinRuns(model.RunsOfFill(runs, run.Fill)))
		}
	}
	for i := range s.blocks {
		b := &s.blocks[i]
		b.Run, b.Block = b.Fill.FirstRun(), b.FillBlock
	}
	return s
}

// markedAs is the number that the boards' marks give to one of a fill's blocks. In a late run the ledger's is higher.
func (c *checker) markedAs(fill ids.Fill, block uint64) uint64 {
	for _, run := range c.told {
		if run.Fill == fill && block < run.Blocks {
			return uint64(run.OffsetNs/int64(run.Block)) + block
		} else if run.Fill == fill {
			block -= run.Blocks
		}
	}
	return block
}

// stranded names an ID that has entered a readout and is in no run, if there is one. A block that closes has a decision on each of its IDs.
func (c *checker) stranded() string {
	fills := survey{runs: c.told}.byFill().runs
	for _, fill := range fills {
		for ref, e := range c.events {
			if ref.Fill == fill.Fill && e.released && !e.exposed && ref.ID >= fill.IDs.End {
				return fmt.Sprintf("a released event has no decision: fill %d has only %v", fill.Number, fill.IDs)
			}
		}
	}
	for _, m := range c.w.readouts {
		for _, fill := range fills {
			if end := m.entered[fill.Fill]; end > fill.IDs.End {
				return fmt.Sprintf("event %d has no decision: it entered %s, and fill %d has only %v", end-1, m.node.Name(), fill.Number, fill.IDs)
			}
		}
	}
	return ""
}
