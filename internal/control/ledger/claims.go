package ledger

import (
	"cmp"
	"encoding/binary"
	"hash/crc64"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
)

// offer is a buffer segment's request for its IDs.
type offer struct {
	parts       []api.Part
	since       time.Time
	provisional bool   // some part is
	broughtBack bool   // a store that was written off had it on its return
	firstRun    uint32 // the oldest that it has a part of; set if it is provisional
}

// byBlock is IDs by the block that they are in.
type byBlock map[blockKey]ids.Set

func (b byBlock) add(k blockKey, more ids.Set) {
	if len(more) > 0 {
		set := b[k]
		set.AddSet(more)
		b[k] = set
	}
}

func (b byBlock) keys() []blockKey { return slices.SortedFunc(maps.Keys(b), blockKey.compare) }

// sum is a fingerprint, by which two of these can be compared as sets without
// keeping either.
func (b byBlock) sum() uint64 {
	var text []byte
	for _, k := range b.keys() {
		text = b[k].Append(binary.AppendUvarint(binary.AppendUvarint(text, k[0]), k[1]))
	}
	return crc64.Checksum(text, sumTable)
}

// claims decides which offer wins each ID.
type claims struct {
	*txn
	commits   *commits
	runs      *runs
	members   *members
	tasks     *tasks
	segments  *segments
	volumes   *volumes
	deletions *deletions
	blocks    *blocks
	rounds    *rounds

	lastProvisional uint64            // serial of the newest offer with a provisional part
	unsaved         map[*run]struct{} // runs whose claimed IDs have grown since the last commit
}

// undecided is the IDs of a part that no segment has claimed, less the dead time that readers
// have been told of. That yields only to what a store that was written off brings back.
func (cl *claims) undecided(o *offer, p api.Part) ids.Set {
	r := cl.runs.get(p.Run)
	free := p.IDs.Minus(r.claimed)
	if b := r.blocks[p.Block]; b != nil && len(b.Dead.Set) > 0 && !o.broughtBack {
		return free.Minus(b.Dead.Set)
	}
	return free
}

// winnable is the IDs of a part that it could still win. A block that closed whole takes no more,
// since all stores had offered their results first, unless an operator wrote off one that was awaited.
func (cl *claims) winnable(o *offer, p api.Part) ids.Set {
	r, free := cl.runs.get(p.Run), cl.undecided(o, p)
	switch {
	case len(free) == 0 || r.takes(p.Block):
	case p.Grade == parcel.ProvisionalDead || r.isFreed(p.Block):
		return nil
	case r.closedWhole(p.Block) && !slices.ContainsFunc(cl.members.stores, func(st *store) bool { return st.Overruled >= p.Run }):
		return nil
	}
	return free
}

func (cl *claims) canWin(o *offer) bool {
	return slices.ContainsFunc(o.parts, func(p api.Part) bool { return len(cl.winnable(o, p)) > 0 })
}

// canClaim reports whether none of the blocks in which an offer could win is filed.
func (cl *claims) canClaim(s *seg) bool {
	return !slices.ContainsFunc(s.offer.parts, func(p api.Part) bool {
		return cl.runs.get(p.Run).volumeOf(p.Block) != nil && len(cl.winnable(s.offer, p)) > 0 && !cl.volumes.unfiled(keyOf(p.Run, p.Block))
	})
}

// pendingIn reports whether a readable offer could still win IDs in a run that has ended, or in a block that was given up.
func (cl *claims) pendingIn(r *run) bool {
	for s := range cl.segments.offers {
		canStillWin := func(p api.Part) bool {
			return p.Run == r.Number && (r.Ended || r.GivenUp.Has(p.Block)) && len(cl.winnable(s.offer, p)) > 0
		}
		if slices.ContainsFunc(s.copies, replica.usable) && slices.ContainsFunc(s.offer.parts, canStillWin) {
			return true
		}
	}
	return false
}

// openOffer takes up a buffer segment that the ledger has not seen. It returns
// nil for one of an unknown run, which is left alone.
func (cl *claims) openOffer(o api.Offer) *seg {
	if slices.ContainsFunc(o.Parts, func(p api.Part) bool { return cl.runs.get(p.Run) == nil }) {
		return nil
	}
	s := &seg{id: o.Segment, segRecord: segRecord{Order: cl.next()}, offer: &offer{parts: o.Parts, since: cl.now}}
	if slices.ContainsFunc(o.Parts, api.Part.Provisional) {
		s.offer.provisional, cl.lastProvisional = true, s.Order
		cl.rounds.askAfter(s.Order)
		s.offer.firstRun = slices.MinFunc(o.Parts, func(a, b api.Part) int { return cmp.Compare(a.Run, b.Run) }).Run
	}
	cl.segments.addOffer(s)
	return s
}

// settle decides an offer, if that can be done now. Only a segment on two racks
// wins anything, so by the time that a loser is deleted, its winners are safe.
func (cl *claims) settle(s *seg) {
	switch {
	case !cl.canWin(s.offer):
		cl.dismiss(s)
	case !cl.canClaim(s):
	case !s.offer.provisional && s.onTwoRacks(replica.usable):
		cl.claim([]*seg{s})
	}
}

// claim lets offers win the IDs that are still free: all their verdicts of one
// grade before any of the next.
func (cl *claims) claim(offers []*seg) {
	won := make([]byBlock, len(offers))
	for i := range won {
		won[i] = byBlock{}
	}
	for grade := range parcel.Grades {
		for i, s := range offers {
			cl.win(s.offer, grade, won[i])
		}
	}
	for i, s := range offers {
		cl.accept(s, won[i])
	}
}

// win claims the free IDs of an offer's parts of one grade, and adds them to won.
// It changes each run's set once, since that can be large.
func (cl *claims) win(o *offer, grade parcel.Grade, won byBlock) {
	byRun := map[uint32]ids.Set{}
	for _, p := range o.parts {
		if p.Grade != grade {
			continue
		}
		free, all := cl.winnable(o, p), byRun[p.Run]
		if all.Overlaps(free.Span()) {
			free = free.Minus(all)
		}
		if len(free) > 0 && !cl.noteProvisional(p, free) {
			won.add(keyOf(p.Run, p.Block), free)
			all.AddSet(free)
			byRun[p.Run] = all
		}
	}
	for number, all := range byRun {
		cl.add(cl.runs.get(number), all)
	}
}

func (cl *claims) accept(s *seg, won byBlock) {
	if len(won) == 0 {
		cl.dismiss(s)
		return
	}
	for _, p := range s.offer.parts {
		if lost := p.IDs.Minus(won[keyOf(p.Run, p.Block)]); len(lost) > 0 {
			if s.Lost == nil {
				s.Lost = map[uint32]packedSet{}
			}
			all := s.Lost[p.Run]
			all.AddSet(lost)
			s.Lost[p.Run] = all
		}
	}
	s.Blocks, s.WonSum = won.keys(), won.sum()
	cl.segments.endOffer(s)
	for _, k := range s.Blocks {
		cl.blocks.makeWay(k, won[k])
		cl.commits.noteDecision(k)
	}
	cl.segments.admit(s)
	cl.segments.save(s)
}

// dismiss ends an offer that has nothing to win. It is kept if it may be all that is left of some
// events: if their winner is destroyed or is an `incomplete` that did not wait for its store, or if their block is freed.
func (cl *claims) dismiss(s *seg) {
	needed := func(p api.Part) bool {
		r := cl.runs.get(p.Run)
		overruled := slices.ContainsFunc(s.copies, func(c replica) bool { return c.store.Overruled >= p.Run })
		tooLate := r.isFreed(p.Block) && len(cl.undecided(s.offer, p)) > 0
		return p.Grade != parcel.ProvisionalDead && (cl.segments.hasGone(keyOf(p.Run, p.Block)) || tooLate || overruled && r.Doubted.Has(p.Block))
	}
	if slices.ContainsFunc(s.offer.parts, needed) {
		cl.deletions.keep(s.id)
		cl.segments.forget(s)
	} else {
		cl.segments.discard(s)
	}
}
