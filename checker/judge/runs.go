package judge

import (
	"reflect"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// blocksOf is the settled blocks of one of the fill's runs.
func (j *judge) blocksOf(number uint32) []record.Block {
	for _, r := range j.Runs() {
		if r.Run == number && len(j.Runs()) == 1 {
			return j.blocks
		} else if r.Run == number {
			first := min(int(time.Duration(r.OffsetNs)/j.Beam.Block), len(j.blocks))
			return j.blocks[first:min(first+r.Blocks, len(j.blocks))]
		}
	}
	return nil
}

func (j *judge) hasRun(number uint32) bool {
	return slices.ContainsFunc(j.Runs(), func(r record.Run) bool { return r.Run == number })
}

// checkRuns wants each run to begin after the command that asked for it, to keep the blocks that it was shown with,
// and never to change once it was listed as ended.
func (j *judge) checkRuns() {
	runs := j.Runs()
	for _, next := range j.Nexts {
		j.Tested["next_runs"]++
		if !slices.ContainsFunc(runs, func(r record.Run) bool { return r.Run == next.Run && r.Start.Equal(next.Start) }) || next.Start.Before(next.Given) {
			j.broke(Runs, "the operator was told %+v, and the fill has %+v", next, runs)
		}
	}
	for _, r := range runs {
		if r.Late {
			j.Tested["late_runs"]++
		}
		if r.Late && len(j.Banners) > 0 && j.Banners[len(j.Banners)-1].Run.Run == r.Run {
			j.broke(Runs, "the late run %d has become the default", r.Run)
		}
		if !r.Start.Equal(j.Start.Add(time.Duration(r.OffsetNs))) && len(runs) > 1 {
			j.broke(Runs, "%+v is in a fill that began at %v", r, j.Start)
		}
	}
	for _, p := range j.polls("blocks") {
		for number, shown := range p.Shown {
			if final := len(j.blocksOf(number)); shown > final {
				j.broke(Runs, "%s shows %d blocks of run %d, which ended with %d", j.name(p), shown, number, final)
			}
		}
	}
	j.checkRunLabels()
	j.checkRunHistory()
}

// checkRunLabels wants each run to be listed with the IDs and states of its blocks, and with its first block's menu.
func (j *judge) checkRunLabels() {
	moved := slices.ContainsFunc(j.Menus, func(m record.Menu) bool { return m.Moved != 0 })
	for _, r := range j.Runs() {
		blocks := j.blocksOf(r.Run)
		if r.IDs == nil || len(blocks) == 0 {
			continue
		}
		j.Tested["run_labels"]++
		states := map[string]int{}
		for _, b := range blocks {
			states[b.State]++
		}
		first, end := blocks[0], blocks[len(blocks)-1].End()
		if r.IDs.First != first.First || r.IDs.End != end || r.Complete != states["complete"] || r.Damaged != states["damaged"] {
			j.broke(Runs, "%+v is listed with IDs %v, and has IDs [%d, %d) in these blocks: %v", r, *r.IDs, first.First, end, states)
		}
		hasMenu := first.Menu == r.Menu || slices.ContainsFunc(first.Shares, func(s record.Share) bool { return s.Menu == r.Menu })
		if !hasMenu && !moved && !r.Late && first.State == "complete" && first.Events > 0 {
			j.broke(OneMenu, "run %d is listed with menu %s, and begins with %+v", r.Run, r.Menu, first)
		}
	}
}

// checkRunHistory wants a run that was listed to stay listed and never to go back. Only a revision may change a drained run.
func (j *judge) checkRunHistory() {
	runs := j.Runs()
	var previous []record.Run
	for _, list := range j.Lists {
		if len(list) < len(previous) {
			j.broke(Runs, "%d runs were listed, and later only %d", len(previous), len(list))
		}
		for i, was := range list {
			if i >= len(runs) || runs[i].Run != was.Run || was.OffsetNs != runs[i].OffsetNs || was.Late != runs[i].Late || was.Ended && was.Blocks != runs[i].Blocks {
				j.broke(Runs, "%+v was listed, and the fill ended with %+v", was, runs)
				continue
			}
			if was.Drained && !reflect.DeepEqual(was, runs[i]) && !j.revisedSince(was, runs[i]) {
				j.broke(Runs, "%+v had drained, and ended as %+v", was, runs[i])
			}
			if i < len(previous) && j.wentBack(previous[i], was, runs[i]) {
				j.broke(Runs, "%+v went back to %+v", previous[i], was)
			}
		}
		previous = list
	}
}

// revisedSince reports whether a late result has filled dead time in a closed block since a run was listed.
func (j *judge) revisedSince(was, final record.Run) bool {
	revised := slices.ContainsFunc(j.blocksOf(final.Run), func(b record.Block) bool { return b.Revision > 0 })
	return revised && was.Damaged > 0 && was.Totals.Saved+was.Totals.Rejected < final.Totals.Saved+final.Totals.Rejected
}

func (j *judge) wentBack(was, now, final record.Run) bool {
	reopened := was.Drained && !now.Drained || now.Damaged < was.Damaged
	return was.Stop && !now.Stop || was.Ended && !now.Ended || now.Complete < was.Complete || reopened && !j.revisedSince(was, final)
}
