package ledger

// This file finds the volumes that must be unfiled because one of their archives may need repair. It uses only the
// checksums in the volumes' records, and reads no manifest.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

func sumOf(archives []segment.ID) (sum holding) {
	for _, id := range archives {
		sum = sum.with(id)
	}
	return sum
}

// named returns those of a sorted list of archives whose names are in a range.
func named(archives []segment.ID, names ids.Range) []segment.ID {
	first, _ := slices.BinarySearchFunc(archives, segment.ID{Kind: segment.Archive, Name: names.First}, segment.ID.Compare)
	end, _ := slices.BinarySearchFunc(archives, segment.ID{Kind: segment.Archive, Name: names.End}, segment.ID.Compare)
	return archives[first:end]
}

// mayBeFiled reports whether an archive with no record may belong to a volume, and queues such volumes
// to be unfiled. Where the manifest is in memory it is checked, so a stray archive cannot unfile a volume again and again.
func (vs *volumes) mayBeFiled(id segment.ID) (may bool) {
	if id.Kind != segment.Archive || vs.segments.byID[id] != nil {
		return false
	}
	isIt := func(b filedBlock) bool { return b.Archive != nil && *b.Archive == id }
	for v := range vs.fills.volumes() {
		if v.Names.Has(id.Name) && (v.isDue || v.manifest == nil || slices.ContainsFunc(v.manifest.Blocks, isIt)) {
			vs.queue(v)
			may = true
		}
	}
	return may
}

// reviewHolding queues a volume to be unfiled if a store can no longer keep the volume's archives, or may have returned
// with archives that were unreachable.
func (vs *volumes) reviewHolding(v *volume, st *store) {
	if held, ok := v.Holdings[st.Node.Index]; ok && (!st.keepsCopies() || held.Rack != st.Node.Rack || v.Unreachable > 0) {
		if !st.mayBeBackSoon(vs.now, vs.archives) || held.Rack != st.Node.Rack || v.Unreachable > 0 {
			vs.queue(v)
		} else if until := st.awaitedUntil(vs.archives); !v.isDue || until.Before(v.waitsUntil) {
			vs.queue(v)
			v.waitsUntil = until
		}
	}
}

// dropNeedless takes the volumes out of the queue whose stores have all returned, with inventories that agree. The other
// volumes go on waiting only for the stores that are still expected.
func (vs *volumes) dropNeedless() {
	vs.due = slices.DeleteFunc(vs.due, func(v *volume) bool {
		if v.waitsUntil.IsZero() {
			return false
		}
		var ends []time.Time
		listing, lacking := false, false
		for index := range v.Holdings {
			switch st := vs.members.storeAt(index); {
			case st.mayBeBackSoon(vs.now, vs.archives):
				ends = append(ends, st.awaitedUntil(vs.archives))
			case !st.keepsCopies():
				lacking = true
			case !st.inventoried:
				listing = true
			}
		}
		if len(ends) > 0 {
			v.waitsUntil = slices.MinFunc(append(ends, v.waitsUntil), time.Time.Compare)
		} else if !listing {
			v.isDue, v.waitsUntil = lacking, time.Time{}
		}
		return !v.isDue
	})
}

// checkFiled compares the unrecorded archives in a store's inventory with those that the
// volumes place on it, and queues each volume that differs.
func (vs *volumes) checkFiled(st *store, listed []segment.ID) {
	agrees, filed := sumOf(listed) == st.filed, ids.Set{}
	for v := range vs.fills.volumes() {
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
			vs.queue(v)
		}
	}
	for _, id := range listed {
		if !agrees && !filed.Has(id.Name) {
			st.askAbout(id)
		}
	}
}

// countFiled adds the filed archives to a status.
func (vs *volumes) countFiled(s *model.Storage) {
	for v := range vs.fills.volumes() {
		s.Segments += v.Archives
		s.Unreachable += v.Unreachable
		s.UnderReplicated += v.Unreachable
	}
	for _, v := range vs.due {
		if v.manifest == nil && vs.segments.byID[v.Manifest].Gone { // it counts as destroyed, and no wait would help
			continue
		}
		s.Unchecked += max(v.Archives, 1)
		for _, st := range vs.members.stores {
			if own, doubted := v.doubts[st]; doubted || !st.keepsCopies() {
				s.UnderReplicated += max(v.Holdings[st.Node.Index].Count-len(own)-v.Unreachable, 0)
			}
		}
	}
}
