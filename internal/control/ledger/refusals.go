package ledger

// A store says in every call which it is, in which rack, and of which ledger. One that is not what the ledger has at
// its address counts for no copy and is given no order, so its files stay as they are. They can still be read.

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// refusal is why a store's last call was refused.
type refusal struct {
	name    string // that it gave
	cause   error
	foreign bool // it holds the data of another ledger
	vacant  bool // its place has no disk
	at      time.Time
	since   time.Time // when a call under this name was first refused at this address
}

// identify returns the store that a report comes from, or refuses it.
func (pr *presence) identify(sync nodeapi.StoreSync) (*store, error) {
	ms, node := pr.members, sync.Node
	if err := pr.checkLedger(node, sync.Ledger); err != nil {
		return nil, pr.refuse(node, refusal{cause: err, foreign: true})
	}
	if err := ms.checkVacancy(sync); err != nil {
		return nil, pr.refuse(node, refusal{cause: err, vacant: true})
	}
	known := ms.byName[node.Name()]
	brandNew := sync.Ledger == "" && (known == nil || ms.unused(known.store)) && pr.commits.Current()
	disk := diskOf(sync)
	disk.RanBesideStore = ms.ranBesideStore(node)
	err := cmp.Or(ms.checkMachine(node), ms.checkMount(sync), ms.table.CheckMove(disk, ms.activity(node.Name())))
	if err == nil {
		pr.followDisk(node)
		err = pr.Join(node, pr.now)
	}
	if errors.Is(err, rpc.ErrNotReady) {
		return nil, err
	} else if err != nil {
		return nil, pr.refuse(node, refusal{cause: err})
	}
	st := ms.byName[node.Name()].store
	if brandNew {
		st.firstBoot = sync.Boot
	}
	if st.Node.Rack != node.Rack && !node.RackByTurn {
		return nil, pr.refuse(node, refusal{cause: rpc.ErrConflict.With("%s is in rack %d by its own site file and in rack %d by control's, so it counts for no copy; "+
			"give both the right file, and restart whichever had the wrong one", node.Name(), node.Rack, st.Node.Rack)})
	}
	pr.noteRan(st)
	if delete(ms.strangers, node.DataAddr()); st.refusal != nil {
		st.refusal = nil
		pr.orders.storesChanged()
	}
	return st, nil
}

// checkLedger refuses a store of another ledger, unless this ledger is new and so may itself be the wrong one.
func (pr *presence) checkLedger(node site.Node, ledger string) error {
	if ledger == "" || ledger == pr.head.ID || pr.commits.New {
		return nil
	}
	return rpc.ErrConflict.With("%s holds data of ledger %s, but this is ledger %s; take it to its own site, or empty its disk", node.Name(), ledger, pr.head.ID)
}

// checkVacancy refuses a place that has had a disk, and now has none. That disk may only be unmounted, and whatever was
// written under its mount point would be hidden once it is back. A folder on the root file system is no such place.
func (ms *members) checkVacancy(sync nodeapi.StoreSync) error {
	if sync.Vacancy == "" {
		return nil
	}
	if st := ms.storeFor(sync.Node); sync.Vacancy == nodeapi.SeemsNew && (st == nil || !st.hasHadDisk() || st.OnRoot && sync.OnRoot) {
		return nil
	}
	return nodeapi.ErrDiskMissing
}

// checkMachine refuses a store that would make one machine count as two racks. It looks once in each session.
func (ms *members) checkMachine(node site.Node) error {
	if m := ms.byName[node.Name()]; m != nil && m.Node == node && m.store.begun {
		return nil
	}
	return ms.table.CheckMachine(node, func(m *membership.Member) bool { return ms.storeOf(m).takesWrites() })
}

// refuse records a refusal, and returns its cause. The member at that address is evidently not running.
func (pr *presence) refuse(node site.Node, r refusal) error {
	r.name, r.at, r.since = node.Name(), pr.now, pr.now
	ms := pr.members
	if last := ms.refusalAt(node); last.goesOn(node, pr.now) {
		r.since = last.since
	}
	st := ms.storeFor(node)
	if st == nil {
		maps.DeleteFunc(ms.strangers, func(_ string, old *refusal) bool { return pr.now.Sub(old.at) > SilentAfter })
		if ms.strangers == nil {
			ms.strangers = map[string]*refusal{}
		}
		ms.strangers[node.DataAddr()] = &r
		return r.cause
	}
	first := st.refusal == nil
	if st.refusal = &r; first {
		st.heard = time.Time{}
		pr.noticeSilence()
		pr.orders.storesChanged()
	}
	return r.cause
}

// refusalAt returns why the last call from a node's address was refused, or nil.
func (ms *members) refusalAt(node site.Node) *refusal {
	if st := ms.storeFor(node); st != nil {
		return st.refusal
	}
	return ms.strangers[node.DataAddr()]
}

// goesOn reports whether a refusal, which may be nil, is a recent one of a disk with the node's name.
func (r *refusal) goesOn(node site.Node, now time.Time) bool {
	return r != nil && !r.vacant && r.name == node.Name() && now.Sub(r.at) <= SilentAfter
}

// overlap is how long a store must go on calling after a disk with its label has begun to call from elsewhere, to show
// that there are two disks. The last call of a disk that was moved is not delayed by so much.
const overlap = 2 * time.Second

// ranBesideStore reports whether a refused disk and the store of its name have been calling at the same time.
func (ms *members) ranBesideStore(node site.Node) bool {
	m, r := ms.byName[node.Name()], ms.refusalAt(node)
	return m != nil && r.goesOn(node, ms.now) && m.store.heard.Sub(r.since) > overlap
}

// CheckStore says why the store that sent a heartbeat is refused, if it is. own means that the heartbeat speaks for
// the member of its name, and not for another process that uses the name.
func (pr *presence) CheckStore(beat *nodeapi.Heartbeat) (own bool, _ error) {
	st, r := pr.members.storeFor(beat.Node), pr.members.refusalAt(beat.Node)
	err := pr.checkLedger(beat.Node, beat.Ledger)
	if err == nil && r != nil && !r.foreign && !r.vacant { // a store says by itself that its disk is missing
		err = r.cause
	}
	return st != nil && st.Node.Index == beat.Node.Index, err
}

// Foreign names the stores that hold the data of another ledger, and are not written off.
func (ms *members) Foreign() (names []string) {
	for _, st := range ms.stores {
		if st.refusal != nil && st.refusal.foreign && st.Standing != model.Absent {
			names = append(names, st.Node.Name())
		}
	}
	for _, address := range slices.Sorted(maps.Keys(ms.strangers)) {
		if r := ms.strangers[address]; r.foreign && ms.now.Sub(r.at) <= SilentAfter {
			names = append(names, r.name)
		}
	}
	return names
}
