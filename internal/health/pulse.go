// Package health is the one view of whether a node can work. Control's guards, the ledger's upkeep and the monitor all
// ask it, and it may answer that it does not know. A guard counts only on a Yes, and does without a node only on a No.
//
// The package does no I/O, reads no clock and takes no lock.
package health

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// Answer is a yes or a no for which the evidence may be stale or missing.
type Answer uint8

// The answers.
const (
	Unknown Answer = iota
	No
	Yes
)

// Pulse is a node's last heartbeat, and when it came. It is zero for a node that was never heard.
type Pulse struct {
	*nodeapi.Heartbeat
	At time.Time
	// UnreadySince is when the node was last ready, or else first heard. A restart does not renew it, or a node that
	// keeps crashing would always seem about to work.
	UnreadySince time.Time
}

// Next returns the pulse after a further heartbeat, which the caller must not change afterwards.
func (p Pulse) Next(beat *nodeapi.Heartbeat, now time.Time) Pulse {
	if p.Heartbeat != nil && !beat.Ready {
		return Pulse{beat, now, p.UnreadySince}
	}
	return Pulse{beat, now, now}
}

// Alive reports whether the heartbeat is recent enough to be shown. It does not prove that the node still runs.
func (p Pulse) Alive(now time.Time) bool {
	return p.Heartbeat != nil && now.Sub(p.At) < model.SilentAfter
}

// Listener is what must be known of whoever hears the heartbeats, to tell what a node's silence means.
type Listener struct {
	// Began is the start of its present unbroken listening. No silence counts from earlier than this.
	Began time.Time
	// LateAfter is how long a node may go unheard before it has missed heartbeats.
	LateAfter time.Duration
}

// Listen returns a listener that begins now, on a site with so many nodes.
func Listen(nodes int, now time.Time) Listener {
	return Listener{Began: now, LateAfter: time.Second + node.HeartbeatPeriod(site.Readout, nodes)} // readouts have the longest period
}

// Late reports whether a node has missed its heartbeats.
func (l Listener) Late(p Pulse, now time.Time) bool {
	return now.Sub(cmp.Or(p.At, l.Began)) >= l.LateAfter
}

// Silence returns for how long the listener has gone without a node's heartbeat.
func (l Listener) Silence(p Pulse, now time.Time) time.Duration {
	return max(min(now.Sub(p.At), now.Sub(l.Began)), 0)
}

// Runs says whether a node's process is in touch with control. The answer is Unknown from the first missed heartbeat until
// the silence is too long for a short cut in the network.
func (l Listener) Runs(p Pulse, now time.Time) Answer {
	const shortCut = 3500 * time.Millisecond
	switch {
	case p.Heartbeat != nil && !l.Late(p, now):
		return Yes
	case l.Silence(p, now) >= max(model.SilentAfter, l.LateAfter+shortCut):
		return No
	}
	return Unknown
}
