package upkeep

// A store says in every call which it is, in which rack, and of which ledger. One that is not what the ledger has at
// its address counts for no copy and is given no order, so its files stay as they are. They can still be read.

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// Identify returns the store that a report comes from, or refuses it.
func (pr *Presence) Identify(sync nodeapi.StoreSync) (*tracker.Store, error) {
	ms, node := pr.members, sync.Node
	if err := pr.checkLedger(node, sync.Ledger); err != nil {
		return nil, pr.refuse(node, tracker.Refusal{Cause: err, Foreign: true})
	}
	if err := ms.CheckVacancy(sync); err != nil {
		return nil, pr.refuse(node, tracker.Refusal{Cause: err, Vacant: true})
	}
	known := ms.ByName[node.Name()]
	brandNew := sync.Ledger == "" && (known == nil || ms.Unused(known.Store)) && pr.commits.Current()
	disk := diskOf(sync)
	disk.RanBesideStore = ranBesideStore(ms, node)
	err := cmp.Or(ms.CheckMachine(node), ms.CheckMount(sync), ms.Table.CheckMove(disk, ms.Activity(node.Name())))
	if err == nil {
		pr.FollowDisk(node)
		err = pr.Join(node, pr.Now)
	}
	if errors.Is(err, rpc.ErrNotReady) {
		return nil, err
	} else if err != nil {
		return nil, pr.refuse(node, tracker.Refusal{Cause: err})
	}
	st := ms.ByName[node.Name()].Store
	if brandNew {
		st.FirstBoot = sync.Boot
	}
	if st.Node.Rack != node.Rack && !node.RackByTurn {
		return nil, pr.refuse(node, tracker.Refusal{Cause: rpc.ErrConflict.With("%s is in rack %d by its own site file and in rack %d by control's, so it counts for no copy; "+
			"give both the right file, and restart whichever had the wrong one", node.Name(), node.Rack, st.Node.Rack)})
	}
	pr.noteRan(st)
	if delete(ms.Strangers, node.DataAddr()); st.Refusal != nil {
		st.Refusal = nil
		pr.orders.StoresChanged()
	}
	return st, nil
}

// checkLedger refuses a store of another ledger, unless this ledger is new and so may itself be the wrong one.
func (pr *Presence) checkLedger(node site.Node, ledger string) error {
	if ledger == "" || ledger == pr.Head.ID || pr.commits.New {
		return nil
	}
	return rpc.ErrConflict.With("%s holds data of ledger %s, but this is ledger %s; take it to its own site, or empty its disk", node.Name(), ledger, pr.Head.ID)
}

// refuse records a refusal, and returns its cause. The member at that address is evidently not running.
func (pr *Presence) refuse(node site.Node, r tracker.Refusal) error {
	r.Name, r.At, r.Since = node.Name(), pr.Now, pr.Now
	ms := pr.members
	if last := ms.RefusalAt(node); last.GoesOn(node, pr.Now) {
		r.Since = last.Since
	}
	st := ms.StoreFor(node)
	if st == nil {
		maps.DeleteFunc(ms.Strangers, func(_ string, old *tracker.Refusal) bool { return pr.Now.Sub(old.At) > tracker.SilentAfter })
		if ms.Strangers == nil {
			ms.Strangers = map[string]*tracker.Refusal{}
		}
		ms.Strangers[node.DataAddr()] = &r
		return r.Cause
	}
	first := st.Refusal == nil
	if st.Refusal = &r; first {
		st.Heard = time.Time{}
		pr.NoticeSilence()
		pr.orders.StoresChanged()
	}
	return r.Cause
}

// overlap is how long a store must go on calling after a disk with its label has begun to call from elsewhere, to show
// that there are two disks. The last call of a disk that was moved is not delayed by so much.
const overlap = 2 * time.Second

// ranBesideStore reports whether a refused disk and the store of its name have been calling at the same time.
func ranBesideStore(ms *roster.Members, node site.Node) bool {
	m, r := ms.ByName[node.Name()], ms.RefusalAt(node)
	return m != nil && r.GoesOn(node, ms.Now) && m.Store.Heard.Sub(r.Since) > overlap
}

// CheckStore says why the store that sent a heartbeat is refused, if it is. own means that the heartbeat speaks for
// the member of its name, and not for another process that uses the name.
func (pr *Presence) CheckStore(beat *nodeapi.Heartbeat) (own bool, _ error) {
	st, r := pr.members.StoreFor(beat.Node), pr.members.RefusalAt(beat.Node)
	err := pr.checkLedger(beat.Node, beat.Ledger)
	if err == nil && r != nil && !r.Foreign && !r.Vacant { // a store says by itself that its disk is missing
		err = r.Cause
	}
	return st != nil && st.Node.Index == beat.Node.Index, err
}
