package succession

// Any watcher replaces a dispatcher that has left the readouts uncalled for timing.Calls.Silence. This file has the two
// ways in which it can know sooner that the dispatcher is gone.

import (
	"time"

	"valmont.example/kestrel/internal/proto/timing"
)

// signs is a watcher's evidence that its rival is gone.
type signs struct {
	// hungUpOn is the readout that first said that the rival has hung up, and hungUpAt is when.
	hungUpOn int
	hungUpAt time.Time
	// asked has the time of the last call that each sentinel has answered, and hastyAt is when their word was last acted on.
	asked   [timing.Sentinels]time.Time
	hastyAt time.Time
	// The rival's calls from before staleUntil are no sign that it lives. Some readouts still name it for a moment.
	staleUntil time.Time
}

// giveUpRival ends the wait for the rival. Only a call from now on shows that it lives, since the network may have held up
// one of its last for some readout.
func (t *Turn) giveUpRival(now time.Time) {
	silent := now.Add(-t.calls.Silence)
	t.rivalAt, t.satisfiedAt, t.signs.staleUntil = silent, silent, now
}

// hearHangUp records a readout's report that the rival has hung up, and reports whether a second is needed.
//
// A dispatcher whose process has died hangs up on all readouts at once. It also hangs up on a readout that was away. So the
// readout's last call must be as recent as any, and another readout must say the same.
func (t *Turn) hearHangUp(now time.Time, readout int, calledAt time.Time) (ask bool) {
	s := &t.signs
	switch first := now.Sub(s.hungUpAt) > t.calls.Silence; {
	case !t.Watches() || !t.rivalLives(now) || t.rivalAt.Sub(calledAt) > t.calls.Every:
	case t.readouts == 1 || !first && readout != s.hungUpOn:
		t.giveUpRival(now)
	case first:
		s.hungUpOn, s.hungUpAt = readout, now
		return true
	}
	return false
}

// HearSentinel follows Hear, for the answer of a sentinel to a call that was made at asked.
//
// The dispatcher calls the sentinels so often that a short silence there shows that it hangs. A watcher that has been late
// itself may share the cause, and does not act on that. Nor does one that has just done so, since whatever holds up one
// dispatcher for a moment may hold up the next.
func (t *Turn) HearSentinel(now time.Time, sentinel int, asked time.Time) {
	s := &t.signs
	s.asked[sentinel] = asked
	for _, at := range s.asked[:min(len(s.asked), t.readouts)] {
		if at.Sub(t.rivalAt) < timing.SentinelSilence {
			return
		}
	}
	if !t.dispatching && t.rivalWorks(now) && t.lag.ample(now) && now.Sub(s.hastyAt) >= firstRest {
		s.hastyAt = now
		t.giveUpRival(now)
		t.decide(now)
	}
}
