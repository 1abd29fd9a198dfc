package roster

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// CheckVacancy refuses a place that has had a disk, and now has none. That disk may only be unmounted, and whatever was
// written under its mount point would be hidden once it is back. A folder on the root file system is no such place.
func (ms *Members) CheckVacancy(sync nodeapi.StoreSync) error {
	if sync.Vacancy == "" {
		return nil
	}
	if st := ms.StoreFor(sync.Node); sync.Vacancy == nodeapi.SeemsNew && (st == nil || !st.HasHadDisk() || st.OnRoot && sync.OnRoot) {
		return nil
	}
	return nodeapi.ErrDiskMissing
}

// CheckMachine refuses a store that would make one machine count as two racks. It looks once in each session.
func (ms *Members) CheckMachine(node site.Node) error {
	if m := ms.ByName[node.Name()]; m != nil && m.Node == node && m.Store.Begun {
		return nil
	}
	return ms.Table.CheckMachine(node, func(m *membership.Member) bool { return ms.storeOf(m).TakesWrites() })
}

// RefusalAt returns why the last call from a node's address was refused, or nil.
func (ms *Members) RefusalAt(node site.Node) *tracker.Refusal {
	if st := ms.StoreFor(node); st != nil {
		return st.Refusal
	}
	return ms.Strangers[node.DataAddr()]
}

// Foreign names the stores that hold the data of another ledger, and are not written off.
func (ms *Members) Foreign() (names []string) {
	for _, st := range ms.Stores {
		if st.Refusal != nil && st.Refusal.Foreign && st.Standing != model.Absent {
			names = append(names, st.Node.Name())
		}
	}
	for _, address := range slices.Sorted(maps.Keys(ms.Strangers)) {
		if r := ms.Strangers[address]; r.Foreign && ms.Now.Sub(r.At) <= tracker.SilentAfter {
			names = append(names, r.Name)
		}
	}
	return names
}
