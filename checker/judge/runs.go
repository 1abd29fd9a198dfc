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
	for _, list := range j.Lists {
		for i, was := range list {
			if i >= len(runs) || runs[i].Run != was.Run || was.OffsetNs != runs[i].OffsetNs || was.Ended && was.Blocks != runs[i].Blocks || was.Drained && !reflect.DeepEqual(was, runs[i]) {
				j.broke(Runs, "%+v was listed, and the fill ended with %+v", was, runs)
			}
		}
	}
}
