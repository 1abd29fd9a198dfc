package site

import "testing"

func TestTheSpillsLastAsLongAsThatOfTheHottestBoard(t *testing.T) {
	c := Config{FragmentBytes: []float64{100, 100, 100, 500}, SpillBytes: 5000}
	if got := c.UsableSpillBytes([]Node{{Boards: 3}, {FirstBoard: 3, Boards: 1}}); got != 10*800 {
		t.Errorf("%d bytes, want ten events of 800", got)
	}
}
