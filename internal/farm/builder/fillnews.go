package builder

// Writing tells a builder how full the buffer is. But the dispatcher's prescales follow that fill, and spilled events wait
// for it to fall, so a high fill must be known while nothing is written too. A builder then asks the stores with each
// heartbeat, and tells the dispatcher of every change.

import "math"

const (
	// watchedFill is the fill from which it does so. No decision of the dispatcher's turns on a lower one.
	watchedFill = 0.25
	// leastFillNews is the smallest change that is worth a report.
	leastFillNews = 0.002
)

// fillIsNews reports whether a fill has come from the stores lately, and differs from what the dispatcher was last told.
func (s *Session) fillIsNews(fill float64) bool {
	return max(fill, s.toldFill) >= watchedFill && math.Abs(fill-s.toldFill) >= leastFillNews
}
