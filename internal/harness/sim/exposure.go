package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"valmont.example/kestrel/internal/control/pagefile"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/store/pagelists"
)

// This file checks what Kestrel promises when stores in two racks lose data (tworacks.go). An event is *exposed* if a
// parcel or segment with a verdict on it was left on no disk that is in use, or if the same befell the record of such
// a segment, both in its page and in every store's list. The rules are:
//
//  1. Every promise holds for every event that is not exposed.
//  2. An exposed event may be shown as dead time, and its block may turn from complete to damaged.
//  3. A decision that a reader was given never changes into another decision.
//  4. An event that was released whole never ends under a verdict that lacks boards. There are two exceptions: the
//     operator has closed its block, or the disks were old, which the ledger cannot always tell from a power cut.
//  5. Once all disks are back, no event that was released with a verdict stays dead time, unless its block was freed.
//  6. A result that returns too late to count, and is better than what counts, is kept.

// exposure is what the checker knows about one event after a loss in two racks.
type exposure struct {
	exposed bool
	// closedByOperator means that the operator has given up waiting for a whole result, with `block close`.
	closedByOperator bool
}

// noteExposed marks the events that have verdicts on the disks that were taken away, and nowhere else.
func (c *checker) noteExposed() {
	parcels, segments := map[*parcelHistory]bool{}, map[segment.ID]bool{}
	for _, m := range c.w.stores {
		c.eachFile(m.storeDisk, func(p *parcelHistory) { parcels[p] = true }, func(id segment.ID) { segments[id] = true })
	}
	for _, m := range c.w.stores {
		c.eachFile(m.diskAway, func(p *parcelHistory) {
			if !parcels[p] {
				c.expose(p.sheet)
			}
			parcels[p] = true
		}, func(id segment.ID) {
			if s := c.segments[id]; s != nil && !segments[id] {
				c.manifestExposed = c.manifestExposed || id.Kind == segment.Manifest
				c.exposeSegment(id)
			}
			segments[id] = true
		})
	}
}

// exposeSegment exposes the events on which a segment has verdicts.
func (c *checker) exposeSegment(id segment.ID) {
	for _, p := range c.segments[id].content {
		c.expose(&p.Sheet)
	}
	if id.Kind == segment.Page {
		c.pagesAway = append(c.pagesAway, id)
		c.notePagesInUse()
	}
}

// notePagesInUse is called when the ledger's records change. A page that is on no disk in use exposes its segments only
// once the ledger has a record of it. An obsolete page, or one that was written in vain, exposes nothing.
func (c *checker) notePagesInUse() {
	c.pagesAway = slices.DeleteFunc(c.pagesAway, func(id segment.ID) bool {
		inUse := c.w.quorum.records[fmt.Sprintf("page/%016x", id.Name)] != nil
		if inUse {
			c.exposePage(id)
		}
		return inUse
	})
}

// exposePage exposes the events of the segments that a page lists, unless a store in use has saved their records.
func (c *checker) exposePage(id segment.ID) {
	r := &segment.Reader{ID: id, Copies: []io.ReaderAt{bytes.NewReader(c.segments[id].file)}}
	err := r.Scan(ids.Of(segment.Everything), func(_ ids.Fill, page parcel.Stored) error {
		entries, err := pagefile.Decode(page.Data)
		for _, entry := range entries {
			if slices.ContainsFunc(c.w.stores, func(m *machine) bool { return m.hasSavedRecord(id, entry.ID) }) {
				c.w.seen["record outlasts its page"]++
			} else {
				c.w.seen["record lost with its page"]++
				c.exposeSegment(entry.ID)
			}
		}
		return err
	})
	if c.w.seen["page exposed"]++; err != nil {
		c.w.failf("%v cannot be read: %v", id, err)
	}
}

// hasSavedRecord reports whether a store's disk has a page's record of a segment in its lists.
func (m *machine) hasSavedRecord(page, paged segment.ID) bool {
	if m.storeDisk.files == nil {
		return false
	}
	lists, err := pagelists.Decode(m.storeDisk.files.Stored("mirror/page-lists"), m.node.Index)
	return err == nil && slices.Contains(lists.Recall(page.Name).Segments, paged)
}

func (c *checker) expose(s *parcel.Sheet) {
	c.w.seen["exposed event"]++
	c.w.logf("%v of run %d are exposed", s.IDs(), s.Fill)
	c.eachEvent(s, func(_ uint64, _ parcel.Verdict, e *history) {
		// The ledger cannot know whether a result that was on two racks had been released, so it owes the same to both.
		e.exposed, e.released = true, e.released || e.durable
	})
}

// noteSurplusDeleted exposes a segment's events if its last copy in use has just been deleted, while the ledger could
// still believe in copies on two other racks, whose disks are away.
func (c *checker) noteSurplusDeleted(id segment.ID) {
	var believed rackSet
	for _, m := range c.w.stores {
		if m.storeDisk.sealed[id] {
			return
		} else if m.diskAway.sealed[id] && m.lossUnheard {
			believed |= 1 << m.node.Rack
		}
	}
	if believed.two() {
		c.exposeSegment(id)
	}
}

// eachFile passes on the builders' parcels and the sealed segments that are on a disk.
func (c *checker) eachFile(d storeDisk, parcel func(*parcelHistory), sealed func(segment.ID)) {
	for _, file := range d.segmentFiles() {
		parcels := d.unsealedParcels(file)
		if id, ok := sealedAs(file); ok {
			sealed(id)
			if id.Kind == segment.Buffer {
				parcels = segment.Salvage(id.Name, slices.Clone(d.files.Stored(file))).Parcels
			}
		}
		for _, records := range parcels {
			if p := c.parcels[string(records)]; p != nil {
				parcel(p)
			}
		}
	}
}

// disksAway reports whether some store is without its real disk.
func (w *world) disksAway() bool {
	return slices.ContainsFunc(w.stores, func(m *machine) bool { return m.diskAway.files != nil })
}

// exposedIn returns the exposed IDs of a block.
func (c *checker) exposedIn(b model.Block) (exposed ids.Set) {
	for id := b.First; id < b.End; id++ {
		if c.event(b.Fill, id).exposed {
			exposed.Add(ids.One(id))
		}
	}
	return exposed
}

// changesWithALoss reports whether rule 2 lets a closed block change. If so, it takes back the block's dead time.
func (c *checker) changesWithALoss(b model.Block) bool {
	if len(c.exposedIn(b)) == 0 {
		return false
	}
	c.w.seen["closed block changed by a loss"]++
	for id := b.First; id < b.End; id++ {
		e := c.event(b.Fill, id)
		e.decided = e.decided && e.lost < allLost
	}
	return true
}

// touchesALoss reports whether a segment has verdicts in a block whose lost disks have not returned. Such a segment may
// be kept, since it could be all that is left of some events.
func (c *checker) touchesALoss(id segment.ID, s survey) bool {
	return slices.ContainsFunc(s.blocks, func(b model.Block) bool {
		return c.w.disksAway() && len(c.exposedIn(b)) > 0 && slices.ContainsFunc(c.segments[id].content, func(p *parcel.Parcel) bool {
			return p.Sheet.Fill == b.Fill && p.Sheet.IDs().Overlaps(b.Range())
		})
	})
}

// mayLackBoards reports whether rule 4 lets an event end with fewer boards than it was released with.
func (c *checker) mayLackBoards(e *history) bool {
	may := e.exposed && (c.w.oldDisks || e.closedByOperator)
	if may {
		c.w.seen["lesser verdict on an exposed event"]++
	}
	return may
}

// unrestored names an exposed event for which rule 5 or 6 does not hold yet, if there is one.
func (c *checker) unrestored(blocks []model.Block) (complaint string) {
	if c.w.seen["exposed event"] == 0 || c.w.disksAway() {
		return ""
	}
	for _, b := range blocks {
		if b.Archive == nil {
			continue
		}
		for _, sheet := range c.segments[b.Archive.Segment].content.sheets() {
			c.eachEvent(&sheet, func(id uint64, v parcel.Verdict, e *history) {
				switch {
				case !e.exposed || !e.released && !e.decided || lossOf(v) <= e.owed():
				case v.Reason == parcel.DeadTime && b.Freed == nil:
					complaint = fmt.Sprintf("event %d of run %d is still dead time, although its result is back", id, b.Run)
				case !c.hasBetter(b.Fill, id, lossOf(v)):
					complaint = fmt.Sprintf("event %d of run %d ends as %v, and its better result was deleted on its return", id, b.Run, v.Reason)
				default:
					c.w.seen["better result kept"]++
				}
			})
		}
	}
	return complaint
}

// owed is the greatest loss with which an event may end: the one that a reader was given, or else the worst that may
// have been released.
func (e *history) owed() loss {
	if e.decided {
		return min(e.lost, e.worst)
	}
	return e.worst
}

// hasBetter reports whether some store has a verdict on an event that has lost less than the given amount.
func (c *checker) hasBetter(fill ids.Fill, event uint64, than loss) bool {
	better := func(p *parcel.Parcel) bool {
		return p.Sheet.Fill == fill && p.Sheet.Select(func(v *parcel.Verdict) bool { return lossOf(*v) < than }).Has(event)
	}
	for _, m := range c.w.stores {
		for id := range m.storeDisk.sealed {
			if slices.ContainsFunc(c.segments[id].content, better) {
				return true
			}
		}
	}
	return false
}
