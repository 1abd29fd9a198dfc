package judge

import (
	"slices"

	"valmont.example/kestrel-checker/record"
)

// checkTotals wants each run's totals, and the losses in the last status, to be exact.
func (j *judge) checkTotals() {
	if len(j.Banners) == 0 {
		j.broke(Loud, "there was no status")
		return
	}
	last := j.Banners[len(j.Banners)-1]
	for _, r := range j.Runs() {
		want := record.Run{}.Totals
		for _, b := range j.blocksOf(r.Run) {
			want.Rejected, want.Saved, want.Debug = want.Rejected+b.Rejected, want.Saved+b.Saved, want.Debug+b.Debug
			want.Incomplete, want.DeadTime, want.Summaries = want.Incomplete+b.Incomplete, want.DeadTime+b.DeadTime, want.Summaries+b.Summaries
		}
		if r.Totals != want {
			j.broke(Blocks, "run %d is listed with %+v, and its blocks have %+v", r.Run, r.Totals, want)
		}
		lost := want.DeadTime+want.Incomplete > 0
		if last.Run.Run == r.Run && (last.DeadTime != want.DeadTime || last.Incomplete != want.Incomplete || lost && len(last.Alarms) == 0) {
			j.broke(Loud, "run %d has %+v, and the last status %+v", r.Run, want, last)
		}
	}
}

// checkGoodBlocks wants `lumi --good --allow incomplete,unchecked` to list exactly the blocks with events and no dead time or
// mask, outside late runs. Unchecked blocks are allowed because a power cut takes the farm's samples of the boards with it.
func (j *judge) checkGoodBlocks() {
	var want []int
	needed := func(board int) bool { return board <= j.Beam.SignalBoard() } // as --needs says
	for _, r := range j.Runs() {
		for _, b := range j.blocksOf(r.Run) {
			masked := slices.ContainsFunc(b.Masked, needed) || slices.ContainsFunc(b.Shares, func(s record.Share) bool { return slices.ContainsFunc(s.Masked, needed) })
			if !r.Late && b.State == "complete" && !masked && b.Events > 0 {
				want = append(want, b.Block)
			}
		}
	}
	for _, p := range j.polls("good") {
		if j.Tested["good_lists"]++; !p.Failed && !slices.Equal(p.Good, want) {
			j.broke(Lumi, "the good blocks are %v, and lumi lists %v", want, p.Good)
		}
	}
}
