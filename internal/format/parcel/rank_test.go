package parcel

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func TestInOneSegmentTheAttemptWithTheMostBoardsWins(t *testing.T) {
	attempt := func(covered Set, reason Reason, missing ...uint16) Sheet {
		s := Sheet{Fill: 1, Setting: Setting{Masked: covered}, Covered: !covered.Empty(), Provisional: !covered.Empty() || len(missing) > 0}
		s.Add(Verdict{Range: ids.One(7), Outcome: Outcome{Reason: reason}, Boards: missing})
		return s
	}
	bestFirst := []Sheet{
		attempt("", Stage1),
		attempt(SetOf(4, 5), Stage1),
		attempt(SetOf(4, 5, 6), Stage1),
		attempt("", Incomplete, 1),
		attempt("", Parked, 1, 2),
		attempt(SetOf(4, 5), Incomplete, 1),
		attempt("", DeadTime),
	}
	for i, better := range bestFirst {
		for _, worse := range bestFirst[i+1:] {
			if won := Winners([]Sheet{worse, better}, nil); len(won[0].Verdicts) != 0 || len(won[1].Verdicts) != 1 {
				t.Errorf("%+v does not beat %+v", better, worse)
			}
		}
	}
}
