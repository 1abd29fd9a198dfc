package tracker

import (
	"time"

	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Handover is how far a drained node has come with handing on its duties, as this leader has seen it.
type Handover struct {
	OrderedAt time.Time // when the orders with the drain could first be sent
	Obeyed    bool      // those orders have had time to reach every node
	// SealedAfter is the serial after which a store must finish a round, to have sealed the segments that were open.
	SealedAfter uint64
}

func (r *NodeRecord) SetForgotten(forgotten bool) { r.Forgotten, r.Departed = forgotten, forgotten }

// NodeEntry is a node that is in the site file, or has joined.
type NodeEntry struct {
	NodeRecord
	Store    *Store // nil for other roles
	Handover Handover
}

type NodeRecord struct {
	membership.Member
	Scrubbed uint64 `json:"scrubbed,omitempty"`
	// Boot identifies the store's process that last called. Unsettled is the newest fill of which the store may have
	// lost parcels: it is set when the store restarts, changes its standing, or reports damage to an unclaimed parcel.
	// A sweep of all stores clears it, or sets Settled for a retired store, which may still hold parcels up to that fill.
	Boot      uint64   `json:"boot,omitempty"`
	Unsettled ids.Fill `json:"unsettled,omitempty"`
	Settled   bool     `json:"settled,omitempty"`
	// Untied means that the store's last call lacked the ledger's ID, so another such call does not show that its disk was emptied.
	Untied bool `json:"untied,omitempty"`
	// Unmarked means that the store's last call had the ledger's ID, but neither a mirror nor the mark of a safe commit.
	Unmarked bool `json:"unmarked,omitempty"`
	// Changed is the fill that was newest when the store last started with an empty or old disk.
	Changed ids.Fill `json:"changed,omitempty"`
	// Returned is the fill that was newest when the store was taken back after a write-off. It is cleared once the
	// store has offered all that it holds.
	Returned ids.Fill `json:"returned,omitempty"`
	// LostFrom is the first run number that was free when a recovery went on without a word from the store. What it
	// returns with under such a number is of a lost run. It is cleared like Returned.
	LostFrom ids.Fill `json:"lost_from,omitempty"`
	Silent   bool     `json:"silent,omitempty"`  // the store does not answer, and so keeps no mirror
	Emptied  bool     `json:"emptied,omitempty"` // it is retired and can be switched off, or has not called since it was
	// LeftOutFrom is the first fill whose list lacks the store, or 0 while builders may write to it (roster/storelists.go).
	LeftOutFrom ids.Fill `json:"left_out_from,omitempty"`
	// Keeps means that it holds a kept segment, of which the ledger has no other record.
	Keeps bool        `json:"keeps,omitempty"`
	Drain model.Drain `json:"drain,omitzero"`
	// WrittenOffAsDead means that the ledger, and no operator, has recorded the store as absent (upkeep/deadstores.go).
	WrittenOffAsDead bool `json:"written_off_as_dead,omitempty"`
	// CameBackWith is the last of the lost commits that the store knew of when it returned after a recovery (ledger/foundruns.go).
	CameBackWith mirrorwire.Position `json:"came_back_with,omitzero"`
	// Forgotten hides a store that has left the site (upkeep/forget.go).
	Forgotten bool `json:"forgotten,omitempty"`
}

// HasNoMirror reports whether the store's disk knew of no commit when it last called.
func (r *NodeRecord) HasNoMirror() bool { return r.Untied || r.Unmarked }

func NewNodeRecord(node site.Node) NodeRecord {
	return NodeRecord{Member: membership.Member{Node: node, Standing: model.Present}}
}

// Refusal is why a store's last call was refused.
type Refusal struct {
	Name    string // that it gave
	Cause   error
	Foreign bool // it holds the data of another ledger
	Vacant  bool // its place has no disk
	At      time.Time
	Since   time.Time // when a call under this name was first refused at this address
}

// GoesOn reports whether a refusal, which may be nil, is a recent one of a disk with the node's name.
func (r *Refusal) GoesOn(node site.Node, now time.Time) bool {
	return r != nil && !r.Vacant && r.Name == node.Name() && now.Sub(r.At) <= SilentAfter
}
