// Package stuck finds the blocks in which a board sent well-formed fragments whose payload stood still.
//
// Farm nodes compare the payloads of sampled events. The Checker reads those samples in the order of the beam, whenever
// they arrive, so a board is flagged from its last change and not from when the fault was noticed.
package stuck

import (
	"math"

	"valmont.example/kestrel/internal/monitor/gaps"
)

// A board whose payload has never changed is stuck only if most boards' payloads do change,
// and the quietest of them has had this many hits. A sparse detector has many quiet boards.
const leastHitsOfQuietest = 50

// Board follows how often a board's payload differs from one sample of events to the next.
type Board struct {
	gaps.Series
	Stuck bool `json:"stuck,omitempty"`
}

// Add takes further samples. Any change ends a period in which the board was stuck.
func (b *Board) Add(samples, changes int64) {
	if b.Stuck && changes > 0 {
		b.Resume()
		b.Stuck, samples = false, changes // the other samples are part of the gap, and would make a dead board pass for a quiet one
	}
	b.Series.Add(float64(samples), float64(changes)/2) // one hit in a quiet board causes two changes, which are not independent
}

// Rule says when a board of one detector is stuck. Both the alarm and the flags follow it.
type Rule struct {
	// quietest is the least share of hits among the boards that have any, or 0 unless most boards have.
	quietest float64
}

// RuleFor returns the rule for a detector, given all of its boards.
func RuleFor(boards []Board) Rule {
	lively, quietest := 0, math.Inf(1)
	for _, b := range boards {
		if b.Hits > 0 {
			lively, quietest = lively+1, min(quietest, b.Share())
		}
	}
	if 2*lively <= len(boards) {
		return Rule{}
	}
	return Rule{quietest}
}

// Stuck reports whether a board's payload will have stood still for longer than chance allows, after so many more
// samples without a change.
func (r Rule) Stuck(b Board, more float64) bool {
	return b.Overdue(more) || b.Hits == 0 && (b.Since+more)*r.quietest > leastHitsOfQuietest
}
