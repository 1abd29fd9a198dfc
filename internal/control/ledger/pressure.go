package ledger

// Events that wait for a payload fill the buffer, and a full buffer means dead time. So when the buffer is nearly full, the
// oldest waiting blocks fall back before their time. Stale constants can reject protected events, so this comes after
// the declared prescales, and only as many blocks fall back as are needed to make room.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// Blocks begin to fall back at the fill pressedFrom, and go on until the fill will be down to pressedUntil. These are
	// the marks of a small buffer, whose prescales have reached their top level by 0.7, and whose writers wait from 0.93.
	pressedFrom, pressedUntil = 0.86, 0.85
	// freeingTime is about how long it takes from a task's commit until the stores report its input's room as free.
	freeingTime = 500 * time.Millisecond
	// markWait is how long a new leader waits to hear where the prescales begin.
	markWait = 3 * time.Second
)

// pressure decides how many bytes of the buffer stage two must free, whatever their blocks wait for.
type pressure struct {
	*txn
	fills   *fills
	gates   *gates
	leases  *leases
	queries *queries

	opened      time.Time // when this leader opened the ledger
	prescalesAt float64
	blockedAt   time.Time // when the dispatcher last said that the builders find no room
}

// NotePrescalesAt tells the ledger the fill of the buffer at which the dispatcher begins to prescale.
func (pr *pressure) NotePrescalesAt(fill float64) { pr.prescalesAt = fill }

// NoteLoads takes the loads in a node's heartbeat. The builders can be out of room while the ledger still counts some,
// which is on stores that they cannot reach.
func (pr *pressure) NoteLoads(loads []model.Load, now time.Time) {
	if slices.ContainsFunc(loads, func(l model.Load) bool { return l.Resource == model.BufferResource && l.Need() >= 1 }) {
		pr.blockedAt = now
	}
}

// mark moves one of a small buffer's marks to its place in this buffer. A new leader at first presumes the latest place,
// so that a change of leader alone lets no block fall back.
func (pr *pressure) mark(small float64) float64 {
	if pr.now.Sub(pr.opened) < markWait {
		return model.MovedMark(small, cmp.Or(pr.prescalesAt, model.WritersWaitAt))
	}
	return model.MovedMark(small, pr.prescalesAt)
}

func (pr *pressure) step() {
	ls := pr.leases
	ls.justFreed *= math.Exp(-float64(TickPeriod) / float64(freeingTime))
	// A full buffer costs nothing once the beam has stopped, and the readouts have handed over all that they held.
	if len(pr.gates.menus.rules) == 0 || pr.fills.allClaimed() {
		pr.gates.press(0)
		return
	}
	const copies = 2
	buffer, freeing := pr.queries.buffer(), ls.justFreed
	if pr.now.Sub(pr.blockedAt) < freeingTime {
		buffer.Fill = max(buffer.Fill, model.WritersWaitAt)
	}
	for _, held := range ls.byNumber {
		if held.job() == judgeJob && held == held.holders[0] {
			freeing += float64(held.seg.id.Bytes)
		}
	}
	excess := func(mark float64) float64 { return (buffer.Fill-pr.mark(mark))*float64(buffer.Bytes)/copies - freeing }
	// While stage two has enough other work, it could free room no faster.
	if pr.gates.pressed() || ls.starved && excess(pressedFrom) > 0 {
		pr.gates.press(int64(excess(pressedUntil)))
	}
}

// pressed reports whether waiting blocks may fall back to make room.
func (gs *gates) pressed() bool { return gs.toFree > 0 }

// press sets the bytes that are still to be freed.
func (gs *gates) press(bytes int64) {
	was := gs.pressed()
	if gs.toFree = max(bytes, 0); gs.pressed() != was {
		gs.changed()
	}
}
