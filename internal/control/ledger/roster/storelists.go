package roster

// A fill waits only for the stores on its *list*, since builders write to no others. The list has every store that is
// present, except those that were silent or faulty when the fill began. Such a store is *left out* of the orders until it
// works again. Orders go to the nodes only once their commit is safe, so a store is on the list before its first write.

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// BeginList leaves the stores that are out of order off the list of a new fill. A store stays on the list if a sweep has
// yet to find the other copies of its parcels, which includes one that builders still reach and control does not.
func (ms *Members) BeginList(fill ids.Fill) {
	for _, st := range ms.Stores {
		swept := !slices.Contains(ms.Head.Unswept, st.Node.Index)
		if st.Standing == model.Present && !st.KeepsCopies() && swept && !st.LeftOut() {
			st.LeftOutFrom = fill
			ms.Save(st.NodeEntry)
		}
	}
}

// PutOnLists makes every fill wait for the store again. The caller must revise the orders.
func (ms *Members) PutOnLists(st *tracker.Store) {
	if st.LeftOut() {
		st.LeftOutFrom = 0
		ms.Save(st.NodeEntry)
	}
}

// StillLacking reports whether the stores that a fill is in doubt for, and that have not come back and offered all,
// still span two racks.
func (ms *Members) StillLacking(f *timeline.Fill) bool {
	return ms.Racks(func(st *tracker.Store) bool {
		l, lacks := timeline.LackOf(f.Lacks, st)
		return lacks && (!l.Away || st.Standing == model.Absent || st.Offered == 0)
	}) >= 2
}

// IndexTargets chooses the stores that are to get copies of an index, besides its holders. It spreads them evenly over the
// racks, and begins at a store that depends on the index's name.
func (ms *Members) IndexTargets(name uint64, holders []*tracker.Store) (targets []*tracker.Store) {
	inRack := map[int]int{}
	for _, st := range holders {
		inRack[st.Node.Rack]++
	}
	start := int(name * 0x9e3779b97f4a7c15 >> 33) // the factor scatters names that are close together
	for len(holders)+len(targets) < tracker.IndexCopies {
		var best *tracker.Store
		for i := range ms.Stores {
			st := ms.Stores[(start+i)%len(ms.Stores)]
			if st.TakesIndex() && (best == nil || inRack[st.Node.Rack] < inRack[best.Node.Rack]) && !slices.Contains(holders, st) && !slices.Contains(targets, st) {
				best = st
			}
		}
		if best == nil {
			break
		}
		targets = append(targets, best)
		inRack[best.Node.Rack]++
		start += len(ms.Stores)/tracker.IndexCopies + 1 // neighbouring stores are often the disks of one machine
	}
	return targets
}
