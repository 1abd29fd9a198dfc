package ledger

// A *lost run* is one whose records `recover --lose-data` went on without (knownruns.go). The ledger knows nothing of
// such a run but its number, so it must never pass for a run that had no events. This file tells users of lost runs.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// These are the actions under which the history tells of lost runs.
const (
	runLostAction    = "run lost"
	lostFilesAction  = "lost run's files found"
	runAwaitedAction = "lost run's mirror found"
)

// lostNews is how long the control room announces a lost run. The history and the list of runs keep the loss for good.
const lostNews = time.Hour

func (fs *fills) lostRuns() (lost []ids.Run) {
	for _, r := range fs.runs {
		if r.fill.lost() {
			lost = append(lost, r.Number)
		}
	}
	return lost
}

// noteLostFiles records, once for each lost fill, that the stores have parked events of it.
func (dl *deletions) noteLostFiles(fill ids.Fill) {
	detail := fmt.Sprintf("the stores have events of the lost run %d, which are kept but cannot be decided", fill)
	dl.history.recordFactOnce(lostFilesAction, subject{Run: fill.FirstRun()}, detail)
}

// areBack reports whether the fills that were taken back account for all of some numbers.
func (fs *fills) areBack(numbers ids.Range) bool {
	next := ids.Run(numbers.First)
	for _, r := range fs.runs {
		if !r.fill.lost() && r.Number-r.Unused <= next {
			next = max(next, r.Number+1)
		}
	}
	return uint64(next) >= numbers.End
}

// LostRunNews returns what the history has lately said of runs and outcomes that are still lost, oldest first.
func (hi *history) LostRunNews(now time.Time) (news []string) {
	found := map[ids.Run]bool{}
	for _, fact := range slices.Backward(hi.facts) {
		if now.Sub(fact.at) >= lostNews {
			break
		}
		switch fact.action {
		case runFoundAction, admitAction:
			found[fact.Run] = true
		case lostFreeingAction, lostOutcomesAction:
			if f := hi.fills.get(ids.Fill(fact.Run)); fact.action == lostFreeingAction || f != nil && f.closedLacking().Overlaps(fact.Blocks) {
				news = append(news, hi.entries[fact.seq-1].Detail)
			}
		case runLostAction, lostFilesAction, runAwaitedAction:
			if !found[fact.Run] && (fact.Numbers.Empty() || !hi.fills.areBack(fact.Numbers)) {
				news = append(news, hi.entries[fact.seq-1].Detail)
			}
		}
	}
	slices.Reverse(news)
	return news
}
