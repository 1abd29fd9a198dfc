package fill

import (
	"errors"
	"math"
	"strconv"
)

// Search finds the highest rate at which a fill passes every time.
type Search struct {
	Start     float64 // the first rate tried
	Repeats   int     // passes in a row that a rate needs
	Precision float64 // as a share of the rate
	// Try takes one fill.
	Try func(rate float64) (passed bool, err error)
}

// ErrNoRate means that the scenario fails for some other reason than its rate.
var ErrNoRate = errors.New("the scenario fails even at a sixteenth of the first rate")

// Run returns the highest rate that passed Repeats times out of Repeats, and the
// lowest that failed. It doubles, then bisects, with one fill for each rate, and
// spends the repeats only on the rate that it means to report.
func (s Search) Run() (best, failed float64, err error) {
	var passed []float64 // rates that have never failed, rising
	passes := map[float64]int{}
	for failed = math.Inf(1); ; {
		var rate, low float64
		if len(passed) > 0 {
			low = passed[len(passed)-1]
		}
		switch middle := tidyRate(math.Sqrt(low * failed)); {
		case low == 0 && failed <= s.Start/16:
			return 0, failed, ErrNoRate
		case low == 0:
			rate = min(s.Start, failed/2)
		case math.IsInf(failed, 1):
			rate = 2 * low
		case failed > low*(1+s.Precision) && middle > low && middle < failed:
			rate = middle
		case passes[low] >= s.Repeats:
			return low, failed, nil
		default:
			rate, passed = low, passed[:len(passed)-1]
		}
		ok, err := s.Try(rate)
		if err != nil {
			return 0, failed, err
		}
		if ok {
			passed = append(passed, rate)
			passes[rate]++
		} else {
			failed = rate
		}
	}
}

// tidyRate rounds to three digits.
func tidyRate(rate float64) float64 {
	rate, _ = strconv.ParseFloat(strconv.FormatFloat(rate, 'g', 3, 64), 64) // it reads what it wrote
	return rate
}
