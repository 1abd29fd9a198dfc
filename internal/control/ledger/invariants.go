package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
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
	for _, f := range l.fills.list {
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
		l.history.record("ledger", "ledger inconsistent", l.contradiction)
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

func (c *invariantCheck) onRecord(s *seg) bool { return c.ledger.segments.byID[s.id] == s }

// checkSegments checks that the indexes and counts of segments agree with the table of segments.
func (c *invariantCheck) checkSegments() {
	sg := c.ledger.segments
	var offered, gone, deferring, unjudged int
	listedIn := func(index map[*seg]struct{}, s *seg, state string) {
		if _, listed := index[s]; !listed {
			c.violated("%v is %s, but is not listed as such", s.id, state)
		}
	}
	for _, s := range sg.byID {
		switch {
		case s.offer != nil:
			offered++
			listedIn(sg.offers, s, "on offer")
			continue
		case s.Gone:
			gone++
			listedIn(sg.gone, s, "destroyed")
		case s.parked():
			unjudged++
		}
		if len(s.Deferred) > 0 {
			deferring++
			listedIn(sg.deferring, s, "deferring verdicts")
		}
		c.checkBlocksOf(s)
		c.checkReleaseSegment(s)
	}
	found, listed := [...]int{offered, gone, deferring, unjudged}, [...]int{len(sg.offers), len(sg.gone), len(sg.deferring), sg.unjudged}
	if found != listed {
		c.violated("there are %v segments on offer, destroyed, deferring and unjudged, but %v are listed", found, listed)
	}
}

// checkBlocksOf checks that each open block in which a segment has verdicts knows of that segment. A block that did
// not would be archived without those verdicts.
func (c *invariantCheck) checkBlocksOf(s *seg) {
	if s.Kept != nil || !s.parked() && len(s.IDs) == 0 {
		return
	}
	for _, k := range s.Blocks {
		f := c.ledger.fills.get(k.fill())
		if s.Gone || !f.takes(k.block()) {
			continue
		}
		listed := false
		if w := f.open[k.block()]; w != nil {
			_, listed = slices.BinarySearchFunc(w.segments, s, byOrder)
			// A reopened block has the verdicts of its earlier results in its old archive.
			listed = listed || w.hasArchive()
		}
		if !listed {
			c.violated("open block %d of fill %d does not list %v, which has verdicts in it", k.block(), k.fill(), s.id)
		}
	}
}

func (w *work) hasArchive() bool {
	return slices.ContainsFunc(w.segments, func(s *seg) bool { return s.id.Kind == segment.Archive })
}

// checkCopies checks that segments and stores agree on who holds what, and that no copy counts once its store has been
// ordered to delete it.
func (c *invariantCheck) checkCopies() {
	copies := map[*store]int{}
	for _, s := range c.ledger.segments.byID {
		for _, held := range s.copies {
			st := held.store
			copies[st]++
			if _, listed := st.held[s]; !listed {
				c.violated("%v has a copy on %s, which does not list it", s.id, st.Node.Name())
			}
			if st.isToDelete(s.id) {
				c.violated("the copy of %v on %s counts, but is to be deleted", s.id, st.Node.Name())
			}
		}
	}
	for _, st := range c.ledger.members.stores {
		if len(st.held) != copies[st] {
			c.violated("%s lists %d segments, but %d have a copy there", st.Node.Name(), len(st.held), copies[st])
		}
	}
}

// checkTasks checks that no work of stage two is forgotten. Each segment that awaits judging, and each block that is
// said to have an archive task, must be in a queue or under a lease.
func (c *invariantCheck) checkTasks() {
	l := c.ledger
	segments, blocks := map[*seg]bool{}, map[blockKey]bool{}
	note := func(t *task) {
		if t.seg != nil {
			segments[t.seg] = true
		} else if t.comparison == nil {
			blocks[t.block] = true
		}
	}
	for j := range jobs {
		for _, t := range l.tasks.queueOf(j).items {
			note(t)
		}
	}
	for _, t := range l.tasks.shut {
		note(t)
	}
	for _, waiting := range l.tasks.later.items {
		note(waiting.item)
	}
	for _, held := range l.leases.byNumber {
		note(held.task)
	}
	for _, s := range l.segments.byID {
		if s.offer == nil && s.awaitsJudging() && !segments[s] {
			c.violated("%v awaits judging, but has no task", s.id)
		}
	}
	for _, f := range l.fills.list {
		for number, w := range f.open {
			if w.hasTask && !blocks[keyOf(f.Number, number)] {
				c.violated("block %d of fill %d waits for an archive task that does not exist", number, f.Number)
			}
		}
	}
}

// checkBlockRanges checks that each of a fill's blocks is on record once, and that their IDs follow on from each other.
func (c *invariantCheck) checkBlockRanges(f *fill) {
	nextID, unfiled := f.span().First, 0
	for number := uint64(0); number < f.count(); {
		var span ids.Range
		first := number
		switch v, b := f.volumeOf(number), f.block(number); {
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
		if first < f.firstOpen && f.takes(first) {
			c.violated("block %d of fill %d is open, but the first open block is said to be %d", first, f.Number, f.firstOpen)
		}
		nextID = span.End
	}
	if nextID != f.span().End {
		c.violated("the blocks of fill %d end at ID %d, but the fill has %v", f.Number, nextID, f.span())
	}
	if unfiled != len(f.blocks) {
		c.violated("fill %d has %d blocks outside its volumes, but records of %d", f.Number, unfiled, len(f.blocks))
	}
}

// checkClosedBlocks checks that each closed block accounts for exactly its IDs, and is counted once in its run.
func (c *invariantCheck) checkClosedBlocks(f *fill) {
	var closed, counted uint64
	for _, v := range f.volumes {
		closed += v.Blocks.Len()
		if c.ledger.segments.byID[v.Manifest] == nil {
			c.violated("the manifest of blocks %v of fill %d has no record", v.Blocks, f.Number)
		}
	}
	for number, b := range f.blocks {
		if !b.closed() {
			continue
		}
		closed++
		if b.Counts.Events() != b.Range().Len() || b.Counts.Undecided != 0 {
			c.violated("closed block %d of fill %d has %d IDs, but counts %d events, %d of them undecided", number, f.Number, b.Range().Len(), b.Counts.Events(), b.Counts.Undecided)
		}
		if !b.Range().Empty() && (b.Archive == nil || c.ledger.segments.byID[*b.Archive] == nil) {
			c.violated("closed block %d of fill %d has no archive on record", number, f.Number)
		}
		c.checkClaimed(f, b.decided())
	}
	for _, r := range f.runs {
		counted += r.complete + r.damaged
	}
	if closed != counted {
		c.violated("fill %d has %d closed blocks, but its runs count %d", f.Number, closed, counted)
	}
}

// checkClaimed checks that IDs which have a decision are claimed. Otherwise a second attempt could win them too.
func (c *invariantCheck) checkClaimed(f *fill, decided ids.Set) {
	for _, r := range decided {
		if !f.claimed.Covers(r) {
			c.violated("IDs %v of fill %d have a decision, but are not claimed", f.claimed.Missing(r).Span(), f.Number)
		}
	}
}

// checkOpenBlocks checks that no ID of an open block is decided in two results, and that the block knows exactly which
// of its IDs are decided.
func (c *invariantCheck) checkOpenBlocks(f *fill) {
	for number, w := range f.open {
		if b := f.block(number); b != nil && b.closed() {
			c.violated("block %d of fill %d is closed, but still has work", number, f.Number)
		}
		var decided ids.Set
		var verdicts uint64
		for _, s := range w.segments {
			at := slices.Index(s.Blocks, keyOf(f.Number, number))
			if at < 0 || !c.onRecord(s) {
				c.violated("open block %d of fill %d relies on %v, which has no record for that block", number, f.Number, s.id)
				continue
			}
			decided.AddSet(s.readable(at))
			verdicts += s.readable(at).Len()
		}
		// A reopened block's old archive repeats the verdicts of results that were kept for other blocks.
		if verdicts != decided.Len() && !w.hasArchive() {
			c.violated("open block %d of fill %d has %d decisions on %d IDs", number, f.Number, verdicts, decided.Len())
		}
		if !slices.Equal(decided, w.covered) {
			c.violated("open block %d of fill %d is said to have %d IDs decided, but its results have %d, or others", number, f.Number, w.covered.Len(), decided.Len())
		}
		if slices.ContainsFunc(decided, f.deadIn(number).Overlaps) {
			c.violated("open block %d of fill %d has IDs that are both decided and dead time", number, f.Number)
		}
		c.checkClaimed(f, decided)
	}
}

// checkDisks verifies that no disk is two stores, since its one copy of a segment could then count twice.
func (c *invariantCheck) checkDisks() {
	holders := map[string]*store{}
	for _, st := range c.ledger.members.stores {
		if other := holders[st.Disk]; other != nil && st.Disk != "" {
			c.violated("%s and %s are both disk %s", other.Node.Name(), st.Node.Name(), st.Disk)
		}
		holders[st.Disk] = st
	}
}
