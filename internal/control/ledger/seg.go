package ledger

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// seg is a sealed segment that the ledger has accepted, or that is on offer.
type seg struct {
	id segment.ID
	segRecord
	copies []replica
	offer  *offer // nil once accepted; nothing is stored before that

	danger     danger
	queuedAs   danger // its entry in the repair queue, if any
	copyBeside bool   // the copy that is being made is to lie beside the buffer
	hastened   bool   // repair has found no room for it, so stage two takes it first
	copier     *store // the store that is making a copy now
	refuser    *store // the store that last failed to make one
	// resultsSought means that it is a destroyed archive whose results this leader has looked for (rearchive.go).
	resultsSought bool
}

// segRecord is the stored part of a segment. It is kept small, since millions of buffer segments can be waiting. So a
// buffer segment's IDs are not here, but only in its sheets.
type segRecord struct {
	Order  uint64 // serial of its arrival; older ones are served first
	Blocks []blockKey
	WonSum uint64    // fingerprint of the IDs to judge: those that a buffer segment won, or a result's suspects
	IDs    []ids.Set // result, or archive of a reopened block: its decided IDs in each of Blocks
	segRareFields
}

// segRareFields is the part of a record that is nearly always empty.
type segRareFields struct {
	Lost    map[ids.Fill]packedSet `json:"lost,omitempty"` // buffer: its IDs that others won
	Crashes []nodeapi.Crash        `json:"strikes,omitempty"`
	Avoid   string                 `json:"avoid,omitempty"`   // the node of the last crash
	Gone    bool                   `json:"gone,omitempty"`    // no copy can be read
	Salvage *nodeapi.Salvage       `json:"salvage,omitempty"` // set while it is being salvaged
	Freed   bool                   `json:"freed,omitempty"`   // it is gone, and was a freed block's archive
	// Deferred is the verdicts of a buffer segment that may still win once a doubt ends. Their IDs are in Lost.
	Deferred []model.Part `json:"deferred,omitempty"`
	// Contested means that some of its verdicts in Lost may beat their winners, so it is compared once it has been judged.
	Contested bool         `json:"contested,omitempty"`
	Kept      *keptResult  `json:"kept,omitempty"`
	Split     *splitResult `json:"split,omitempty"`
}

// replica is one store's copy of a segment.
type replica struct {
	store   *store
	seen    uint64 // the inventory during or after which the store was known to have it
	damaged bool
	place   place // besideBuffer if this leader had the copy made there
	// verifiedIn is the inventory during or after which the store wrote the copy, or checked all its bytes.
	verifiedIn uint64
	// checked is the inventory and the scrub after which the store last tried to read a copy of a segment that is gone.
	checked [2]uint64
}

// usable reports whether the copy can be read now.
func (c replica) usable() bool { return c.store.live && !c.damaged }

func (s *seg) replicaOn(st *store) *replica {
	for i := range s.copies {
		if s.copies[i].store == st {
			return &s.copies[i]
		}
	}
	return nil
}

// onTwoRacks reports whether the copies that count lie in different racks.
func (s *seg) onTwoRacks(counts func(replica) bool) bool {
	first := slices.IndexFunc(s.copies, counts)
	return first >= 0 && slices.ContainsFunc(s.copies, func(c replica) bool {
		return counts(c) && c.store.Node.Rack != s.copies[first].store.Node.Rack
	})
}

// bestFirst lists the stores with a copy, in the order in which readers should try them: usable copies, then the
// standby's, then those on drained stores, then damaged ones, then those on silent stores.
func (s *seg) bestFirst() []*store {
	rank := func(c replica) int {
		switch {
		case c.usable() && c.store.Drain.InForce(): // it may have been stopped a moment ago
			return 2
		case c.sound() && !s.id.Standby(c.store.Node.Index):
			return 0
		case c.usable():
			return 1
		case c.store.live:
			return 3
		}
		return 4
	}
	copies := slices.Clone(s.copies)
	slices.SortStableFunc(copies, func(a, b replica) int { return cmp.Compare(rank(a), rank(b)) })
	stores := make([]*store, len(copies))
	for i, c := range copies {
		stores[i] = c.store
	}
	return stores
}

// otherHolders lists the stores from which one store can read the segment, best first.
func (s *seg) otherHolders(reader *store) (nodes []site.Node) {
	for _, st := range s.bestFirst() {
		if st != reader {
			nodes = append(nodes, st.Node)
		}
	}
	return nodes
}

func (s *seg) source() model.Source {
	source := model.Source{Segment: s.id}
	for _, st := range s.bestFirst() {
		if st.live || !s.onTwoRacks(replica.usable) { // a third copy on a silent store is kept on record, but may be gone
			source.Stores = append(source.Stores, st.Node.Name())
		}
	}
	if len(s.Lost) > 0 {
		source.Lost = map[ids.Fill]ids.Set{}
		for fill, lost := range s.Lost {
			source.Lost[fill] = lost.Set
		}
	}
	for _, k := range s.Blocks {
		if spoiled := s.spoiledIn(k.fill()); len(spoiled) > 0 {
			if source.Lost == nil {
				source.Lost = map[ids.Fill]ids.Set{}
			}
			spoiled.AddSet(source.Lost[k.fill()])
			source.Lost[k.fill()] = spoiled
		}
	}
	return source
}

// awaitsJudging reports whether the segment holds undecided events that can be read.
func (s *seg) awaitsJudging() bool { return !s.Gone && (s.parked() || s.WonSum != 0) }

// parked reports whether it is a buffer segment that has won IDs.
func (s *seg) parked() bool { return s.id.Kind == segment.Buffer && !s.idle() }

func byOrder(a, b *seg) int { return cmp.Compare(a.Order, b.Order) }

// silent reports whether no store with a copy answers.
func (s *seg) silent() bool {
	return !slices.ContainsFunc(s.copies, func(c replica) bool { return c.store.live })
}
