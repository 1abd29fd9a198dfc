package tracker

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// Segment is a sealed segment that the ledger has accepted, or that is on offer.
type Segment struct {
	ID segment.ID
	Record
	Copies []Copy
	Offer  *Offer // nil once accepted; nothing is stored before that

	Danger     danger
	QueuedAs   danger // its entry in the repair queue, if any
	CopyBeside bool   // the copy that is being made is to lie beside the buffer
	Hastened   bool   // repair has found no room for it, so stage two takes it first
	Copier     *Store // the store that is making a copy now
	Refuser    *Store // the store that last failed to make one
	// ResultsSought means that it is a destroyed archive whose results this leader has looked for (custody/rearchive.go).
	ResultsSought bool
}

// Record is the stored part of a segment. It is kept small, since millions of buffer segments can be waiting. So a
// buffer segment's IDs are not here, but only in its sheets.
type Record struct {
	Order  uint64 // serial of its arrival; older ones are served first
	Blocks []persist.BlockKey
	WonSum uint64    // fingerprint of the IDs to judge: those that a buffer segment won, or a result's suspects
	IDs    []ids.Set // result, or archive of a reopened block: its decided IDs in each of Blocks
	segRareFields
}

// segRareFields is the part of a record that is nearly always empty.
type segRareFields struct {
	Lost    map[ids.Fill]persist.PackedSet `json:"lost,omitempty"` // buffer: its IDs that others won
	Crashes []nodeapi.Crash                `json:"strikes,omitempty"`
	Avoid   string                         `json:"avoid,omitempty"`   // the node of the last crash
	Gone    bool                           `json:"gone,omitempty"`    // no copy can be read
	Salvage *nodeapi.Salvage               `json:"salvage,omitempty"` // set while it is being salvaged
	Freed   bool                           `json:"freed,omitempty"`   // it is gone, and was a freed block's archive
	// Deferred is the verdicts of a buffer segment that may still win once a doubt ends. Their IDs are in Lost.
	Deferred []model.Part `json:"deferred,omitempty"`
	// Contested means that some of its verdicts in Lost may beat their winners, so it is compared once it has been judged.
	Contested bool         `json:"contested,omitempty"`
	Kept      *keptResult  `json:"kept,omitempty"`
	Split     *SplitResult `json:"split,omitempty"`
}

// Copy is one store's copy of a segment.
type Copy struct {
	Store   *Store
	Seen    uint64 // the inventory during or after which the store was known to have it
	Damaged bool
	place   Place // BesideBuffer if this leader had the copy made there
	// verifiedIn is the inventory during or after which the store wrote the copy, or checked all its bytes.
	verifiedIn uint64
	// checked is the inventory and the scrub after which the store last tried to read a copy of a segment that is gone.
	checked [2]uint64
}

// Usable reports whether the copy can be read now.
func (c Copy) Usable() bool { return c.Store.Live && !c.Damaged }

func (s *Segment) CopyOn(st *Store) *Copy {
	for i := range s.Copies {
		if s.Copies[i].Store == st {
			return &s.Copies[i]
		}
	}
	return nil
}

// OnTwoRacks reports whether the copies that count lie in different racks.
func (s *Segment) OnTwoRacks(counts func(Copy) bool) bool {
	first := slices.IndexFunc(s.Copies, counts)
	return first >= 0 && slices.ContainsFunc(s.Copies, func(c Copy) bool {
		return counts(c) && c.Store.Node.Rack != s.Copies[first].Store.Node.Rack
	})
}

// bestFirst lists the stores with a copy, in the order in which readers should try them: usable copies, then the
// standby's, then those on drained stores, then damaged ones, then those on silent stores.
func (s *Segment) bestFirst() []*Store {
	rank := func(c Copy) int {
		switch {
		case c.Usable() && c.Store.Drain.InForce(): // it may have been stopped a moment ago
			return 2
		case c.Sound() && !s.ID.Standby(c.Store.Node.Index):
			return 0
		case c.Usable():
			return 1
		case c.Store.Live:
			return 3
		}
		return 4
	}
	copies := slices.Clone(s.Copies)
	slices.SortStableFunc(copies, func(a, b Copy) int { return cmp.Compare(rank(a), rank(b)) })
	stores := make([]*Store, len(copies))
	for i, c := range copies {
		stores[i] = c.Store
	}
	return stores
}

// OtherHolders lists the stores from which one store can read the segment, best first.
func (s *Segment) OtherHolders(reader *Store) (nodes []site.Node) {
	for _, st := range s.bestFirst() {
		if st != reader {
			nodes = append(nodes, st.Node)
		}
	}
	return nodes
}

func (s *Segment) Source() model.Source {
	source := model.Source{Segment: s.ID}
	for _, st := range s.bestFirst() {
		if st.Live || !s.OnTwoRacks(Copy.Usable) { // a third copy on a silent store is kept on record, but may be gone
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
		if spoiled := s.SpoiledIn(k.Fill()); len(spoiled) > 0 {
			if source.Lost == nil {
				source.Lost = map[ids.Fill]ids.Set{}
			}
			spoiled.AddSet(source.Lost[k.Fill()])
			source.Lost[k.Fill()] = spoiled
		}
	}
	return source
}

// AwaitsJudging reports whether the segment holds undecided events that can be read.
func (s *Segment) AwaitsJudging() bool { return !s.Gone && (s.Parked() || s.WonSum != 0) }

// Parked reports whether it is a buffer segment that has won IDs.
func (s *Segment) Parked() bool { return s.ID.Kind == segment.Buffer && !s.Idle() }

func ByOrder(a, b *Segment) int { return cmp.Compare(a.Order, b.Order) }

// Silent reports whether no store with a copy answers.
func (s *Segment) Silent() bool {
	return !slices.ContainsFunc(s.Copies, func(c Copy) bool { return c.Store.Live })
}
