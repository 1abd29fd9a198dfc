package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// seg is a sealed segment that the ledger has accepted, or that is on offer.
type seg struct {
	id segment.ID
	segRecord
	copies []replica
	offer  *offer // nil once accepted; nothing is stored before that

	danger   danger
	queuedAs danger // its entry in the repair queue, if any
	copier   *store // that is making a copy now
	refuser  *store // that last failed to
}

// segRecord is kept small, since millions of buffer segments can be waiting. A
// buffer segment's own IDs are not here: its sheets have them.
type segRecord struct {
	Order  uint64 // serial of its arrival; older ones are served first
	Blocks []blockKey
	WonSum uint64    // fingerprint of the IDs to judge: those that a buffer segment won, or a result's suspects
	IDs    []ids.Set // result, or archive of a reopened block: its decided IDs in each of Blocks
	segMishaps
}

// segMishaps is the part of a record that is nearly always empty.
type segMishaps struct {
	Lost    map[uint32]packedSet `json:"lost,omitempty"` // buffer: its IDs that others won
	Crashes []api.Crash          `json:"strikes,omitempty"`
	Avoid   string               `json:"avoid,omitempty"` // the node of the last crash
	Gone    bool                 `json:"gone,omitempty"`  // no copy can be read
}

// replica is one store's copy of a segment.
type replica struct {
	store   *store
	seen    uint64 // the inventory during or after which the store was known to have it
	damaged bool
}

// usable reports whether the copy can be read now.
func (c replica) usable() bool { return c.store.live && !c.damaged }

func (s *seg) replicaOn(st *store) *replica {
	for i := range s.copies {
		if s.copies[i].store == st {
			return &s.copies[i]
		}
	}
	return nil
}

// onTwoRacks reports whether the copies that count lie in different racks.
func (s *seg) onTwoRacks(counts func(replica) bool) bool {
	first := slices.IndexFunc(s.copies, counts)
	return first >= 0 && slices.ContainsFunc(s.copies, func(c replica) bool {
		return counts(c) && c.store.Node.Rack != s.copies[first].store.Node.Rack
	})
}

// bestFirst lists the stores with a copy: usable, then damaged, then silent.
func (s *seg) bestFirst() []*store {
	rank := func(c replica) int {
		switch {
		case c.usable():
			return 0
		case c.store.live:
			return 1
		}
		return 2
	}
	copies := slices.Clone(s.copies)
	slices.SortStableFunc(copies, func(a, b replica) int { return cmp.Compare(rank(a), rank(b)) })
	stores := make([]*store, len(copies))
	for i, c := range copies {
		stores[i] = c.store
	}
	return stores
}

func (s *seg) source() api.Source {
	source := api.Source{Segment: s.id}
	for _, st := range s.bestFirst() {
		source.Stores = append(source.Stores, st.Node.Name())
	}
	if len(s.Lost) > 0 {
		source.Lost = map[uint32]ids.Set{}
		for run, lost := range s.Lost {
			source.Lost[run] = lost.Set
		}
	}
	return source
}

// attach records a copy in memory, or that one is still there.
func (s *seg) attach(st *store) (c *replica, isNew bool) {
	if c = s.replicaOn(st); c == nil {
		s.copies = append(s.copies, replica{store: st})
		st.held[s] = struct{}{}
		c, isNew = &s.copies[len(s.copies)-1], true
	}
	c.seen = st.inventory
	return c, isNew
}

// setCopy records what a store says of its copy.
func (l *Ledger) setCopy(s *seg, st *store, damaged bool) {
	if c, isNew := s.attach(st); isNew || c.damaged != damaged {
		c.damaged = damaged
		l.saveSegment(s)
		l.review(s)
	}
}

// forgetCopy records that a store has no copy. That is not stored by itself: a
// whole disk's worth can go at once, and the next leader's inventory will tell.
func (l *Ledger) forgetCopy(s *seg, st *store) {
	s.copies = slices.DeleteFunc(s.copies, func(c replica) bool { return c.store == st })
	delete(st.held, s)
	if s.offer != nil && len(s.copies) == 0 {
		l.discard(s)
	} else {
		l.review(s)
	}
}

// awaitsJudging reports whether the segment holds undecided events that can be read.
func (s *seg) awaitsJudging() bool { return !s.Gone && (s.id.Kind == segment.Buffer || s.WonSum != 0) }

// admit enters an accepted segment into its blocks and the queues.
func (l *Ledger) admit(s *seg) {
	l.segments[s.id] = s
	if s.Gone {
		l.gone[s] = struct{}{}
	} else if s.id.Kind == segment.Buffer {
		l.unjudged++
	}
	if s.awaitsJudging() {
		l.tasks.add(&task{seg: s})
	}
	if s.id.Kind == segment.Buffer || len(s.IDs) > 0 {
		l.joinWork(s)
	}
	l.review(s)
}

// joinWork makes a segment a source of its open blocks.
func (l *Ledger) joinWork(s *seg) {
	for i, k := range s.Blocks {
		r := l.run(k.run())
		if !r.takes(k.block()) {
			continue
		}
		w := r.work(k.block())
		at := len(w.segments)
		if at > 0 && w.segments[at-1].Order > s.Order {
			at, _ = slices.BinarySearchFunc(w.segments, s, byOrder)
		}
		w.segments = slices.Insert(w.segments, at, s)
		if len(s.IDs) > 0 && !s.Gone {
			w.covered.AddSet(s.IDs[i])
		}
	}
}

func byOrder(a, b *seg) int { return cmp.Compare(a.Order, b.Order) }

// eachWork calls fn for each open block that a segment belongs to.
func (l *Ledger) eachWork(s *seg, fn func(r *run, w *work, i int)) {
	for i, k := range s.Blocks {
		r := l.run(k.run())
		if w := r.open[k.block()]; w != nil {
			fn(r, w, i)
		}
	}
}

// discard forgets a segment, and has its copies deleted.
func (l *Ledger) discard(s *seg) {
	for _, c := range s.copies {
		l.deleteCopy(c.store, s.id)
	}
	l.forget(s)
}

// forget takes a segment out of the ledger, and leaves its copies alone.
func (l *Ledger) forget(s *seg) {
	for _, c := range s.copies {
		delete(c.store.held, s)
	}
	s.copies = nil
	s.cancelCopy()
	l.setDanger(s, safe)
	delete(l.segments, s.id)
	if s.offer != nil {
		delete(l.offers, s)
		return
	}
	l.dirty[segmentKey(s.id)] = nil
	if delete(l.gone, s); s.id.Kind == segment.Buffer && !s.Gone {
		l.unjudged--
	}
	l.eachWork(s, func(_ *run, w *work, _ int) {
		if at, ok := slices.BinarySearchFunc(w.segments, s, byOrder); ok {
			w.segments = slices.Delete(w.segments, at, at+1)
		}
	})
}

// writeOff records that no copy of a segment can be read, so that its blocks end
// as damaged instead of waiting forever. Whatever is left of it is never deleted.
func (l *Ledger) writeOff(s *seg) {
	s.Gone = true
	l.gone[s] = struct{}{}
	l.saveSegment(s)
	l.review(s)
	if s.id.Kind == segment.Buffer {
		l.unjudged--
	} else if s.id.Kind == segment.Archive {
		l.run(s.Blocks[0].run()).recountDue = true
	}
	l.record("ledger", "data destroyed", fmt.Sprintf("no copy of %v can be read; it held part of run %d, block %d", s.id, s.Blocks[0].run(), s.Blocks[0].block()))
	l.eachWork(s, func(r *run, w *work, i int) {
		if len(s.IDs) > 0 {
			w.covered = w.covered.Minus(s.IDs[i])
		}
		l.considerArchive(r, s.Blocks[i].block())
	})
}
