package upkeep

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// Forget takes farm nodes and stores that have left the site off the list of members. It forgets all of them or none.
//
// A farm node's record is deleted. A store's is only hidden, because pages and manifests may still name its number,
// which must therefore never be given to another disk. A new disk at its address is a new store.
func (up *Upkeep) Forget(who string, names []string, now time.Time) error {
	up.Now = now
	chosen, err := up.members.Named(names)
	if err != nil {
		return err
	}
	for _, m := range chosen {
		if err := checkForget(m); err != nil {
			return err
		}
	}
	if err := up.answers.BeginChange(); err != nil {
		return err
	}
	for _, m := range chosen {
		if m.Store != nil {
			m.SetForgotten(true)
			up.setDrain(m, model.Drain{})
			continue
		}
		up.members.Remove(m)
		delete(up.orders.Beats.Farm, m.Node.Index)
		up.Head.Hosts = slices.DeleteFunc(slices.Clone(up.Head.Hosts), func(index int) bool { return index == m.Node.Index })
		up.SaveHead()
	}
	up.recordDrains(who, "node forget", strings.Join(names, ", "))
	return nil
}

// FreeAddress forgets a store that has been removed, once its machine has given its port to a new place. A disk there
// would otherwise pass for that store's replacement, and get no data.
func (pr *Presence) FreeAddress(sync nodeapi.StoreSync) {
	if len(sync.Elsewhere) == 0 || !pr.commits.Current() {
		return
	}
	for _, st := range pr.members.Stores {
		removed := st.Standing == model.Absent || st.Standing == model.Retired && st.Emptied
		if removed && !st.Forgotten && st.Node.SameAddress(sync.Node) && slices.Contains(sync.Elsewhere, st.Disk) {
			st.SetForgotten(true)
			st.Listed = false
			pr.members.Save(st.NodeEntry)
			pr.history.Record("ledger", "node forget", st.Node.Name()+", whose address has gone to another disk's place")
		}
	}
}

func checkForget(m *tracker.NodeEntry) error {
	switch name := m.Node.Name(); {
	case m.Node.Role != site.Farm && m.Node.Role != site.Store:
		return rpc.ErrInvalid.With("%s is a member by the site file alone, and only farm nodes and stores can be forgotten", name)
	case m.Store != nil && m.Standing == model.Present:
		return rpc.ErrConflict.With("%s may hold data. If it still works, give `kestrel node retire %[1]s`; if it is dead, wait until it is written off, or give `kestrel node absent %[1]s`", name)
	case m.Store != nil && m.Standing == model.Retired && !m.Emptied:
		return rpc.ErrConflict.With("%s is retired, but its data has not all been moved; `kestrel node retire %[1]s` waits for that", name)
	case m.Listed:
		return rpc.ErrConflict.With("control's site file still lists %s, at %s; take it out, and restart the control nodes one at a time", name, m.Node.DataAddr())
	}
	return nil
}
