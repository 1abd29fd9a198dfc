package view

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"valmont.example/kestrel/internal/proto/model"
)

// Count writes a number with commas.
func Count[N int | uint64](n N) string { return humanize.Comma(int64(n)) }

// Counted writes a number with the words that follow it, in the singular or the plural.
func Counted[N int | uint64](n N, singular, plural string) string {
	if n == 1 {
		return "1 " + singular
	}
	return Count(n) + " " + plural
}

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
	const leastGap = 1e-10 // in percent; a smaller one is an error of rounding
	if gap := 100 * (1 - share); gap >= leastGap && gap < 0.1 {
		return strconv.FormatFloat(100*share, 'f', min(int(1-math.Log10(gap)), 10), 64) + "%"
	}
	return threeDigits(100*share) + "%"
}

func wholePercent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

// Total adds up rates or counts.
func Total[N float64 | uint64](byName map[string]N) (sum N) {
	for _, n := range byName {
		sum += n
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

// SomeOf lists names, or the first few of many.
func SomeOf(names []string) string { return firstOf(names, 8) }

// firstOf lists at most shown names, and counts the rest.
func firstOf(names []string, shown int) string {
	if len(names) <= shown {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
}

// ByStream lists each stream's rate or count.
func ByStream[N float64 | uint64](amounts map[string]N, write func(N) string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(amounts)) {
		parts = append(parts, write(amounts[name])+" of "+name)
	}
	return SomeOf(parts)
}

// unrecorded lists the losses that cost every stream.
func unrecorded(l model.Losses) string {
	text := fmt.Sprintf("%s dead, %s incomplete", Count(l.DeadTime), Count(l.Incomplete))
	if l.Masked > 0 {
		text += ", " + Count(l.Masked) + " masked"
	}
	return text
}

// Losses says what a run has lost.
func Losses(l model.Losses) string {
	text := unrecorded(l)
	if len(l.Prescaled) > 0 {
		text += "; prescales dropped " + ByStream(l.Prescaled, Count)
	}
	if len(l.Unexamined) > 0 {
		text += "; prescales left unexamined " + ByStream(l.Unexamined, Count)
	}
	if len(l.LinesOff) > 0 {
		text += "; lines that were off left unexamined " + ByStream(l.LinesOff, Count)
	}
	return text
}

// CutShort is a clause that says what a run lacks because it ended without its feeders, or nothing. runs are as for
// model.UnheardEvents.
func CutShort(runs []model.RunInfo, r model.RunInfo) string {
	if r.CutShortNs == 0 {
		return ""
	}
	return fmt.Sprintf("; no feeder sent the last %s before its stop, which is about %s", Span(time.Duration(r.CutShortNs).Seconds()), Counted(model.UnheardEvents(runs, r), "event", "events"))
}

// NotKnown is a clause that says which of a run's dead time may be none, because a recovery has lost its outcome, or nothing.
func NotKnown(r model.RunInfo) string {
	if len(r.LostInRecovery.Blocks) == 0 {
		return ""
	}
	return fmt.Sprintf("; in %s, those that count as dead may have been saved, since a recovery has lost their outcome", Counted(r.LostInRecovery.Blocks.Len(), "block", "blocks"))
}

// Boards names sorted boards, with neighbours as ranges.
func Boards(boards []int) string {
	if len(boards) == 1 {
		return fmt.Sprint("board ", boards[0])
	}
	return "boards " + SomeOf(ranges(boards))
}

func ranges(sorted []int) (names []string) {
	for from, to := 0, 1; from < len(sorted); to++ {
		if to < len(sorted) && sorted[to] == sorted[to-1]+1 {
			continue
		}
		name := strconv.Itoa(sorted[from])
		if to-from > 1 {
			name += "-" + strconv.Itoa(sorted[to-1])
		}
		names, from = append(names, name), to
	}
	return names
}
