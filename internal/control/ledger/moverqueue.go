package ledger

import "valmont.example/kestrel/internal/control/ledger/timeline"

// A mover's orders cannot have every run of a long backlog. Each kind of work at each destination has a share of its
// own, so that work which cannot be done holds back no other.

// need is what a destination lacks of a run: some blocks, or only the run's end, such as calls of the hook.
type need struct {
	url    string
	blocks bool
}

func (mv *movers) runsToCopy() map[*timeline.Run]bool {
	var runs []*timeline.Run
	var needs [][]need
	for _, r := range mv.fills.Runs {
		if mv.mayNeedCopying(r) {
			runs, needs = append(runs, r), append(needs, mv.needsOf(r))
		}
	}
	chosen := map[*timeline.Run]bool{}
	for i, is := range chooseRuns(needs) {
		chosen[runs[i]] = is
	}
	return chosen
}

func (mv *movers) needsOf(r *timeline.Run) (needs []need) {
	info := mv.queries.info(r)
	for _, d := range mv.transfers.Policy.To {
		if has := mv.transfers.Of(r.Number).Copies[d.URL]; !has.Done(info) {
			needs = append(needs, need{d.URL, has.Current(r.Revisions).Len() < info.Blocks || !info.Drained || has.LacksFlags(info)})
		}
	}
	return needs
}

// chooseRuns takes the needs of some runs, oldest first, and chooses the oldest and the newest runs that have each need.
func chooseRuns(needs [][]need) []bool {
	queues := map[need][]int{}
	for i, ofRun := range needs {
		for _, n := range ofRun {
			queues[n] = append(queues[n], i)
		}
	}
	chosen := make([]bool, len(needs))
	for _, queue := range queues {
		for at := range min(len(queue), maxRunsForMover/2) {
			chosen[queue[at]], chosen[queue[len(queue)-1-at]] = true, true
		}
	}
	return chosen
}
