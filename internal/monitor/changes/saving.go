package changes

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// storeGap is how often the usual counts are stored while they grow.
const storeGap = 30 * time.Second

// saving decides when a record is stored.
type saving struct {
	stored  time.Time
	unsaved bool
	// first means that a histogram's first usual counts are unsaved. A new leader that lacked them would learn a fault as usual.
	first bool
}

// judge advances a track, and takes note of what it learns.
func (s *saving) judge(t *track, h model.Histogram, at Moment) {
	knewNothing := t.Windows == 0
	s.unsaved = t.advance(h, at) || s.unsaved
	s.first = s.first || knewNothing && t.Windows > 0
}

// due reports whether a record is to be stored now, and takes it to be.
func (s *saving) due(findingsDiffer bool, now time.Time) bool {
	since := now.Sub(s.stored).Abs()
	if due := findingsDiffer || s.unsaved && since >= storeGap || s.first && since >= shortestWindow; !due {
		return false
	}
	*s = saving{stored: now}
	return true
}
