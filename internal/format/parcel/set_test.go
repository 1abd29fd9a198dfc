package parcel

import (
	"encoding/json"
	"slices"
	"testing"
)

func TestSets(t *testing.T) {
	a, b := SetOf(1, 9, 4095), SetOf(9, 2)
	for name, c := range map[string]struct {
		got  Set
		want []int
	}{
		"union":        {a.Union(b), []int{1, 2, 9, 4095}},
		"intersection": {a.Intersect(b), []int{9}},
		"difference":   {a.Minus(SetOf(4095)), []int{1, 9}},
		"nothing left": {b.Minus(b), nil},
		"below 8":      {SetBelow(8), []int{0, 1, 2, 3, 4, 5, 6, 7}},
		"below 3":      {SetBelow(3), []int{0, 1, 2}},
		"word":         {SetOfWord(1<<63 | 5), []int{0, 2, 63}},
		"highest":      {SetOf[uint16](MaxMember), []int{MaxMember}},
	} {
		if got := slices.Collect(c.got.All()); !slices.Equal(got, c.want) || c.got != SetOf(c.want...) || c.got.Len() != len(c.want) {
			t.Errorf("%s is %v, want %v", name, got, c.want)
		}
		var again Set
		if text, _ := json.Marshal(c.got); json.Unmarshal(text, &again) != nil || again != c.got {
			t.Errorf("%s came back from %s as %v", name, text, again)
		}
	}
	if !a.Has(4095) || a.Has(8) || a.Has(4096) || a.Has(-1) || a.Word() != 1<<9|2 {
		t.Errorf("wrong members in %v", a)
	}
}

func TestRangesJoinsNeighbours(t *testing.T) {
	if got := SetOf(0, 1, 3, 15, 16, 17).Ranges(); got != "0-1, 3, 15-17" {
		t.Error(got)
	}
}
