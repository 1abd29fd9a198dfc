package ledger

// A store that restarts with an old disk shows no loss if it lacks only parcels of which the ledger had not heard. It
// looks exactly like a sound store after a power cut. So when stores in two racks restart or are lost before one sweep has ended, the
// blocks that had begun are *shaken*. That must cost nothing if the disks are sound, so every verdict counts there as
// usual, and the blocks can be freed. But their dead time claims no IDs, and yields to a result that a store has *inherited*:
// it was on the disk when the store started. And an inherited result that comes too late to beat a lesser verdict is kept.
//
// A late attempt that a store took just before it stopped is inherited too. So such dead time counts only after a round in a new *epoch*,
// which the stores write into every later segment. A segment of that epoch was never released, and wins none of it.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// shaken is the part of a fill's record that says where old disks may hide released results.
type shaken struct {
	Shaken   packedSet `json:"shaken,omitzero"`   // blocks
	Yielding packedSet `json:"yielding,omitzero"` // the IDs in them that became dead time
	Lesser   packedSet `json:"lesser,omitzero"`   // those won by a verdict that lacks boards
	// Incomplete is those of them whose verdict lacks boards that no mask covers.
	Incomplete packedSet `json:"incomplete,omitzero"`
	// Itemised is the blocks that were shaken before they were Doubted, so that Lesser has all the IDs for which they are.
	Itemised packedSet `json:"itemised,omitzero"`
	// Epochs says when the IDs in Yielding became dead time. An earlier release's are in none.
	Epochs []deadEpoch `json:"epochs,omitempty"`
}

// deadEpoch is some IDs that became dead time in an epoch, or before it.
type deadEpoch struct {
	Epoch uint32    `json:"epoch"`
	IDs   packedSet `json:"ids"`
}

// maxEpochs bounds a fill's record. Beyond it, the two oldest entries are merged.
const maxEpochs = 32

// addYielding records dead time that leaves its IDs unclaimed. The epoch is 0 if none was begun for it.
func (s *shaken) addYielding(dead ids.Set, epoch uint32) {
	if s.Yielding.AddSet(dead); epoch == 0 {
		return
	}
	if len(s.Epochs) == 0 || s.Epochs[len(s.Epochs)-1].Epoch != epoch {
		s.Epochs = append(s.Epochs, deadEpoch{Epoch: epoch})
	}
	if s.Epochs[len(s.Epochs)-1].IDs.AddSet(dead); len(s.Epochs) > maxEpochs {
		s.Epochs[1].Epoch = max(s.Epochs[0].Epoch, s.Epochs[1].Epoch)
		s.Epochs[1].IDs.AddSet(s.Epochs[0].IDs.Set)
		s.Epochs = s.Epochs[1:]
	}
}

// deadBefore is the IDs for which a segment of an epoch is a late attempt.
func (s *shaken) deadBefore(epoch uint32) (dead ids.Set) {
	for _, e := range s.Epochs {
		if e.Epoch <= epoch {
			dead.AddSet(e.IDs.Set)
		}
	}
	return dead
}

func (f *fill) hasOpenShaken() bool { return !f.drained() && f.Shaken.Span().End > f.firstOpen }

// beginEpoch begins one for the offers of dead time in shaken blocks that have none yet.
func (cl *claims) beginEpoch() {
	yields := func(p model.Part) bool {
		return p.Grade == parcel.ProvisionalDead && cl.fills.get(p.Fill).Shaken.Has(p.Block)
	}
	var asked uint64
	var epoch uint32
	for s := range cl.segments.offers {
		if o := s.offer; o.deadIn == 0 && slices.ContainsFunc(o.parts, yields) {
			if epoch == 0 {
				asked, epoch = cl.rounds.askInNewEpoch()
			}
			o.asked, o.deadIn = asked, epoch
		}
	}
}

// noteInherited takes what one of the segment's stores says of it.
func (o *offer) noteInherited(sent nodeapi.Offer) {
	if sent.Inherited && (!o.inherited || sent.Epoch < o.begunIn) {
		o.inherited, o.begunIn = true, sent.Epoch
	}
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
func (cl *claims) noteShaken(f *fill, p model.Part, free ids.Set, epoch uint32) {
	if !f.Shaken.Has(p.Block) {
		return
	}
	switch p.Grade {
	case parcel.ProvisionalDead:
		f.addYielding(free, epoch)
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
// An inherited one that does not win its dead time counts so too, since a recovery can set the epoch back.
func (cl *claims) hidden(o *offer, p model.Part) bool {
	f := cl.fills.get(p.Fill)
	if o.inherited && p.Grade != parcel.ProvisionalDead && len(p.IDs.Intersect(f.Yielding.Set).Minus(f.claimed)) > 0 {
		return true
	}
	return o.returned(f, p.Block) && f.beats(p)
}

// beats reports whether a part is better than a verdict that has won in a shaken block.
func (s *shaken) beats(p model.Part) bool {
	beaten := [parcel.Grades]packedSet{parcel.Firm: s.Lesser, parcel.ProvisionalMasked: s.Incomplete}[p.Grade]
	return slices.ContainsFunc(p.IDs, beaten.Overlaps)
}
