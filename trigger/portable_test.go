package trigger

import (
	"math"
	"testing"
)

func TestConversionsThatDifferByProcessorHaveOneAnswer(t *testing.T) {
	nan, inf := math.NaN(), math.Inf(1)
	for _, c := range []struct {
		x, sign    float64
		whole, bin int // the bin is -1 if there is none
	}{
		{nan, 0, 0, -1}, {-nan, 0, 0, -1}, {inf, 1, math.MaxInt, -1}, {-inf, -1, math.MinInt, -1}, {1 << 63, 1, math.MaxInt, -1},
		{-1.9, -1, -1, -1}, {-1, -1, -1, 0}, {0, 0, 0, 1}, {2.9, 1, 2, 3}, {math.Nextafter(3, 0), 1, 2, 3}, {3, 1, 3, -1},
	} {
		bin, ok := Bin(c.x, -1, 3, 4)
		if Int(c.x) != c.whole || Sign(c.x) != c.sign || ok != (c.bin >= 0) || ok && bin != c.bin {
			t.Errorf("%v gives %d, sign %v and bin %d, %v", c.x, Int(c.x), Sign(c.x), bin, ok)
		}
	}
}
