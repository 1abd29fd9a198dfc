package ledger

// A *lost run* is one whose records `recover --lose-data` went on without (knownruns.go). The ledger knows nothing of
// such a run but its number, so it must never pass for a run that had no events. This file tells users of lost runs.

import (
	"fmt"
	"regexp"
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
	dl.history.recordOnce(lostFilesAction, detail)
}

// runInDetail finds the run that one of those entries of the history is about.
var runInDetail = regexp.MustCompile(`run \d+`)

// numbersLostDetail is the history's entry for numbers that lost runs may have had.
const numbersLostDetail = "if any run had a number from %d to %d, it is lost too"

// areBack reports whether an entry is such a one, and the fills that were taken back account for all its numbers.
func (fs *fills) areBack(detail string) bool {
	var next, last ids.Run
	if _, err := fmt.Sscanf(detail, numbersLostDetail, &next, &last); err != nil {
		return false
	}
	for _, r := range fs.runs {
		if !r.fill.lost() && r.Number-r.Unused <= next {
			next = max(next, r.Number+1)
		}
	}
	return next > last
}

// LostRunNews returns what the history has lately said of runs that are still lost, oldest first.
func (hi *history) LostRunNews(now time.Time) (news []string) {
	found := map[string]bool{}
	for _, change := range slices.Backward(hi.entries) {
		if now.Sub(change.Time) >= lostNews {
			break
		}
		if run := runInDetail.FindString(change.Detail); change.Action == runFoundAction || change.Action == admitAction {
			found[run] = true
		} else if slices.Contains([]string{runLostAction, lostFilesAction, runAwaitedAction}, change.Action) && !found[run] && !hi.fills.areBack(change.Detail) {
			news = append(news, change.Detail)
		}
	}
	slices.Reverse(news)
	return news
}
