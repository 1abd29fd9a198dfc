package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// Dead time is no decision, and this file checks how it yields to a result:
//
//  1. A closed block changes only if it has dead time, has not been freed, and was shown as one that may open again.
//  2. Its revision rises exactly when it gets another archive, and it then has less dead time.
//  3. An event that a readout freed for a verdict is shown as dead time only while that verdict is deferred, or if it
//     was built after its fill had ended and the dead time had been recorded first. Either way it ends with its verdict.
//
// No result is thrown away in favour of dead time. keptresults.go checks that.

// harm records that a store loses data. The ledger may pair that with another rack's loss only if it has yet to hear of that.
func (m *machine) harm() {
	unheard := func(o *machine) bool { return o.lossUnheard && o.node.Rack != m.node.Rack }
	m.lossesPaired = m.lossesPaired || slices.ContainsFunc(m.stores, unheard)
	m.lossUnheard, m.harmed = true, m.harmed|1<<m.node.Rack
}

// reopens reports whether rule 1 lets a closed block change as it has. If so, it takes back the block's dead time.
func (c *checker) reopens(before, now model.Block) bool {
	if before.Counts.DeadTime == 0 || before.Freed != nil || !before.Reopenable || now.Revision <= before.Revision {
		return false
	}
	c.w.seen["block reopened"]++
	for id := before.First; id < before.End; id++ {
		e := c.event(before.Fill, id)
		e.decided = e.decided && e.lost < allLost
	}
	return true
}

// checkRevision checks rule 2 for a block that has just closed. If stores in two racks have lost results, an archive that
// is made again can lack more than the one before.
func (c *checker) checkRevision(b model.Block) {
	ref := blockRef{b.Fill, b.Block}
	last, known := c.lastClosed[ref]
	c.lastClosed[ref] = b
	if !known {
		return
	}
	changed := wherever(b).Archive.Segment != wherever(last).Archive.Segment
	filled := b.Counts.DeadTime < last.Counts.DeadTime || len(c.exposedIn(b)) > 0
	if changed != (b.Revision > last.Revision) || changed && !filled {
		c.w.failf("wrong revision: block %d of run %d had %d dead at revision %d, and has %d at revision %d",
			b.Block, b.Run, last.Counts.DeadTime, last.Revision, b.Counts.DeadTime, b.Revision)
	}
}

// yieldTo takes back an event's dead time for a verdict. The verdict's segment can be shown with another of its blocks,
// before the event's own block is shown as open again.
func (e *history) yieldTo(v parcel.Verdict) {
	if e.lost == allLost && lossOf(v) < allLost {
		e.decided = false
	}
}

// defers reports whether a released event may be dead time for now. It must have lacked boards, stores in two racks
// must have lost data with no all-clear in between that the ledger can trust, and the reader must be told that its block awaits results.
func (c *checker) defers(s *parcel.Sheet, id uint64, v parcel.Verdict, e *history) bool {
	if v.Reason != parcel.DeadTime || e.worst == nothingLost && len(e.covered) == 0 || !c.blocks[blockRef{s.Fill, s.Block}].AwaitsResults ||
		!c.w.lossesPaired && (!c.w.harmed.two() || !c.w.quorum.tampered) {
		return false
	}
	c.w.seen["deferred verdict"]++
	c.deferring = append(c.deferring, e)
	return true
}

// offered records that the ledger has taken a store's offer of a segment.
func (c *checker) offered(id segment.ID, rack int) {
	s := c.segments[id]
	if s == nil || s.offered.two() {
		return
	}
	if s.offered |= 1 << rack; !s.offered.two() {
		return
	}
	for _, p := range s.content {
		c.eachEvent(&p.Sheet, func(_ uint64, v parcel.Verdict, e *history) {
			if v.Reason != parcel.DeadTime {
				e.offeredAt = cmp.Or(e.offeredAt, c.w.now)
			}
		})
	}
}

// overtaken reports whether an event's dead time was sealed before the ledger could know of its verdict, and the reader is
// told that the block may open again. A readout that had no say in a fill's end can still be freed of its last events.
func (c *checker) overtaken(s *parcel.Sheet, e *history, sealedAt time.Duration) bool {
	if e.offeredAt != 0 && e.offeredAt < sealedAt || !c.blocks[blockRef{s.Fill, s.Block}].Reopenable {
		return false
	}
	c.w.seen["dead time overtaken by a late result"]++
	return true
}

func (c *checker) stillDefers() bool {
	return slices.ContainsFunc(c.deferring, func(e *history) bool { return e.lost == allLost })
}

// closeDeferred does what the manual says for lost disks that will not return: it closes the damaged blocks that the
// history lists.
func (c *checker) closeDeferred(s survey, l *ledger.Ledger, now time.Time) (_ rpc.None, err error) {
	for _, b := range s.blocks {
		lists := func(c model.Change) bool {
			inTail := b.Run != b.Fill.FirstRun() && strings.HasPrefix(c.Detail, fmt.Sprintf("the tail of fill %d, block %d:", b.Fill, b.Block))
			return c.Action == "verdicts deferred" && (inTail || strings.HasPrefix(c.Detail, fmt.Sprintf("run %d, block %d:", b.Run, b.Block)))
		}
		if b.State == model.Damaged && b.AwaitsResults && slices.ContainsFunc(l.History(0), lists) {
			for id := b.First; id < b.End; id++ {
				c.event(b.Fill, id).closedByOperator = true
			}
			err = errors.Join(err, l.CloseBlock("sim", userapi.CloseBlock{Run: b.Run, Block: b.Block}, now))
		}
	}
	return rpc.None{}, err
}
