package view

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
)

// Count writes a number with commas.
func Count[N int | uint64](n N) string { return humanize.Comma(int64(n)) }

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

// Percent writes a share to three digits, or more if that would round a loss away.
func Percent(share float64) string {
	if gap := 100 * (1 - share); gap > 0 && gap < 0.1 {
		return strconv.FormatFloat(100*share, 'f', min(int(1-math.Log10(gap)), 10), 64) + "%"
	}
	return threeDigits(100*share) + "%"
}

// Total adds up rates.
func Total(rates map[string]float64) (sum float64) {
	for _, perS := range rates {
		sum += perS
	}
	return sum
}

// Rate writes events a second.
func Rate(perS float64) string { return scaled(perS, "Hz") }

// Span writes a length of time.
func Span(seconds float64) string {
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
