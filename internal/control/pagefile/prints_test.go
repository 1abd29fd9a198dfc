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
	if size := len(prints.Groups) + len(prints.Crossed) + len(prints.Own); size > len(winners)*11/10 {
		t.Errorf("the prints take %d bytes", size)
	}
	for _, destroyed := range []int{0, 1, 5} {
		right := prints.Proved(slices.Concat(losers, winners[:len(winners)-destroyed]))
		if slices.ContainsFunc(right, func(w Winner) bool { return w.WonSum != w.Name*7 }) || len(right) < len(winners)-destroyed*destroyed {
			t.Errorf("with %d segments destroyed, %d of %d are proved, or a loser is", destroyed, len(right), len(winners))
		}
	}
}

func TestOneDestroyedSegmentCostsNoOtherInAPageOfAnySize(t *testing.T) {
	for _, size := range []uint64{2, 48, 100, 300} {
		var winners []Winner
		for name := range size {
			winners = append(winners, Winner{name, name * 7})
		}
		prints := PrintsOf(winners, nil)
		prints.Remove(winners[0])
		for destroyed := 1; destroyed < len(winners); destroyed++ {
			left := slices.Concat(winners[1:destroyed], winners[destroyed+1:])
			if right := prints.Proved(left); len(right) != len(left) {
				t.Fatalf("%d of %d are proved", len(right), len(left))
			}
		}
	}
}

func TestManyDestroyedSegmentsCostNoOthers(t *testing.T) {
	var winners []Winner
	for name := range uint64(8192) {
		winners = append(winners, Winner{name, name * 7})
	}
	left := winners[50:]
	roll := Roll{Whole: PrintsOf(nil, winners)}
	if right := roll.Whole.Proved(append(left, Winner{1 << 20, 7}, Winner{51, 1})); !slices.Equal(right, left) {
		t.Errorf("%d are proved, and %d are intact", len(right), len(left))
	}
}
