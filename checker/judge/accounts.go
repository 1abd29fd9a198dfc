package judge

import (
	"maps"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// checkAccounts checks the figures from which a physicist normalises a yield, and the product's own audit.
func (j *judge) checkAccounts() {
	j.checkCounts()
	j.checkLiveTime()
	j.checkUnchecked()
	j.checkLottery()
	for _, p := range j.polls("audit") {
		if j.faultBetween(j.Start, p.Until, destroysCopies) && p.Phase == record.During {
			continue
		}
		j.Tested["audits"]++
		if len(p.Violations) > 0 {
			j.broke(Audit, "%s finds %d violations, such as %s", j.name(p), len(p.Violations), p.Violations[0])
		}
	}
}

// checkCounts wants every line of a block to add up, even while the block is open, and to count no decision that is later gone.
func (j *judge) checkCounts() {
	for _, p := range j.polls("blocks") {
		for i, b := range p.Blocks[:min(len(p.Blocks), len(j.blocks))] {
			if b.Events != b.End()-b.First || b.Events != b.Rejected+b.Saved+b.Undecided+b.DeadTime {
				j.broke(Blocks, "%s shows %+v, whose counts do not add up", j.name(p), b)
			}
			if final := j.blocks[i]; b.Rejected > final.Rejected || b.Saved > final.Saved || b.Summaries > final.Summaries {
				j.broke(Final, "%s shows %+v, which ended with fewer decisions: %+v", j.name(p), b, final)
			}
		}
	}
	for _, b := range j.blocks {
		var shared uint64
		for _, s := range b.Shares {
			for _, r := range s.IDs {
				shared += r.Last + 1 - r.First
			}
		}
		if b.Shares != nil && shared != b.Events {
			j.broke(OneMenu, "the shares of %+v have %d IDs", b, shared)
		}
		if b.Shares == nil && b.Prescales != nil && !maps.Equal(b.Prescales, j.Beam.Prescales(b.Level)) {
			j.broke(Prescales, "the menu declares %v for the level of %+v", j.Beam.Prescales(b.Level), b)
		}
	}
}

// checkLiveTime wants each line of `lumi` on a closed block to agree with that revision of the block.
func (j *judge) checkLiveTime() {
	type revision struct{ block, number int }
	closed := map[revision]record.Block{}
	for _, p := range j.polls("blocks") {
		for _, b := range p.Blocks {
			if b.State != "open" {
				closed[revision{b.Block, b.Revision}] = b
			}
		}
	}
	for _, p := range j.polls("lumi") {
		final := j.closedBefore(p)
		for _, line := range p.Lumi {
			open := slices.Contains(line.Flaws, "open")
			if final[line.Block] && line.Block < len(j.blocks) && (open || line.Revision != j.blocks[line.Block].Revision) {
				j.broke(Lumi, "%s has %+v, after the block had closed as %+v", j.name(p), line, j.blocks[line.Block])
			}
			b, known := closed[revision{line.Block, line.Revision}]
			if open || !known {
				continue
			}
			j.Tested["live_times"]++
			if line.Events != b.Events || line.Live != b.Events-b.DeadTime-b.Incomplete {
				j.broke(Lumi, "%s has %+v for %+v", j.name(p), line, b)
			}
		}
	}
}

// checkUnchecked wants a cause for each settled block whose boards were never checked, since the good list allows those.
// The samples of a block can be lost only with the farm, which keeps them through any change of leader, but for as long as its events wait to be built.
func (j *judge) checkUnchecked() {
	for _, p := range j.polls("lumi") {
		for _, line := range p.Lumi {
			if p.Phase != record.Settled || !slices.Contains(line.Flaws, "unchecked") {
				continue
			}
			j.Tested["unchecked_blocks"]++
			began := j.Start.Add(time.Duration(line.Block) * j.Beam.Block)
			if !j.faultBetween(began.Add(-recovery), p.Until, hits("farm")) {
				j.broke(Lumi, "%s has %+v, although no fault can have cost its samples", j.name(p), line)
			}
		}
	}
}

// checkLottery wants a prescale of N to keep one event in N, within five standard deviations.
func (j *judge) checkLottery() {
	drawn, kept := map[int]float64{}, map[int]float64{} // by level
	for _, d := range j.decisions {
		if d.Level == 0 || d.Decision == "dead_time" || d.Reason == "incomplete" || d.Reason == "debug" {
			continue
		}
		for id := d.First; id <= d.Last; id++ {
			if _, streams := j.outcome(id, d); !slices.Equal(streams, lowOnly) {
				continue
			}
			drawn[d.Level]++
			if isSaved(d) {
				kept[d.Level]++
			}
		}
	}
	for level, n := range drawn {
		j.Tested["prescale_draws"] += int(n)
		chance := 1 / float64(j.Beam.Prescales(level)[beam.LowStream])
		if math.Abs(kept[level]-n*chance) > 5*math.Sqrt(n*chance*(1-chance))+3 {
			j.broke(Prescales, "level %d kept %v of %v events, where the menu declares %.0f", level, kept[level], n, n*chance)
		}
	}
}
