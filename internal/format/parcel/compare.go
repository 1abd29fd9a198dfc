package parcel

import "valmont.example/kestrel/internal/format/ids"

// Selected reports whether the menu has selected the events, for a stream or for quarantine, or may yet do so.
func (v *Verdict) Selected() bool {
	if v.Reason == Incomplete {
		return !v.Streams.Empty() || !v.Failed.Empty()
	}
	return !v.Reason.Final() || v.Reason.Decision() == DecisionSaved || v.Reason == Summarised
}

// Compare finds what a sheet that lost its IDs adds to the sheet that won them.
//
// better is the IDs for which the loser had more boards. selected is the other IDs that the loser selects and the winner
// does not, where the winner lacked boards and the loser lacked different ones. If two attempts had the same boards, they
// can differ only by their menus or prescales, and the winner has the last word on those.
func Compare(loser, winner *Sheet) (better, selected ids.Set) {
	for i := range loser.Verdicts {
		lost := &loser.Verdicts[i]
		if lost.Reason == DeadTime {
			continue
		}
		loserLacks := loser.Masked.Union(SetOf(lost.Boards...))
		for j := winner.firstEndingAfter(lost.First); j < len(winner.Verdicts) && winner.Verdicts[j].First < lost.End; j++ {
			won := &winner.Verdicts[j]
			winnerLacks := winner.Masked.Union(SetOf(won.Boards...))
			switch {
			case won.Reason == DeadTime, loserLacks.Len() < winnerLacks.Len():
				better.Add(lost.Clip(won.Range))
			case !winnerLacks.Empty() && loserLacks != winnerLacks && lost.Selected() && !won.Selected():
				selected.Add(lost.Clip(won.Range))
			}
		}
	}
	return better, selected
}
