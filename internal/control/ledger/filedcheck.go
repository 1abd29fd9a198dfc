package ledger

// This file finds the volumes that must be unfiled because one of their archives may
// need repair. It reads no manifest for that.

import (
	"iter"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

func (l *Ledger) volumes() iter.Seq[*volume] {
	return func(yield func(*volume) bool) {
		for _, r := range l.runs {
			for _, v := range r.volumes {
				if !yield(v) {
					return
				}
			}
		}
	}
}

func (f *filing) queue(v *volume) {
	if !v.isDue {
		v.isDue, f.due = true, append(f.due, v)
	}
}

// mayBeFiled reports whether a segment may be in a volume, and has those unfiled. One that has been
// filed again has its manifest in memory, so a segment that is in none does not keep bringing it back.
func (l *Ledger) mayBeFiled(id segment.ID) (may bool) {
	if id.Kind != segment.Archive || l.segments[id] != nil {
		return false
	}
	isIt := func(b filedBlock) bool { return b.Archive != nil && *b.Archive == id }
	for v := range l.volumes() {
		if v.Names.Has(id.Name) && (v.isDue || v.manifest == nil || slices.ContainsFunc(v.manifest.Blocks, isIt)) {
			l.filing.queue(v)
			may = true
		}
	}
	return may
}

// reviewHolding queues a volume if a store's state puts its archives at risk, or may end a wait.
func (f *filing) reviewHolding(v *volume, st *store) {
	if held, ok := v.Holdings[st.Node.Index]; ok && (!st.takesWrites() || held.Rack != st.Node.Rack || v.Unreachable > 0) {
		f.queue(v)
	}
}

func sumOf(archives []segment.ID) (sum holding) {
	for _, id := range archives {
		sum = sum.with(id)
	}
	return sum
}

// named is the part of a sorted list of archives whose names are in a range.
func named(archives []segment.ID, names ids.Range) []segment.ID {
	first, _ := slices.BinarySearchFunc(archives, segment.ID{Kind: segment.Archive, Name: names.First}, segment.ID.Compare)
	end, _ := slices.BinarySearchFunc(archives, segment.ID{Kind: segment.Archive, Name: names.End}, segment.ID.Compare)
	return archives[first:end]
}

// checkFiled holds the archives in a store's inventory that the ledger has no record of
// against what the volumes say that it has.
func (l *Ledger) checkFiled(st *store, listed []segment.ID) {
	agrees, filed := sumOf(listed) == st.filed, ids.Set{}
	for v := range l.volumes() {
		delete(v.doubts, st)
		if agrees {
			continue
		}
		filed.Add(v.Names)
		own, held := named(listed, v.Names), v.Holdings[st.Node.Index]
		if held.Rack = 0; sumOf(own) != held {
			if v.doubts == nil {
				v.doubts = map[*store][]segment.ID{}
			}
			v.doubts[st] = own
			l.filing.queue(v)
		}
	}
	for _, id := range listed {
		if !agrees && !filed.Has(id.Name) {
			st.askAbout(id)
		}
	}
}

// unfileArchive takes a copy from the manifest unless its store has since said otherwise.
func (l *Ledger) unfileArchive(v *volume, b filedBlock) {
	s := &seg{id: *b.Archive, segRecord: segRecord{Order: b.Archive.Name, Blocks: []blockKey{keyOf(v.run.Number, b.Block)}}}
	for _, index := range b.Stores {
		st := l.storeAt(index)
		if _, doubted := v.doubts[st]; !doubted && st.Standing != api.Absent {
			if c, _ := s.attach(st); !st.inventoried {
				c.seen = 0 // the inventory under way has yet to show it
			}
		}
	}
	l.admit(s)
	l.saveSegment(s)
}

// claimListed gives a volume that was just unfiled the copies that doubted stores have listed.
func (l *Ledger) claimListed(v *volume) {
	for _, st := range l.stores {
		for _, id := range v.doubts[st] {
			switch s := l.segments[id]; {
			case st.Standing == api.Absent || st.isDoomed(id):
			case s == nil:
				st.askAbout(id)
			case s.Blocks[0].run() == v.run.Number && v.Blocks.Has(s.Blocks[0].block()):
				if l.setCopy(s, st, false); !st.inventoried {
					s.replicaOn(st).seen = 0
				}
			}
		}
	}
}

// countFiled adds the filed archives to a status.
func (l *Ledger) countFiled(s *api.Storage) {
	for v := range l.volumes() {
		s.Segments += v.Archives
		s.Unreachable += v.Unreachable
		s.UnderReplicated += v.Unreachable
	}
	for _, v := range l.filing.due {
		s.Unchecked += max(v.Archives, 1)
		for _, st := range l.stores {
			if own, doubted := v.doubts[st]; doubted || !st.takesWrites() {
				s.UnderReplicated += max(v.Holdings[st.Node.Index].Count-len(own)-v.Unreachable, 0)
			}
		}
	}
}
