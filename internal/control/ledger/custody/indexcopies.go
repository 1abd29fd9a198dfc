package custody

import (
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
)

// Manifests and pages are *indexes*: each has the only records of thousands of other segments, which cannot be found
// without it. They are small, so they get many more copies than those segments do.

// spreadIndexes orders one more copy of each index that has too few.
func (rp *Repairs) spreadIndexes() {
	if rp.Now.Sub(rp.spreadAt) < tracker.RepairPause {
		return
	}
	rp.spreadAt = rp.Now
	able := 0
	for _, st := range rp.members.Stores {
		if st.TakesIndex() {
			able++
		}
	}
	tries := 0
	spread := func(id segment.ID) {
		s := rp.segments.ByID[id]
		if s.Danger != tracker.Safe || s.Gone || s.Copier != nil || len(s.Copies) >= min(able, tracker.IndexCopies) || tries == 4*tracker.BusyPerTick {
			return
		}
		tries++
		for _, st := range rp.members.IndexTargets(id.Name, s.Holders()) {
			if len(st.Copying) < tracker.CopiesPerStore/4 && !st.IsToDelete(id) { // most of a store's turns are kept for repair
				s.OrderCopy(st, false)
				return
			}
		}
	}
	for _, f := range rp.members.Fills.List {
		for _, v := range f.Volumes {
			spread(v.Manifest)
		}
		for _, p := range f.Pages {
			spread(p.File)
		}
	}
}
