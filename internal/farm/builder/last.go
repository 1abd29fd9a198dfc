package builder

import (
	"valmont.example/kestrel/internal/format/parcel"
)

// This file has what is special to an attempt that fetches the boards of slow readouts last. It takes up to three steps:
//
//  1. It fetches all the other boards, on which stage one rejects most events.
//  2. It fetches the boards that each event's algorithms asked for, and stage one tries those events again.
//  3. It makes whole every event that is still not rejected, and stage one judges those afresh.

// lastBoards is an attempt's record of the boards that it fetches last.
type lastBoards struct {
	// asking marks the events that the second step is for. It is nil until that step begins.
	asking []bool
	// fragments counts those that have been asked for.
	fragments int
}

// askForOtherBoards begins the first step. It reports whether that leaves out any board.
func (a *Attempt) askForOtherBoards() (partly bool) {
	a.Asked = make([]parcel.Set, a.Range.Len())
	return a.askForFirstBoards(parcel.SetBelow(a.Boards()).Minus(a.Setting.FetchedLast))
}

// askForWantedBoards begins the second step, and reports whether there is one. The step costs each slow readout one more round
// of messages. That is not worth it for readouts of one board, unless the third step would otherwise fetch many events.
func (a *Attempt) askForWantedBoards() bool {
	asking, events := make([]bool, len(a.Asked)), 0
	for i, boards := range a.Asked {
		if asking[i] = !boards.Empty(); asking[i] {
			events++
		}
	}
	wanted := a.Asked
	if a.Asked = nil; events == 0 || !a.Job.CanAskBoards() && 4*events <= len(wanted) {
		return false
	}
	a.last.asking = asking
	a.countLast(a.Job.AskBoards(wanted))
	return true
}

// skipsInSecondStep reports whether an event has gained no board since stage one last saw it.
func (l *lastBoards) skipsInSecondStep(event int) bool { return l.asking != nil && !l.asking[event] }

// countLast adds to the fragments that have been asked of the slow readouts. The dispatcher prices the step by their share.
func (a *Attempt) countLast(fragments int) {
	if all := a.Setting.FetchedLast.Len() * int(a.Range.Len()); all > 0 {
		a.last.fragments += fragments
		a.Result.LastShare = min(float64(a.last.fragments)/float64(all), 1)
	}
}
