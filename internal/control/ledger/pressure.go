package ledger

// Events that wait for a payload fill the buffer, and a full buffer means dead time. So when the buffer is nearly full, the
// oldest waiting blocks fall back before their time. Stale constants can reject protected events, so this comes after
// the declared prescales, and only as many blocks fall back as are needed to make room.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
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
	// pageWait is how long newer blocks are spared while a page with older ones is being read.
	pageWait = 2 * time.Second
)

// pressure decides how many bytes of the buffer stage two must free, whatever their blocks wait for.
type pressure struct {
	*persist.Txn
	fills   *timeline.Fills
	gates   *gating.Gates
	leases  *custody.Leases
	pages   *catalog.Pages
	queries *queries

	opened      time.Time // when this leader opened the ledger
	prescalesAt float64
	widenedAt   time.Time // when further blocks were last opened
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
	if pr.Now.Sub(pr.opened) < markWait {
		return model.MovedMark(small, cmp.Or(pr.prescalesAt, model.WritersWaitAt))
	}
	return model.MovedMark(small, pr.prescalesAt)
}

func (pr *pressure) step() {
	ls := pr.leases
	ls.JustFreed *= math.Exp(-float64(TickPeriod) / float64(freeingTime))
	// A full buffer costs nothing once the beam has stopped, and the readouts have handed over all that they held.
	if len(pr.gates.Menus.Rules) == 0 || pr.fills.AllClaimed() {
		pr.gates.Press(0)
		return
	}
	const copies = 2
	buffer, freeing := pr.queries.buffer(), ls.JustFreed
	if pr.Now.Sub(pr.blockedAt) < freeingTime {
		buffer.Fill = max(buffer.Fill, model.WritersWaitAt)
	}
	for _, held := range ls.ByNumber {
		if held.Job() == gating.JudgeJob && held == held.Holders[0] {
			freeing += float64(held.Seg.ID.Bytes)
		}
	}
	excess := func(mark float64) float64 { return (buffer.Fill-pr.mark(mark))*float64(buffer.Bytes)/copies - freeing }
	// While stage two has enough other work, it could free room no faster.
	if pr.gates.Pressed() || ls.Starved && excess(pressedFrom) > 0 {
		pr.gates.Press(int64(excess(pressedUntil)))
	}
	if pr.gates.Pressed() && ls.Starved {
		pr.openOldest()
	}
}

// openOldest ends the wait of the oldest blocks that still wait, as far as that should free the room. If the farm cannot
// take those, it runs out of work again, and the next ones are opened.
func (pr *pressure) openOldest() {
	type waiter struct {
		oldest, newest persist.BlockKey
		bytes          int64
	}
	var waiters []waiter
	gs := pr.gates
	for _, p := range pr.pages.List {
		if !pr.pages.CanRead(p) {
			continue
		}
		if g := gs.Look(&p.Gate, pr.pages.FileOf(p).Blocks, nil); g.Open && !p.SetAside && pr.Now.Sub(pr.widenedAt) < pageWait {
			return
		} else if g.Waiting { // its segments are counted once it is loaded, and one open block sees to that
			waiters = append(waiters, waiter{g.Oldest, g.Oldest, gs.ToFree})
		}
	}
	for _, t := range pr.leases.Tasks.Shut {
		if g := gs.OfTask(t); g.Waiting && t.Seg.AwaitsJudging() {
			waiters = append(waiters, waiter{g.Oldest, g.Newest, t.Seg.ID.Bytes})
		}
	}
	slices.SortFunc(waiters, func(a, b waiter) int {
		return cmp.Or(a.oldest.Compare(b.oldest), a.newest.Compare(b.newest), cmp.Compare(a.bytes, b.bytes))
	})
	for i, bytes := 0, gs.ToFree; i < len(waiters) && bytes > 0; i++ {
		if bytes -= waiters[i].bytes; !gs.Presses(waiters[i].newest) {
			gs.PressedTo, pr.widenedAt, pr.leases.Starved = waiters[i].newest, pr.Now, false
			gs.Changed()
		}
	}
}
