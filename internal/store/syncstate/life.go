package syncstate

import "time"

// sealGrace is given when a segment's life is over. A store that was paused
// then acknowledges what had queued up, and the writer need not send it again.
const sealGrace = 250 * time.Millisecond

// Life says when a store ends a builder's segment by itself.
type Life struct {
	State  *State
	Length time.Duration // from the first byte
	// Due is when Over must next be called, even if no bytes come. It is zero until the first do.
	Due    time.Time
	graced bool
}

// Refused reports whether the segment may take no bytes: the store is retired, and may have told the ledger that it is empty.
func (l *Life) Refused() bool { return l.Due.IsZero() && l.State.Retired() }

// Over is called after bytes have come, and when it is Due.
func (l *Life) Over(now time.Time) bool {
	switch over := !now.Before(l.Due); {
	case l.Due.IsZero():
		l.Due = now.Add(l.Length)
	case over && !l.graced:
		l.Due, l.graced = now.Add(sealGrace), true
	default:
		return over
	}
	return false
}
