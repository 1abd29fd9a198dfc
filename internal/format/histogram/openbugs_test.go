package histogram

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugAValueOnAnEdgeFallsOneBinLow(t *testing.T) {
	axis, low := Axis{Bins: 100, Low: -2.5, High: 2.5}, 0
	for bin, edge := range axis.Edges()[:axis.Bins] {
		if axis.Cell(edge) != bin+1 {
			low++
		}
	}
	openbug.Expect(t, low > 0, "a value on a bin's lower edge can count in the bin below")
}
