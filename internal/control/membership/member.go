// Package membership decides who a node is: which number it runs under, which disk is which store, and which machine
// holds a readout's place. The ledger stores its records, and acts on what it decides.
//
// The site file says only at which addresses there are nodes. Its numbering follows the order of its entries, and so
// shifts whenever an entry is taken out. Each role therefore has something else by which it is known:
//
//   - A store is known by the random ID on its disk. The ledger's records name a store by its number, and a disk keeps
//     that number at any address. A disk that no store has gets the number of the address at which it runs.
//   - A farm node is known by its address.
//   - A readout's number says which boards it serves. Its Place says which machine does that.
//
// The package does no I/O and reads no clock.
package membership

import (
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Member is a node that is in the site file, or that has joined.
type Member struct {
	Node     site.Node      `json:"node"`
	Standing model.Standing `json:"standing"`
	// Listed means that control's site file has the member's address.
	Listed bool `json:"-"`

	// Place is for readouts.
	Place Place `json:"place,omitzero"`

	// Disk is the ID of a store's disk. It is empty until a disk with an ID has been accepted. No two members have the same.
	Disk string `json:"disk,omitempty"`
	// OnRoot means that this disk is only a folder on its machine's root file system, and so cannot be unmounted.
	OnRoot bool `json:"on_root,omitempty"`
	// StorePlace is where the store lay at its last call that was accepted.
	StorePlace model.StorePlace `json:"store_place,omitzero"`
	// RanAt is the address of the store's last call that was accepted.
	RanAt string `json:"ran_at,omitempty"`
	// MovedAt is the ledger's last commit before the store first called from RanAt. A clone of the disk that stayed at
	// the earlier address knows of no later commit.
	MovedAt mirrorwire.Position `json:"moved_at,omitzero"`
	// Departed means that the ledger has the store on record as forgotten. It keeps its number, and gives up its address.
	Departed bool `json:"-"`
}

func (m Member) isAt(node site.Node) bool { return !m.Departed && m.Node.SameAddress(node) }

// Table has the members by name.
type Table map[string]*Member

// ListedAt returns the member that the site file has at a node's address, or nil.
func (t Table) ListedAt(node site.Node) *Member {
	if m := t.at(node); m != nil && m.Listed {
		return m
	}
	return nil
}

// ExpectedAt returns the member that should be running at a node's address, or nil.
func (t Table) ExpectedAt(node site.Node) *Member {
	if m := t[node.Name()]; m != nil && m.isAt(node) {
		return m
	}
	return t.ListedAt(node)
}

// Occupied reports whether some member is at a node's address.
func (t Table) Occupied(node site.Node) bool { return t.at(node) != nil }

// at returns the member at a node's address, or nil. Several can have run there, and then the listed one counts, or
// else the one with the highest number.
func (t Table) at(node site.Node) (found *Member) {
	if m := t[node.Name()]; m != nil && m.Listed && m.Node.SameAddress(node) {
		return m
	}
	for _, m := range t {
		if node.Port == 0 || !m.isAt(node) {
			continue
		}
		if m.Listed {
			return m
		} else if found == nil || m.Node.Index > found.Node.Index {
			found = m
		}
	}
	return found
}

// NumberAt is the number for a node that brings none of its own: a farm node, or a disk that no store has. Site files
// of different ages number the machines differently, so the node takes the number of the member at its address, and
// never that of a member elsewhere.
func (t Table) NumberAt(node site.Node) int {
	if m := t.ExpectedAt(node); m != nil {
		return m.Node.Index
	}
	if t[node.Name()] == nil {
		return node.Index
	}
	if m := t.at(node); m != nil {
		return m.Node.Index
	}
	return t.unusedNumber(node.Role)
}

func (t Table) unusedNumber(role site.Role) (unused int) {
	for _, m := range t {
		if m.Node.Role == role {
			unused = max(unused, m.Node.Index+1)
		}
	}
	return unused
}
