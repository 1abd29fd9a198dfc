// Package gaps tests whether a kind of event, called a hit, has stopped or become far more frequent, beyond what chance
// would explain. It measures in events and not in time, so a change of the beam's rate has no effect.
package gaps

import "math"

const (
	// Unlikely is the threshold of every test, as minus the logarithm of a probability. That probability is small
	// enough to give no false alarms among thousands of lines or boards.
	Unlikely = 15
	// mostHits bounds the hits that a series remembers, so that it follows a slow drift.
	mostHits = 10_000
	// fewHits is the weight, in hits, that a series' history keeps after a gap that was too long to be chance.
	fewHits = 3
)

// Series is how often hits have occurred in a stream of events, and how long ago the last one was. Its zero value is
// empty.
type Series struct {
	Events float64 `json:"events,omitempty"` // up to the last hit
	Hits   float64 `json:"hits,omitempty"`
	Since  float64 `json:"since,omitempty"` // the events after the last hit
}

// Add takes further events, of which some were hits.
func (s *Series) Add(events, hits float64) {
	if s.Since += events; hits > 0 {
		s.Events, s.Hits, s.Since = s.Events+s.Since, s.Hits+hits, 0
		s.trust(mostHits)
	}
}

// Resume ends a gap that was too long to be chance. The gap is not counted, or a repaired line would seem hot. The
// earlier history keeps little weight, so that the new rate of a line that was tightened on purpose is soon learnt.
func (s *Series) Resume() {
	s.Since = 0
	s.trust(fewHits)
}

func (s *Series) trust(hits float64) {
	if s.Hits > hits {
		s.Events, s.Hits = s.Events*hits/s.Hits, hits
	}
}

// Share is the usual share of events that are hits.
func (s Series) Share() float64 { return s.Hits / max(s.Events, s.Hits, 1) }

// Overdue reports whether the present gap, extended by more events, is too long to be chance, whatever the true share
// of hits.
func (s Series) Overdue(more float64) bool {
	return s.Hits*math.Log1p((s.Since+more)/max(s.Events, 1)) > Unlikely
}

// Risen reports whether this many hits in this many new events show that the share is over factor times the usual one.
func (s Series) Risen(events, hits, factor float64) bool {
	before := s.Events + s.Since
	return before > 0 && events > 0 && Exceeds(hits, s.Hits, factor*events/(factor*events+before))
}

// Exceeds reports whether the hits are too many to be chance, if each trial is a hit with probability p. It uses the
// Chernoff bound.
func Exceeds(hits, misses, p float64) bool {
	n := hits + misses
	return hits > n*p && hits*math.Log(hits/(n*p))+misses*math.Log(max(misses, 1)/(n*(1-p))) > Unlikely
}
