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

// offer is a buffer segment's bid for its IDs.
type offer struct {
	parts       []api.Part
	since       time.Time
	provisional bool   // some part is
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

func (l *Ledger) canWin(parts []api.Part) bool {
	return slices.ContainsFunc(parts, func(p api.Part) bool { return len(l.winnable(p)) > 0 })
}

// openOffer takes up a buffer segment that the ledger has not seen. It returns
// nil for one of an unknown run, which is left alone.
func (l *Ledger) openOffer(o api.Offer) *seg {
	if slices.ContainsFunc(o.Parts, func(p api.Part) bool { return l.run(p.Run) == nil }) {
		return nil
	}
	s := &seg{id: o.Segment, segRecord: segRecord{Order: l.next()}, offer: &offer{parts: o.Parts, since: l.now}}
	if slices.ContainsFunc(o.Parts, api.Part.Provisional) {
		s.offer.provisional, l.lastProvisional, l.asked = true, s.Order, s.Order
		s.offer.firstRun = slices.MinFunc(o.Parts, func(a, b api.Part) int { return cmp.Compare(a.Run, b.Run) }).Run
	}
	l.segments[s.id] = s
	l.offers[s] = struct{}{}
	return s
}

// settle decides an offer, if that can be done now. Only a segment on two racks
// wins anything, so by the time that a loser is deleted, its winners are safe.
func (l *Ledger) settle(s *seg) {
	switch {
	case !l.canWin(s.offer.parts):
		l.dismiss(s)
	case !l.canClaim(s):
	case !s.offer.provisional && s.onTwoRacks(replica.usable):
		l.claim([]*seg{s})
	}
}

// claim lets offers win the IDs that are still free: all their verdicts of one
// grade before any of the next.
func (l *Ledger) claim(offers []*seg) {
	won := make([]byBlock, len(offers))
	for i := range won {
		won[i] = byBlock{}
	}
	for grade := range parcel.Grades {
		for i, s := range offers {
			l.win(s.offer.parts, grade, won[i])
		}
	}
	for i, s := range offers {
		l.accept(s, won[i])
	}
}

// win claims the free IDs of an offer's parts of one grade, and adds them to won.
// It changes each run's set once, since that can be large.
func (l *Ledger) win(parts []api.Part, grade parcel.Grade, won byBlock) {
	byRun := map[uint32]ids.Set{}
	for _, p := range parts {
		if p.Grade != grade {
			continue
		}
		free, all := l.winnable(p), byRun[p.Run]
		if all.Overlaps(free.Span()) {
			free = free.Minus(all)
		}
		if len(free) > 0 && !l.noteProvisional(p, free) {
			won.add(keyOf(p.Run, p.Block), free)
			all.AddSet(free)
			byRun[p.Run] = all
		}
	}
	for number, all := range byRun {
		l.addClaimed(l.run(number), all)
	}
}

func (l *Ledger) accept(s *seg, won byBlock) {
	if len(won) == 0 {
		l.dismiss(s)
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
	s.Blocks, s.WonSum, s.offer = won.keys(), won.sum(), nil
	delete(l.offers, s)
	for _, k := range s.Blocks {
		l.makeWay(k, won[k])
		l.noteDecision(k)
	}
	l.admit(s)
	l.saveSegment(s)
}

// settleProvisional decides the offers that have provisional verdicts.
//
// A provisional verdict says that a readout no longer has an event. The reason may be
// that the event was judged, stored on two racks and released. That result must
// win, so a provisional verdict waits until any such result has been offered, and then
// for every offer with a better verdict on the same IDs.
func (l *Ledger) settleProvisional() {
	if l.lastProvisional == 0 {
		return
	}
	var ready []*seg
	// By grade: the IDs on which an offer that cannot be decided yet has a better verdict.
	waiting := [parcel.Grades]byBlock{{}, {}, {}}
	wait := func(s *seg) {
		for _, p := range s.offer.parts {
			for worse := p.Grade + 1; worse < parcel.Grades; worse++ {
				waiting[worse].add(keyOf(p.Run, p.Block), l.winnable(p))
			}
		}
	}
	contested := func(p api.Part) bool {
		return slices.ContainsFunc(p.IDs, waiting[p.Grade][keyOf(p.Run, p.Block)].Overlaps)
	}
	offered := map[uint32]uint64{} // by run
	heard := func(s *seg) bool {
		run := s.offer.firstRun
		if _, known := offered[run]; !known {
			offered[run] = l.offeredUpTo(run)
		}
		return s.Order < offered[run]
	}
	anyProvisional := false
	for s := range l.offers {
		anyProvisional = anyProvisional || s.offer.provisional
		switch {
		case s.onTwoRacks(replica.usable) && (!s.offer.provisional || heard(s)) && l.canClaim(s):
			ready = append(ready, s)
		case slices.ContainsFunc(s.copies, replica.usable):
			wait(s)
		}
	}
	if !anyProvisional {
		l.lastProvisional = 0
	}
	slices.SortFunc(ready, byOrder)
	for before := -1; len(ready) != before; {
		before = len(ready)
		ready = slices.DeleteFunc(ready, func(s *seg) bool {
			held := slices.ContainsFunc(s.offer.parts, contested)
			if held {
				wait(s)
			}
			return held
		})
	}
	l.claim(ready)
}
