package view

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
)

func count[N int | uint64](n N) string { return humanize.Comma(int64(n)) }

// rounded keeps three significant digits.
func rounded(x float64) float64 {
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', 3, 64), 64)
	return x
}

func threeDigits(x float64) string { return strconv.FormatFloat(rounded(x), 'f', -1, 64) }

func scaled(x float64, unit string) string {
	prefix := ""
	if x = rounded(x); x >= 1000 {
		x, prefix = humanize.ComputeSI(x)
	}
	return threeDigits(x) + " " + prefix + unit
}

func rate(perS float64) string { return scaled(perS, "Hz") }

func span(seconds float64) string {
	switch {
	case seconds <= 0:
		return "0 s"
	case seconds < 1:
		x, prefix := humanize.ComputeSI(seconds)
		return threeDigits(x) + " " + prefix + "s"
	case seconds < 120:
		return threeDigits(seconds) + " s"
	case seconds < 7200:
		return fmt.Sprintf("%.0f min", seconds/60)
	}
	return threeDigits(seconds/3600) + " h"
}

func oneIn(part, whole float64) string {
	if part <= 0 || whole < part {
		return ""
	}
	return "1 in " + humanize.Commaf(math.Round(whole/part))
}
