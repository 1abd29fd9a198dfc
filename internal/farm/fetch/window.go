package fetch

import (
	"math/bits"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
)

const (
	// The window is reckoned in TCP segments, since a network's packets are sized
	// to suit it. The usual number fit a 128 KiB queue at an MTU of 1500, and come to
	// mostUsualBytes on tunnels, where only large messages are cheap.
	usualSegments  = 80
	mostUsualBytes = 4 << 20
	leastSegments  = 8
	mostBytes      = 16 << 20
	// loopbackSegment is larger than any network's. With no port to protect the window
	// is at its most, so that builders do not all wait for one readout that is short of a core.
	loopbackSegment = 65000
	// ethernetSegment is assumed until a connection tells better.
	ethernetSegment = 1448

	// piecesInWindow keeps the port busy while a grant is on its way.
	piecesInWindow = 4
	mostPieceBytes = 3 << 20 // with its leeway it fits the usual send buffer of 4 MiB

	// A link's share of the window grows to ampleLinkBytes, which is two of the largest packets that a kernel passes to
	// its network card. From there on more links share the window, up to mostSharers.
	mostSharers, ampleLinkBytes = 16, 128 << 10
	// firstSegments is what TCP sends in its first round trip on a link that has been idle. On tunnels that is more than
	// ampleLinkBytes, and a smaller share would only add round trips (journal/a-readouts-packets.md).
	firstSegments = 10

	// queueTime is the queue that a growing window may build at the port.
	queueTime = 500 * time.Microsecond
	// roundWindows is how many windows' worth of bytes make one measurement of the rate.
	roundWindows = 16

	// overflowLosses among the last 32 pieces mean that the queue
	// overflowed, which hits neighbours together. Fewer are taken for chance.
	overflowLosses = 4
	// The ceiling is raised after each calm period. The periods lengthen while that keeps ending in overflow.
	leastCalm, mostCalm = time.Second, time.Minute
)

// window counts the bytes that have been granted and have not arrived, and finds
// their limit. It has no I/O and no clock.
//
// The limit rises to what the port has been seen to deliver in a round trip plus
// queueTime, so it never probes a full link for loss. It falls only when packets
// are lost. Delay never lowers it: a busy processor looks just like a queue.
type window struct {
	taken int
	links int // to readouts
	// portShort is what portLoad said at the last grant.
	portShort bool

	segment int // the smallest that any link carries; 0 until one is up
	needed  int // to keep the port busy, by the best round so far
	ceiling int // set by overflow; 0 if there is none

	roundTrip  time.Duration // the quickest answer to a grant
	roundSince time.Duration
	roundBytes int
	bestRate   float64 // of any round, in bytes a second

	losses    uint32        // a bit for each recent piece
	cutAt     time.Duration // pieces granted before this tell of an older limit
	calmSince time.Duration
	calm      time.Duration
}

// arrival is what one piece tells of the path.
type arrival struct {
	bytes int
	// When it was granted, when its first byte was read, and its last.
	granted, began, ended time.Duration
	// previous is the fate of the last piece on the same connection, which is known only now.
	previous fate
}

// linked notes the segment size of a new connection.
func (w *window) linked(segmentBytes int) {
	if segmentBytes > 0 && (w.segment == 0 || segmentBytes < w.segment) {
		w.segment = segmentBytes
	}
}

func (w *window) segmentBytes() int {
	if w.segment == 0 {
		return ethernetSegment
	}
	return w.segment
}

// hasPort reports whether any readout is on another machine.
func (w *window) hasPort() bool { return w.segment < loopbackSegment }

// asksAtOnce reports whether many readouts share this node's machine. Waking them and waiting for them then costs more than
// their bytes do, so the window holds a whole slice (journal/asking-all-readouts-at-once.md).
func (w *window) asksAtOnce() bool {
	return !w.hasPort() && w.links*timing.MessageBytes > timing.ModestSliceBytes
}

// wanted is the limit if the port never overflows.
func (w *window) wanted() int {
	if w.asksAtOnce() {
		return w.links * timing.MessageBytes
	}
	if !w.hasPort() {
		return mostBytes
	}
	usual := min(usualSegments*w.segmentBytes(), mostUsualBytes)
	return min(max(usual, w.needed), mostBytes)
}

func (w *window) limit() int {
	if w.ceiling > 0 {
		return min(w.wanted(), w.ceiling)
	}
	return w.wanted()
}

// pieceBytes is the most that one grant should ask for, so that a few are always under way.
func (w *window) pieceBytes() int { return min(w.limit()/piecesInWindow, mostPieceBytes) }

// linkBytes is what each link should be throttled to, or 0 if links need no throttle. A window that has grown is shared
// among more links, so that it stays in use while some readouts are slow to wake.
func (w *window) linkBytes() int {
	if !w.hasPort() {
		return 0
	}
	if w.cutsParts() {
		return w.limit() / 2 // so that a piece goes in one burst
	}
	sharers := min(max(w.links/2, piecesInWindow), mostSharers)
	return max(min(w.pieceBytes(), max(ampleLinkBytes, firstSegments*w.segmentBytes())), w.limit()/sharers)
}

// MostPieceBytes is the most that one grant asks for. A larger part of a slice comes in several pieces.
const MostPieceBytes = mostPieceBytes

// fits reports whether there is room. An empty window takes anything, so that one huge event cannot block it.
func (w *window) fits(bytes int) bool { return w.taken <= 0 || w.taken+bytes <= w.limit() }

// take reserves room, if there is any.
func (w *window) take(bytes int) bool {
	if !w.fits(bytes) {
		return false
	}
	w.taken += bytes
	return true
}

func (w *window) give(bytes int) { w.taken -= bytes }

// learn adjusts the limit to a piece that has arrived.
func (w *window) learn(a arrival) {
	w.measureRate(a)
	if a.previous.granted > w.cutAt {
		w.watchLoss(a)
	}
}

// measureRate ends a round when enough has come. Idle time and delay only make
// a round slower, and the best round counts, so neither needs telling apart.
func (w *window) measureRate(a arrival) {
	if trip := a.began - a.granted; w.roundTrip == 0 || trip < w.roundTrip {
		w.roundTrip = trip
	}
	if w.roundBytes == 0 {
		w.roundSince = a.granted
	} else if a.granted < w.roundSince { // some of it may have crossed the port before the round began
		return
	}
	w.roundBytes += a.bytes
	if took := a.ended - w.roundSince; w.roundBytes >= roundWindows*w.limit() && took > 0 {
		// A piece holds its room until its last byte, so the round trip needs one piece more.
		cover := w.roundTrip + w.roundTrip/piecesInWindow + queueTime
		w.needed = max(w.needed, int(float64(w.roundBytes)*float64(cover)/float64(took)))
		w.roundBytes, w.bestRate = 0, max(w.bestRate, float64(w.roundBytes)/took.Seconds())
	}
}

func (w *window) watchLoss(a arrival) {
	// A large piece has more packets to lose by chance, so it counts as several, of which at most one is lossy.
	if w.losses <<= min(max(a.bytes/w.pieceBytes(), 1), overflowLosses); a.previous.lossy {
		w.losses |= 1
	}
	switch {
	case bits.OnesCount32(w.losses) >= overflowLosses:
		if a.ended-w.cutAt > w.calm { // the first cut of an episode
			w.calm = min(max(2*w.calm, leastCalm), mostCalm)
		}
		w.ceiling = max(w.limit()*2/3, leastSegments*w.segmentBytes())
		w.losses, w.cutAt, w.calmSince = 0, a.ended, a.ended
	case w.ceiling > 0 && a.ended-w.calmSince > w.calm:
		w.calmSince = a.ended
		if w.ceiling += w.ceiling / 8; w.ceiling > w.wanted() {
			w.ceiling, w.calm = 0, 0
		}
	}
}
