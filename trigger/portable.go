package trigger

import "math"

// Int is x without its fraction, on every processor. NaN gives 0, and a number beyond an
// int's range gives the nearest int. For those, Go leaves the result of int(x) to the processor.
func Int(x float64) int {
	switch {
	case x >= math.MaxInt:
		return math.MaxInt
	case x <= math.MinInt:
		return math.MinInt
	case math.IsNaN(x):
		return 0
	}
	return int(x)
}

// Bin is the number, from 0, of the bin that holds x, among n equal bins from low up to but
// not including high. ok is false if x is outside them, or is NaN as 0/0 is.
func Bin(x, low, high float64, n int) (bin int, ok bool) {
	if ok = low <= x && x < high && n > 0; !ok {
		return 0, false
	}
	return min(Int((x-low)/(high-low)*float64(n)), n-1), true
}

// Sign is -1 for a negative number, 1 for a positive one, and 0 for zero and NaN. Processors
// give a NaN different signs, which math.Signbit and math.Copysign would show.
func Sign(x float64) float64 {
	switch {
	case x < 0:
		return -1
	case x > 0:
		return 1
	}
	return 0
}
