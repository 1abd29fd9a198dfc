package ledger

// A store that restarts with an old disk shows no loss if it lacks only parcels of which the ledger had not heard. It
// looks exactly like a sound store after a power cut. So when stores in two racks restart or are lost before one sweep has ended, the
// blocks that had begun are *shaken*. That must cost nothing if the disks are sound, so every verdict counts there as
// usual, and the blocks can be freed. But their dead time claims no IDs, and yields to a result that a store has *inherited*:
// it was on the disk when the store started. And an inherited result that comes too late to beat a lesser verdict is kept.
// Nothing tells such a result from a late attempt that a store took just before it stopped, so that is treated alike.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
)

// shaken is the part of a fill's record that says where old disks may hide released results.
type shaken struct {
	Shaken   packedSet `json:"shaken,omitzero"`   // blocks
	Yielding packedSet `json:"yielding,omitzero"` // the IDs in them that became dead time
	Lesser   packedSet `json:"lesser,omitzero"`   // those won by a verdict that lacks boards
	// Incomplete is those of them whose verdict lacks boards that no mask covers.
	Incomplete packedSet `json:"incomplete,omitzero"`
}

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
	switch p.Grade {
	case parcel.ProvisionalDead:
		f.Yielding.AddSet(free)
	case parcel.ProvisionalIncomplete:
		f.Incomplete.AddSet(free)
		fallthrough
	default:
		f.Lesser.AddSet(free)
	}
}

// returned reports whether an offer's verdicts in a block may have been out of the ledger's reach while others counted.
func (o *offer) returned(f *fill, block uint64) bool {
	return o.broughtBack || o.inherited && (f.Shaken.Has(block) || len(f.Lacks) > 0)
}

// hidden reports whether a part of an offer is a result that old disks may have hidden while a lesser verdict won.
func (cl *claims) hidden(o *offer, p api.Part) bool {
	f := cl.fills.get(p.Run)
	beaten := [parcel.Grades]packedSet{parcel.Firm: f.Lesser, parcel.ProvisionalMasked: f.Incomplete}[p.Grade]
	return o.returned(f, p.Block) && slices.ContainsFunc(p.IDs, beaten.Overlaps)
}
