package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/store/segfiles"
)

// counted records segments that the ledger relies on.
func (c *checker) counted(sources []model.Source) {
	for _, source := range sources {
		if s := c.segments[source.Segment]; s == nil || !s.racks.two() {
			c.w.failf("one rack: %v counts, but has never been on two racks", source.Segment)
		}
	}
}

// shown records segments whose verdicts a reader has been given.
func (c *checker) shown(sources []model.Source) {
	c.counted(sources)
	for _, source := range sources {
		if s := c.segments[source.Segment]; c.w.failure == nil && !s.shown {
			s.shown = true
			for i, sheet := range source.Counting(s.content.sheets()) {
				c.eachEvent(&sheet, func(id uint64, v parcel.Verdict, e *history) {
					c.verdict(&sheet, id, v, e, s.sealedAt)
					c.kept(s.content[i], id, v)
					c.summarised(s.content[i], id, v)
				})
			}
		}
	}
}

// verdict checks a verdict that counts, in a segment that was sealed at the given time.
func (c *checker) verdict(s *parcel.Sheet, id uint64, v parcel.Verdict, e *history, sealedAt time.Duration) {
	// Past the readouts' end, an ID of which nothing survives is dead time. So is one that only a late attempt has, and no readout
	// released. If one did, the dead time must be older than the ledger's knowledge of that attempt.
	forgotten := v.Reason == parcel.DeadTime && !e.inTime && c.mayEndShort(s.Fill, id) && (!e.released || c.overtaken(s, e, sealedAt))
	switch e.yieldTo(v); {
	case e.exposed && v.Reason == parcel.DeadTime: // unrestored checks that it does not stay so
		c.w.seen["exposed event shown as dead time"]++
	case lossOf(v) > e.worst && !forgotten && !c.defers(s, id, v, e) && !c.mayLackBoards(e):
		c.w.failf("lost after release: event %d of run %d ends as %v, though a better verdict (%d) was released", id, s.Fill, v.Reason, e.worst)
	case e.lacksMoreThanWhenFreed(s, v) && !c.mayLackBoards(e):
		c.w.failf("lost after release: event %d of run %d ends without boards %v, though it was freed with at most %d missing", id, s.Fill, v.Boards, e.worstBeforeFreeing)
	case e.decided && e.outcome != v.Outcome:
		c.w.failf("two decisions: event %d of run %d was %v, and now is %v", id, s.Fill, e.outcome.Reason, v.Reason)
	case e.decided && e.setting != s.Setting:
		c.w.failf("two menus: event %d of run %d was decided under %v, and now is under %v", id, s.Fill, e.setting, s.Setting)
	case v.Reason.Final() && lossOf(v) == nothingLost && asIfWhole(v.Outcome) != decision(s.Fill, id, s.Setting):
		c.w.failf("wrong decision: event %d of run %d is %v", id, s.Fill, v.Reason)
	case v.Reason.Final():
		e.decided, e.outcome, e.setting, e.lost = true, v.Outcome, s.Setting, lossOf(v)
	}
}

// kept checks that a saved event is in its parcel once, and whole.
func (c *checker) kept(p *parcel.Parcel, id uint64, v parcel.Verdict) {
	if v.Reason != parcel.Saved || c.event(p.Sheet.Fill, id).transferred {
		return
	}
	copies := slices.DeleteFunc(slices.Clone(p.Events), func(e parcel.Stored) bool { return e.ID != id })
	if len(copies) != 1 {
		c.w.failf("not whole: saved event %d of run %d is in its segment %d times", id, p.Sheet.Fill, len(copies))
	} else if e, _ := event.Parse(copies[0].Data, uint32(p.Sheet.Fill), id, len(c.w.cards)); !parcel.SetOf(e.Missing()...).Minus(p.Sheet.Masked).Empty() {
		c.w.failf("not whole: saved event %d of run %d lacks a fragment", id, p.Sheet.Fill)
	}
}

// surveyed takes control's answer to a reader.
func (c *checker) surveyed(s survey) {
	for _, run := range s.runs {
		if _, told := c.blocks[blockRef{run.Fill, run.Blocks}]; told {
			c.w.failf("not final: run %d had more than %d blocks", run.Number, run.Blocks)
		}
	}
	for _, b := range s.blocks {
		ref := blockRef{b.Fill, b.Block}
		before, known := c.blocks[ref]
		marked := c.rangeOf(c.markedAs(b.Fill, b.Block))
		if known || b.State != model.Open || len(b.Sources) > 0 { // a range alone is no decision
			c.blocks[ref] = b
		}
		if b.State != before.State {
			c.w.logf("reader sees block %d of run %d, %v, as %s; gone: %v; reopenable: %v", b.Block, b.Run, b.Range(), b.State, b.Gone, b.Reopenable)
		}
		if c.w.harmed.two() && before.Reopenable { // a loss in two racks can put a closed block's dead time in doubt
			before.AwaitsResults = b.AwaitsResults
		}
		switch {
		case known && before.State != model.Open && (unchanged(before, b) || !c.reopens(before, b) && !c.changesWithALoss(before)):
			if !unchanged(before, b) {
				c.w.failf("not final: block %d of run %d was %s, and has changed; it is %s, without %v", b.Block, b.Run, before.State, b.State, b.Gone)
			} else if b.Freed != nil && before.Freed == nil {
				c.w.seen["freed block"]++
				c.closed(b)
			}
		case b.Range() == ids.Range{First: marked.End, End: marked.End} && c.markedAs(b.Fill, b.Block) != b.Block: // a late run begins with the rest of a block
		case b.Range() != marked && c.guessed(b.Block) && !c.mayEndShort(b.Fill, marked.First):
			c.checkGuessed(b)
		case b.Range() != marked && (!c.mayEndShort(b.Fill, marked.First) || !b.Range().Empty() && b.End > marked.End):
			c.w.failf("wrong block: block %d of run %d has %v, and the beam's has %v", b.Block, b.Run, b.Range(), marked)
		case !b.Range().Empty():
			if c.shown(b.Sources); b.State != model.Open {
				c.closed(b)
			}
		}
	}
}

// unchanged reports whether a closed block's record says what it said before. It may only have stopped awaiting results,
// been sealed, or gained kept results.
func unchanged(before, now model.Block) bool {
	before.AwaitsResults = before.AwaitsResults && now.AwaitsResults
	before.Reopenable = before.Reopenable && now.Freed == nil
	before.Kept, before.KeptEvents = now.Kept, max(before.KeptEvents, now.KeptEvents)
	return reflect.DeepEqual(wherever(before), wherever(now))
}

// wherever returns a closed block's record without its list of stores, which is the only part that may change. A freed
// block must name the archive that it replaces.
func wherever(b model.Block) model.Block {
	if b.Freed != nil {
		b.Archive, b.Freed = &model.Source{Segment: b.Freed.Segment}, nil
	} else if b.Archive != nil {
		b.Archive = &model.Source{Segment: b.Archive.Segment}
	}
	return b
}

// closed checks a block that has just stopped being open.
func (c *checker) closed(b model.Block) {
	if b.Archive == nil || len(b.Gone) > 0 && len(b.Gone.Minus(c.exposedIn(b))) > 0 {
		c.w.failf("destroyed: block %d of run %d is %s without its verdicts on %v", b.Block, b.Run, b.State, b.Gone)
		return
	}
	c.checkRevision(b)
	if b.Gone.Covers(b.Range()) { // its archive is destroyed, or has no verdict
		return
	}
	if c.shown([]model.Source{*b.Archive}); c.w.failure != nil {
		return
	}
	var (
		decided ids.Set
		shares  []model.Share
		dead    bool
	)
	for _, sheet := range c.segments[b.Archive.Segment].content.sheets() {
		shares = append(shares, model.ShareOf(&sheet))
		c.eachEvent(&sheet, func(id uint64, v parcel.Verdict, _ *history) {
			if dead = dead || v.Reason == parcel.DeadTime; v.Reason.Final() {
				decided.Add(ids.One(id))
			}
		})
	}
	if len(shares) > 1 {
		c.w.seen["block with shares"]++
	}
	switch {
	case !slices.Equal(decided, ids.Of(b.Range())):
		c.w.failf("not complete: block %d of run %d is %v, but has decisions on %v", b.Block, b.Run, b.Range(), decided)
	case dead != (b.State == model.Damaged):
		c.w.failf("not complete: block %d of run %d is %s; has dead time: %v", b.Block, b.Run, b.State, dead)
	case !reflect.DeepEqual(b.EveryShare(), shares) || b.Menu != shares[0].Menu || b.Level != shares[0].Level || b.Counts.Events() != b.Range().Len():
		c.w.failf("miscounted: block %d of run %d is recorded as %+v, and its sheets have %+v", b.Block, b.Run, b, shares)
	}
	c.w.seen[string(b.State)+" block"]++
}

// untidy says how the disks differ from their required final state: every archive on two racks, or on three
// if three can take it, exactly where the ledger says, and nothing else left.
func (c *checker) untidy(s survey) string {
	archives := map[segment.ID]bool{}
	for _, b := range s.blocks {
		if b.Archive == nil {
			continue
		}
		archives[b.Archive.Segment] = true
		if complaint := c.unkept(b, archives); complaint != "" {
			return complaint
		}
		if c.w.disksAway() && len(b.Archive.Stores) == 0 && c.exposedIn(b).Covers(b.Range()) {
			continue
		}
		var racks rackSet
		var holders []string
		for _, m := range c.w.stores {
			if m.storeDisk.sealed[b.Archive.Segment] && !m.destroyed {
				if m.damaged && !m.storeDisk.reads(segfiles.Path(b.Archive.Segment), c.segments[b.Archive.Segment].file) {
					return fmt.Sprintf("%v is not mended on %s", b.Archive.Segment, m.node.Name())
				}
				racks, holders = racks|1<<m.node.Rack, append(holders, m.node.Name())
			}
		}
		if !racks.two() {
			return fmt.Sprintf("%v is not on two racks", b.Archive.Segment)
		}
		if s.storage.ArchiveRacks == 3 && !racks.three() {
			return fmt.Sprintf("%v is not on three racks", b.Archive.Segment)
		}
		if !slices.Equal(holders, slices.Sorted(slices.Values(b.Archive.Stores))) {
			return fmt.Sprintf("%v is on %v, and the ledger says %v", b.Archive.Segment, holders, b.Archive.Stores)
		}
	}
	// While a store that had last copies is written off, the ledger keeps whatever touches their blocks.
	kept := slices.ContainsFunc(c.w.stores, func(m *machine) bool { return m.writtenOff })
	for _, m := range c.w.stores {
		if !m.destroyed && m.storeDisk.hasUnsealedParcels() {
			return m.node.Name() + " has parcels that it has not offered"
		}
		if !m.destroyed && m.storeDisk.hasScratchFiles() {
			return m.node.Name() + " keeps a scratch file"
		}
		for id := range m.storeDisk.sealed {
			// Nor may a segment be deleted that is in no record and cannot be read.
			if !archives[id] && !m.destroyed && !kept && id.Kind != segment.Manifest && id.Kind != segment.Release && !c.w.mayKeepPage(id) && !c.w.keptOnPurpose(id, s) && m.storeDisk.reads(segfiles.Path(id), c.segments[id].file) && !c.touchesALoss(id, s) {
				return fmt.Sprintf("%s keeps garbage: %v", m.node.Name(), id)
			}
		}
	}
	if s.storage.UnderReplicated+s.storage.Unchecked > 0 {
		return fmt.Sprintf("the ledger's storage is %+v", s.storage)
	}
	return c.endangeredRelease()
}

// finish checks that every event that was released has been given its decision.
func (c *checker) finish(s survey) {
	if c.w.losses = c.lossesOf(s.runs[0].Fill, s.runs[0].IDs); c.w.lossless && len(c.w.losses.lost) > 0 {
		c.w.failf("needless loss: %v are incomplete or dead time", c.w.losses.lost)
	}
	for _, run := range s.runs {
		end := run.IDs.End
		for ref, e := range c.events {
			if ref.Fill == run.Fill && e.released {
				end = max(end, ref.ID+1)
			}
		}
		for id := range end {
			if e := c.event(run.Fill, id); !e.decided && !e.exposed && (e.durable || id >= run.IDs.First) { // a power cut may leave no trace of the first IDs
				c.w.failf("no decision: run %d has ended with %v, and event %d has none", run.Number, run.IDs, id)
			} else if e.lost == allLost && e.released && e.worst < allLost && !e.exposed {
				c.w.failf("lost after release: event %d of run %d stays dead time, though a better verdict (%d) was released", id, run.Number, e.worst)
			}
			c.maskRecorded(run, id)
		}
		c.followed(run)
		c.calibrated(run)
		c.stoppedInTime(run.Fill)
	}
}

// mayEndShort reports whether the readouts may end a fill before an ID: if it is past their stop, the boards stayed off,
// or they went on without each other. Every ID of the fill must be decided all the same.
func (c *checker) mayEndShort(fill ids.Fill, id uint64) bool {
	stop, ended := c.stops[fill]
	if first, known := c.firstStops[fill]; known {
		stop = min(stop, first)
	}
	return ended && id >= c.rangeOf(stop).First || c.w.isDark(fill)
}
