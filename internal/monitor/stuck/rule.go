// Package stuck finds the blocks in which a board sent well-formed fragments whose payload stood still.
//
// Farm nodes compare the payloads of sampled events. The Checker reads those samples in the order of the beam, whenever
// they arrive, so a board is flagged from its last change and not from when the fault was noticed.
package stuck

import (
	"cmp"
	"math"

	"valmont.example/kestrel/internal/monitor/gaps"
)

const (
	// A board whose payload has never changed is stuck once the quietest of the others has had so many hits. It takes more
	// unless most boards have changed, since a sparse detector has many quiet boards.
	leastHitsOfQuietest, leastHitsOfFew = 50, 1500
	// oneChange is the hits that one change counts for. One hit in a quiet board causes two changes, which are not independent.
	oneChange = 0.5
	// leastMissed is the fewest samples without a change that cast doubt on a busy board.
	leastMissed = 8
	// A board that was stuck is held to its usual rate for so many hits, since a dead board may have a little noise.
	hitsToRelearn = 25
)

// Board follows how often a board's payload differs from one sample of events to the next.
type Board struct {
	gaps.Series
	Stuck bool `json:"stuck,omitempty"`
	// owed is how many more hits a board that was stuck must show before it may pass for a quieter one.
	owed float64
}

// Add takes further samples. Any change ends a period in which the board was stuck.
func (b *Board) Add(samples, changes int64) {
	if b.Stuck && changes > 0 {
		b.Since, b.owed = 0, cmp.Or(b.owed, hitsToRelearn)
		b.Stuck, samples = false, changes // the other samples are part of the gap, and would make a dead board pass for a quiet one
	}
	hits := float64(changes) * oneChange
	b.Series.Add(float64(samples), hits)
	if b.owed > 0 && hits > 0 {
		if b.owed = max(b.owed-hits, 0); b.owed == 0 {
			b.Resume()
		}
	}
}

// NoteQuiet takes word that the board has changed outside the samples. That shows it to be live, but not how busy it is.
func (b *Board) NoteQuiet() {
	if b.Hits == 0 || b.Stuck && b.Hits <= oneChange {
		b.Events, b.Hits = max(b.Since, 1), oneChange
		if b.Stuck {
			b.Since, b.Stuck = 0, false
		}
	}
}

// idle is the chance that an event leaves a board's payload at rest, which is overestimated while there are few samples.
func (b Board) idle() float64 {
	return math.Sqrt((max(b.Events-b.Hits/oneChange, 0) + 3) / (b.Events + 3))
}

// busy reports whether most events change the board's payload.
func (b Board) busy() bool { return b.idle() < 0.5 }

// missed reports whether a busy board has stood still for too long to count as live, which is sooner than it counts as stuck.
func (b Board) missed() bool {
	return b.busy() && b.Since >= leastMissed && -b.Since*math.Log(b.idle()) > gaps.Unlikely
}

// doubtful reports whether a sound, busy board would seldom go so many samples without a change.
func (b Board) doubtful(samples float64) bool {
	return b.busy() && -samples*math.Log(b.idle()) > gaps.Unlikely/5
}

// Rule says when a board of one detector is stuck. Both the alarm and the flags follow it.
type Rule struct {
	// patience is the number of samples after which a board that has never changed is stuck.
	patience float64
	lively   int // the boards that have changed
}

// RuleFor returns the rule for a detector, given all of its boards.
func RuleFor(boards []Board) Rule {
	lively, quietest := 0, oneChange
	for _, b := range boards {
		if b.Hits > 0 {
			lively, quietest = lively+1, min(quietest, b.Share())
		}
	}
	if 2*lively <= len(boards) {
		return Rule{leastHitsOfFew / quietest, lively}
	}
	return Rule{leastHitsOfQuietest / quietest, lively}
}

// Stuck reports whether a board's payload will have stood still for longer than chance allows, after so many more
// samples without a change.
func (r Rule) Stuck(b Board, more float64) bool {
	return b.Overdue(more) || b.Hits == 0 && b.Since+more > r.patience
}
