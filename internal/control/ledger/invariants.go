package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// maxViolationsListed bounds the error of CheckInvariants. One cause can break a rule for millions of segments.
const maxViolationsListed = 8

// CheckInvariants returns an error if the ledger's tables contradict each other, which only a bug or a missing record
// can cause. It changes nothing, and takes time in proportion to the number of records in memory.
//
// The invariants hold between any two calls of the Ledger. Tests and the simulation check them at every commit, and a
// leader checks them once, after loading.
func (l *Ledger) CheckInvariants() error {
	c := invariantCheck{ledger: l}
	c.checkSegments()
	c.checkCopies()
	c.checkTasks()
	c.checkDisks()
	c.checkUpkeep()
	c.checkPages()
	c.checkAutoMasks()
	c.checkConditions()
	for _, f := range l.fills.List {
		c.checkBlockRanges(f)
		c.checkClosedBlocks(f)
		c.checkOpenBlocks(f)
		c.checkFreedCounts(f)
	}
	return c.err()
}

// checkLoaded checks the invariants of a ledger that has just been loaded. A violation goes into the history and raises
// an alarm, but the leader goes on, because a site without a leader fills its buffer and then loses beam.
func (l *Ledger) checkLoaded() {
	if err := l.CheckInvariants(); err != nil {
		l.contradiction = err.Error()
		l.history.Record("ledger", "ledger inconsistent", l.contradiction)
	}
}

// Contradiction says which invariants were violated when the ledger was loaded. It is empty if none was.
func (l *Ledger) Contradiction() string { return l.contradiction }

// invariantCheck gathers the violations that one call of CheckInvariants finds.
type invariantCheck struct {
	ledger *Ledger
	count  int
	listed []string // the first in alphabetical order, so that the error does not depend on the order of a map
}

func (c *invariantCheck) violated(format string, args ...any) {
	c.count++
	c.listed = append(c.listed, fmt.Sprintf(format, args...))
	slices.Sort(c.listed)
	c.listed = c.listed[:min(len(c.listed), maxViolationsListed)]
}

func (c *invariantCheck) err() error {
	if c.count == 0 {
		return nil
	}
	text := "the ledger contradicts itself: " + strings.Join(c.listed, "; ")
	if c.count > len(c.listed) {
		text += fmt.Sprintf("; and %d more", c.count-len(c.listed))
	}
	return errors.New(text)
}

func (c *invariantCheck) onRecord(s *tracker.Segment) bool { return c.ledger.segments.ByID[s.ID] == s }

// checkSegments checks that the indexes and counts of segments agree with the table of segments.
func (c *invariantCheck) checkSegments() {
	sg := c.ledger.segments
	var offered, gone, deferring, unjudged int
	listedIn := func(index map[*tracker.Segment]struct{}, s *tracker.Segment, state string) {
		if _, listed := index[s]; !listed {
			c.violated("%v is %s, but is not listed as such", s.ID, state)
		}
	}
	for _, s := range sg.ByID {
		switch {
		case s.Offer != nil:
			offered++
			listedIn(sg.Offers, s, "on offer")
			continue
		case s.Gone:
			gone++
			listedIn(sg.Gone, s, "destroyed")
		case s.Parked():
			unjudged++
		}
		if len(s.Deferred) > 0 {
			deferring++
			listedIn(sg.Deferring, s, "deferring verdicts")
		}
		c.checkBlocksOf(s)
		c.checkReleaseSegment(s)
	}
	found, listed := [...]int{offered, gone, deferring, unjudged}, [...]int{len(sg.Offers), len(sg.Gone), len(sg.Deferring), sg.Unjudged}
	if found != listed {
		c.violated("there are %v segments on offer, destroyed, deferring and unjudged, but %v are listed", found, listed)
	}
}

// checkBlocksOf checks that each open block in which a segment has verdicts knows of that segment. A block that did
// not would be archived without those verdicts.
func (c *invariantCheck) checkBlocksOf(s *tracker.Segment) {
	if s.Kept != nil || !s.Parked() && len(s.IDs) == 0 {
		return
	}
	for _, k := range s.Blocks {
		f := c.ledger.fills.Get(k.Fill())
		if s.Gone || !f.Takes(k.Block()) {
			continue
		}
		listed := false
		if w := f.Open[k.Block()]; w != nil {
			_, listed = slices.BinarySearchFunc(w.Segments, s, tracker.ByOrder)
			// A reopened block has the verdicts of its earlier results in its old archive.
			listed = listed || w.HasArchive()
		}
		if !listed {
			c.violated("open block %d of fill %d does not list %v, which has verdicts in it", k.Block(), k.Fill(), s.ID)
		}
	}
}

// checkCopies checks that segments and stores agree on who holds what, and that no copy counts once its store has been
// ordered to delete it.
func (c *invariantCheck) checkCopies() {
	copies := map[*tracker.Store]int{}
	for _, s := range c.ledger.segments.ByID {
		for _, held := range s.Copies {
			st := held.Store
			copies[st]++
			if _, listed := st.Held[s]; !listed {
				c.violated("%v has a copy on %s, which does not list it", s.ID, st.Node.Name())
			}
			if st.IsToDelete(s.ID) {
				c.violated("the copy of %v on %s counts, but is to be deleted", s.ID, st.Node.Name())
			}
		}
	}
	for _, st := range c.ledger.members.Stores {
		if len(st.Held) != copies[st] {
			c.violated("%s lists %d segments, but %d have a copy there", st.Node.Name(), len(st.Held), copies[st])
		}
	}
}

// checkTasks checks that no work of stage two is forgotten. Each segment that awaits judging, and each block that is
// said to have an archive task, must be in a queue or under a lease.
func (c *invariantCheck) checkTasks() {
	l := c.ledger
	segments, blocks := map[*tracker.Segment]bool{}, map[persist.BlockKey]bool{}
	note := func(t *gating.Task) {
		if t.Seg != nil {
			segments[t.Seg] = true
		} else if t.Comparison == nil {
			blocks[t.Block] = true
		}
	}
	for j := range gating.Jobs {
		for _, t := range l.tasks.QueueOf(j).Items {
			note(t)
		}
	}
	for _, t := range l.tasks.Shut {
		note(t)
	}
	for _, waiting := range l.tasks.Later.Items {
		note(waiting.Item)
	}
	for _, held := range l.leases.ByNumber {
		note(held.Task)
	}
	for _, s := range l.segments.ByID {
		if s.Offer == nil && s.AwaitsJudging() && !segments[s] {
			c.violated("%v awaits judging, but has no task", s.ID)
		}
	}
	for _, f := range l.fills.List {
		for number, w := range f.Open {
			if w.HasTask && !blocks[persist.KeyOf(f.Number, number)] {
				c.violated("block %d of fill %d waits for an archive task that does not exist", number, f.Number)
			}
		}
	}
}

// checkBlockRanges checks that each of a fill's blocks is on record once, and that their IDs follow on from each other.
func (c *invariantCheck) checkBlockRanges(f *timeline.Fill) {
	nextID, unfiled := f.Span().First, 0
	for number := uint64(0); number < f.Count(); {
		var span ids.Range
		first := number
		switch v, b := f.VolumeOf(number), f.BlockAt(number); {
		case v != nil:
			span, number = v.IDs, v.Blocks.End
		case b != nil:
			span, number = b.Range(), number+1
			unfiled++
		default:
			c.violated("block %d of fill %d has no record", number, f.Number)
			return
		}
		if span.First != nextID || span.End < span.First {
			c.violated("block %d of fill %d begins at ID %d, but the block before it ends at %d", first, f.Number, span.First, nextID)
		}
		if first < f.FirstOpen && f.Takes(first) {
			c.violated("block %d of fill %d is open, but the first open block is said to be %d", first, f.Number, f.FirstOpen)
		}
		nextID = span.End
	}
	if nextID != f.Span().End {
		c.violated("the blocks of fill %d end at ID %d, but the fill has %v", f.Number, nextID, f.Span())
	}
	if unfiled != len(f.Blocks) {
		c.violated("fill %d has %d blocks outside its volumes, but records of %d", f.Number, unfiled, len(f.Blocks))
	}
}

// checkClosedBlocks checks that each closed block accounts for exactly its IDs, and is counted once in its run.
func (c *invariantCheck) checkClosedBlocks(f *timeline.Fill) {
	var closed, counted uint64
	for _, v := range f.Volumes {
		closed += v.Blocks.Len()
		if c.ledger.segments.ByID[v.Manifest] == nil {
			c.violated("the manifest of blocks %v of fill %d has no record", v.Blocks, f.Number)
		}
	}
	for number, b := range f.Blocks {
		if !b.IsClosed() {
			continue
		}
		closed++
		if b.Counts.Events() != b.Range().Len() || b.Counts.Undecided != 0 {
			c.violated("closed block %d of fill %d has %d IDs, but counts %d events, %d of them undecided", number, f.Number, b.Range().Len(), b.Counts.Events(), b.Counts.Undecided)
		}
		if !b.Range().Empty() && (b.Archive == nil || c.ledger.segments.ByID[*b.Archive] == nil) {
			c.violated("closed block %d of fill %d has no archive on record", number, f.Number)
		}
		c.checkClaimed(f, b.Decided())
	}
	for _, r := range f.Runs {
		counted += r.Complete + r.Damaged
	}
	if closed != counted {
		c.violated("fill %d has %d closed blocks, but its runs count %d", f.Number, closed, counted)
	}
}

// checkClaimed checks that IDs which have a decision are claimed. Otherwise a second attempt could win them too.
func (c *invariantCheck) checkClaimed(f *timeline.Fill, decided ids.Set) {
	for _, r := range decided {
		if !f.Claimed.Covers(r) {
			c.violated("IDs %v of fill %d have a decision, but are not claimed", f.Claimed.Missing(r).Span(), f.Number)
		}
	}
}

// checkOpenBlocks checks that no ID of an open block is decided in two results, and that the block knows exactly which
// of its IDs are decided.
func (c *invariantCheck) checkOpenBlocks(f *timeline.Fill) {
	for number, w := range f.Open {
		if b := f.BlockAt(number); b != nil && b.IsClosed() {
			c.violated("block %d of fill %d is closed, but still has work", number, f.Number)
		}
		var decided ids.Set
		var verdicts uint64
		for _, s := range w.Segments {
			at := slices.Index(s.Blocks, persist.KeyOf(f.Number, number))
			if at < 0 || !c.onRecord(s) {
				c.violated("open block %d of fill %d relies on %v, which has no record for that block", number, f.Number, s.ID)
				continue
			}
			decided.AddSet(s.Readable(at))
			verdicts += s.Readable(at).Len()
		}
		// A reopened block's old archive repeats the verdicts of results that were kept for other blocks.
		if verdicts != decided.Len() && !w.HasArchive() {
			c.violated("open block %d of fill %d has %d decisions on %d IDs", number, f.Number, verdicts, decided.Len())
		}
		if !slices.Equal(decided, w.Covered) {
			c.violated("open block %d of fill %d is said to have %d IDs decided, but its results have %d, or others", number, f.Number, w.Covered.Len(), decided.Len())
		}
		if slices.ContainsFunc(decided, f.DeadIn(number).Overlaps) {
			c.violated("open block %d of fill %d has IDs that are both decided and dead time", number, f.Number)
		}
		c.checkClaimed(f, decided)
	}
}

// checkDisks verifies that no disk is two stores, since its one copy of a segment could then count twice.
func (c *invariantCheck) checkDisks() {
	holders := map[string]*tracker.Store{}
	for _, st := range c.ledger.members.Stores {
		if other := holders[st.Disk]; other != nil && st.Disk != "" {
			c.violated("%s and %s are both disk %s", other.Node.Name(), st.Node.Name(), st.Disk)
		}
		holders[st.Disk] = st
	}
}

// checkAutoMasks checks that the policy claims no board which is in the detector.
func (c *invariantCheck) checkAutoMasks() {
	if stray := c.ledger.txn.Head.AutoMask.Masked.Minus(c.ledger.txn.Head.Masked); !stray.Empty() {
		c.violated("the boards %s are recorded as masked by auto_mask, and are not masked", stray.Ranges())
	}
}

// checkUpkeep checks that the ledger's own write-offs have given nothing up, and that repair waits only for drained stores.
func (c *invariantCheck) checkUpkeep() {
	l := c.ledger
	for _, st := range l.members.Stores {
		_, lacks := timeline.LackOf(l.txn.Head.Lacking, st)
		if st.WrittenOffAsDead && (lacks || st.Paged > 0 || st.Standing != model.Absent) {
			c.violated("%s was written off as replaced, but may have had last copies, or is %s", st.Node.Name(), st.Standing)
		}
		if st.Forgotten && st.Standing == model.Present {
			c.violated("%s is forgotten, but is present", st.Node.Name())
		}
	}
	for _, s := range l.segments.ByID {
		if s.Danger == tracker.Postponed && !slices.ContainsFunc(s.Copies, func(held tracker.Copy) bool { return held.Store.Away() }) {
			c.violated("the repair of %v waits for a drained store, but none has it", s.ID)
		}
	}
}

// checkConditions checks that no block has two payloads of one condition, and that every payload which a decision
// could name is on record.
func (c *invariantCheck) checkConditions() {
	l := c.ledger
	if err := l.payloads.Table.Check(); err != nil {
		c.violated("%v", err)
	}
	for _, ranges := range l.payloads.Table {
		for _, r := range ranges {
			if r.State == model.Waiting || (r.Hash != "" || r.State == model.Given) && !l.releases.HasPayload(r.Hash) {
				c.violated("condition %s is settled for %s without a stored payload", r.Name, r.Place())
			}
		}
	}
	for id, set := range l.menus.Sets {
		for _, p := range set {
			if p.Hash != "" && !l.releases.HasPayload(p.Hash) {
				c.violated("set %s names the payload %s, which is not stored", id, p.Hash)
			}
		}
	}
	if _, known := l.menus.SetsOf(l.txn.Head.Menu); !known {
		c.violated("the payloads of menu %s, which is in force, are not on record", l.txn.Head.Menu)
	}
	for _, s := range l.segments.ByID {
		if s.Split != nil && s.AwaitsJudging() && len(s.Split.Undecided) == 0 {
			c.violated("%v awaits judging, but lists no block whose gate could open", s.ID)
		}
	}
}

// checkReleaseSegment checks that a release's segment has none of the states from which a segment can be deleted.
func (c *invariantCheck) checkReleaseSegment(s *tracker.Segment) {
	if s.ID.Kind == segment.Release && (s.Gone || s.Kept != nil || len(s.Blocks)+len(s.IDs) > 0) {
		c.violated("%v is part of a release, but is on record as if it had verdicts", s.ID)
	}
}

// checkFreedCounts checks that the count of a fill's freed blocks agrees with those of its blocks that are in memory.
func (c *invariantCheck) checkFreedCounts(f *timeline.Fill) {
	for _, b := range f.Blocks {
		r := f.RunOfBlock(b.Block)
		record := c.ledger.transfers.ByRun[r.Number]
		if record == nil {
			continue
		}
		if counted := record.Freed.Has(b.Block - r.First); counted && b.Freed == nil || !counted && b.Freed != nil && !record.Uncounted {
			c.violated("block %d of fill %d is freed: %v, but counted as freed: %v", b.Block, f.Number, b.Freed != nil, counted)
		}
	}
}
