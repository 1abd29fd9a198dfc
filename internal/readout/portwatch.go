package readout

import (
	"sync"
	"time"
)

const (
	// A piece *lingers* if more than lingeringBytes of it are undelivered lingerAfter it was sent. Fewer bytes may be a
	// single packet, whose acknowledgement the builder's kernel is free to delay.
	lingerAfter    = 2 * time.Millisecond
	lingeringBytes = 16 << 10
	// The port is short once this share of the recent samples have lingered.
	shortPortShare = 0.25
	// shortPortHold is how long the port then counts as short. Packing relieves the port, and so hides the shortage.
	shortPortHold = 2 * time.Second
)

// outgoing is a connection that can tell how much of what it has sent is still in the network.
type outgoing interface{ Undelivered() int }

// portWatch finds out whether the readout's own port is short, by checking whether a sample of the pieces are delivered
// promptly. The builder's kernel acknowledges a piece by itself, so a busy program at either end does not look like a
// short port (journal/packing-when-short.md). It is safe for concurrent use.
type portWatch struct {
	mu         sync.Mutex
	sample     outgoing // the connection whose last piece is to be checked, or nil
	sampledAt  time.Time
	lingering  float64 // the share of recent samples that lingered
	shortUntil time.Time
}

// sending is called before each piece is sent. It reports whether the port is short.
func (w *portWatch) sending(now time.Time, conn outgoing) (short bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sample != nil && now.Sub(w.sampledAt) >= lingerAfter {
		const weight = 1.0 / 16
		if w.lingering *= 1 - weight; w.sample.Undelivered() > lingeringBytes {
			w.lingering += weight
		}
		if w.sample = nil; w.lingering > shortPortShare {
			w.shortUntil = now.Add(shortPortHold)
		}
	}
	if w.sample == nil || w.sample == conn {
		w.sample, w.sampledAt = conn, now
	}
	return now.Before(w.shortUntil)
}
