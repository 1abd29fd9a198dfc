package pagefile

import (
	"slices"
	"testing"
)

func TestPrintsProveTheWinnersAndNeverALoser(t *testing.T) {
	var winners, losers []Winner
	for name := range uint64(8192) {
		if winners = append(winners, Winner{name, name * 7}); name%10 == 0 {
			losers = append(losers, Winner{name + 1<<20, name * 7}, Winner{name, 1})
		}
	}
	prints := PrintsOf(winners[5:], winners[:5])
	for _, destroyed := range []int{0, 1} {
		right := prints.Proved(slices.Concat(losers, winners[:len(winners)-destroyed]))
		if slices.ContainsFunc(right, func(w Winner) bool { return w.WonSum != w.Name*7 }) || len(right) < len(winners)-destroyed*mostGuesses {
			t.Errorf("with %d segments destroyed, %d of %d are proved, or a loser is", destroyed, len(right), len(winners))
		}
	}
}
