package ledger

// A store that restarts with an old disk shows no loss if it lacks only parcels of which the ledger had not heard. It
// looks exactly like a sound store after a power cut. So when stores in two racks restart or are lost before one sweep has ended, the
// blocks that had begun are *shaken*. That must cost nothing if the disks are sound, so every verdict counts there as
// usual, and the blocks can be freed. But their dead time claims no IDs, and yields to a result that a store has at a
// later start. And a whole result that comes too late to beat a lesser verdict is kept.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/mirrorwire"
)

// shaken is the part of a fill's record that says where old disks may hide released results.
type shaken struct {
	Shaken   packedSet `json:"shaken,omitzero"`   // blocks
	Yielding packedSet `json:"yielding,omitzero"` // the IDs in them that became dead time
	Lesser   packedSet `json:"lesser,omitzero"`   // those won by a verdict that lacks boards
	// CountedIn is the commit that last added to those IDs, and CountedAt its time.
	CountedIn uint64    `json:"counted_in,omitempty"`
	CountedAt time.Time `json:"counted_at,omitzero"`
}

// lateAttemptsEnd is how long after a verdict has counted other attempts at its event may still reach a store.
const lateAttemptsEnd = time.Minute

// shake is called for a store that may have lost parcels. It shakes the blocks that have begun, if a store in another rack
// may have lost some too.
func (ac *allClear) shake(st *store) {
	partner := func(o *store) bool {
		return o.Node.Rack != st.Node.Rack && slices.Contains(ac.head.Unswept, o.Node.Index)
	}
	if !slices.ContainsFunc(ac.members.stores, partner) {
		return
	}
	for _, f := range ac.fills.list {
		if reached := ac.fills.reached(f) + doubtMargin; reached > 0 && !f.drained() && !f.allClaimed() {
			f.Shaken.Add(ids.Range{First: f.firstOpen, End: uint64(reached/f.Block) + 1})
			ac.fills.save(f)
		}
	}
}

// noteShaken records the IDs that a provisional part wins in a shaken block.
func (cl *claims) noteShaken(f *fill, p api.Part, free ids.Set) {
	if !f.Shaken.Has(p.Block) {
		return
	}
	if f.CountedIn, f.CountedAt = cl.commits.nextCommit(), cl.now.UTC(); p.Grade == parcel.ProvisionalDead {
		f.Yielding.AddSet(free)
	} else {
		f.Lesser.AddSet(free)
	}
}

// noteRestart has a store that restarts with files treated as returning, if they could be better than what has counted.
// A disk whose mirror saw that count has had nothing to bring back. What is new on it just afterwards is a late attempt,
// and later on it is a file that someone has put back.
func (cl *claims) noteRestart(st *store, mirror mirrorwire.Report) {
	mayBringBack := func(f *fill) bool {
		sawIt := mirrorwire.Later(mirror.Mark, mirror.Copy).Seq >= f.CountedIn
		return len(f.Yielding.Minus(f.claimed))+len(f.Lesser.Set) > 0 && (!sawIt || cl.now.Sub(f.CountedAt).Abs() > lateAttemptsEnd)
	}
	if slices.ContainsFunc(cl.fills.list, mayBringBack) {
		st.Returned = cl.fills.newestNumber()
		cl.members.save(st.member)
		cl.orders.revise()
	}
}

// hidden reports whether a part is a whole result that old disks may have hidden while a lesser verdict won.
func (cl *claims) hidden(p api.Part) bool {
	return p.Grade == parcel.Firm && slices.ContainsFunc(p.IDs, cl.fills.get(p.Run).Lesser.Overlaps)
}
