package catalog

// This file finds the volumes that must be unfiled because one of their archives may need repair. It uses only the
// checksums in the volumes' records, and reads no manifest.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

func sumOf(archives []segment.ID) (sum tracker.Holding) {
	for _, id := range archives {
		sum = sum.With(id)
	}
	return sum
}

// named returns those of a sorted list of archives whose names are in a range.
func named(archives []segment.ID, names ids.Range) []segment.ID {
	first, _ := slices.BinarySearchFunc(archives, segment.ID{Kind: segment.Archive, Name: names.First}, segment.ID.Compare)
	end, _ := slices.BinarySearchFunc(archives, segment.ID{Kind: segment.Archive, Name: names.End}, segment.ID.Compare)
	return archives[first:end]
}

// MayBeFiled reports whether an archive with no record may belong to a volume, and queues such volumes
// to be unfiled.
func (vs *Volumes) MayBeFiled(id segment.ID) (may bool) {
	if id.Kind != segment.Archive || vs.segments.ByID[id] != nil {
		return false
	}
	for v := range vs.fills.Volumes() {
		if v.Names.Has(id.Name) && (mayList(v, id) || v.IsDue) {
			vs.Queue(v)
			may = true
		}
	}
	return may
}

// mayList reports whether a volume's manifest may list an archive. The names that it sees there are remembered, because
// more volumes can span a stray archive's name than have their manifests in memory. They would be unfiled in turn for ever.
func mayList(v *timeline.Volume, id segment.ID) bool {
	if v.Content == nil {
		return v.Listed == nil || v.Listed.Has(id.Name)
	}
	if v.Listed == nil {
		for _, b := range v.Content.Blocks {
			if b.Archive != nil {
				v.Listed.Add(ids.One(b.Archive.Name))
			}
		}
	}
	return slices.ContainsFunc(v.Content.Blocks, func(b timeline.FiledBlock) bool { return b.Archive != nil && *b.Archive == id })
}

// ReviewHolding queues a volume to be unfiled if a store can no longer keep the volume's archives, or may have returned
// with archives that were unreachable.
func (vs *Volumes) ReviewHolding(v *timeline.Volume, st *tracker.Store) {
	if held, ok := v.Holdings[st.Node.Index]; ok && (!st.KeepsCopies() || held.Rack != st.Node.Rack || v.Unreachable > 0) {
		if !st.MayBeBackSoon(vs.Now, vs.archives) || held.Rack != st.Node.Rack || v.Unreachable > 0 {
			vs.Queue(v)
		} else if until := st.AwaitedUntil(vs.archives); !v.IsDue || until.Before(v.WaitsUntil) {
			vs.Queue(v)
			v.WaitsUntil = until
		}
	}
}

// DropNeedless takes the volumes out of the queue whose stores have all returned, with inventories that agree. The other
// volumes go on waiting only for the stores that are still expected.
func (vs *Volumes) DropNeedless() {
	vs.Due = slices.DeleteFunc(vs.Due, func(v *timeline.Volume) bool {
		if v.WaitsUntil.IsZero() {
			return false
		}
		var ends []time.Time
		listing, lacking := false, false
		for index := range v.Holdings {
			switch st := vs.members.StoreAt(index); {
			case st.MayBeBackSoon(vs.Now, vs.archives):
				ends = append(ends, st.AwaitedUntil(vs.archives))
			case !st.KeepsCopies():
				lacking = true
			case !st.Inventoried:
				listing = true
			}
		}
		if len(ends) > 0 {
			v.WaitsUntil = slices.MinFunc(append(ends, v.WaitsUntil), time.Time.Compare)
		} else if !listing {
			v.IsDue, v.WaitsUntil = lacking, time.Time{}
		}
		return !v.IsDue
	})
}

// CheckFiled compares the unrecorded archives in a store's inventory with those that the
// volumes place on it, and queues each volume that differs.
func (vs *Volumes) CheckFiled(st *tracker.Store, listed []segment.ID) {
	agrees, filed := sumOf(listed) == st.Filed, ids.Set{}
	for v := range vs.fills.Volumes() {
		delete(v.Doubts, st)
		if agrees {
			continue
		}
		filed.Add(v.Names)
		own, held := named(listed, v.Names), v.Holdings[st.Node.Index]
		if held.Rack = 0; sumOf(own) != held {
			if v.Doubts == nil {
				v.Doubts = map[*tracker.Store][]segment.ID{}
			}
			v.Doubts[st] = own
			vs.Queue(v)
		}
	}
	for _, id := range listed {
		if !agrees && !filed.Has(id.Name) {
			st.AskAbout(id)
		}
	}
}

// CountFiled adds the filed archives to a status.
func (vs *Volumes) CountFiled(s *model.Storage) {
	for v := range vs.fills.Volumes() {
		s.Segments += v.Archives
		s.Unreachable += v.Unreachable
		s.UnderReplicated += v.Unreachable
	}
	for _, v := range vs.Due {
		if v.Content == nil && vs.segments.ByID[v.Manifest].Gone { // it counts as destroyed, and no wait would help
			continue
		}
		s.Unchecked += max(v.Archives, 1)
		for _, st := range vs.members.Stores {
			if own, doubted := v.Doubts[st]; doubted || !st.KeepsCopies() {
				s.UnderReplicated += max(v.Holdings[st.Node.Index].Count-len(own)-v.Unreachable, 0)
			}
		}
	}
}
