// Package siteversion lets a site be upgraded one node at a time, and lets it go back.
//
// A site has one *site version*, which is a small number in its ledger. It says which formats and messages the nodes may
// write. A program *speaks* a range of site versions: its own, and the one before. While a site is at the earlier one, the
// program writes only what the earlier program understands, so the two can work together and replace each other. An operator
// raises the site version with `kestrel upgrade finish`, once every node speaks the next one. It never falls.
//
// A site at a still earlier version has no rolling upgrade to this program. But once all its nodes have stopped, the program
// opens it, and control raises it to the earlier of the two versions that the program speaks.
//
// The file versions.go lists every site version and what it changed. docs/changing-formats.md says how to add to it.
package siteversion

import "fmt"

// Version is a site version. Zero means that it is not known.
type Version int

// Range is the site versions that a program speaks, both ends included. Programs from before there were site versions
// have the zero Range, which has no version.
type Range struct {
	Oldest Version `json:"oldest"`
	Newest Version `json:"newest"`
}

// Spoken returns the site versions that this program speaks.
func Spoken() Range {
	newest := Steps[len(Steps)-1].Version
	return Range{Oldest: max(newest-1, First), Newest: newest}
}

// Has reports whether a program with this range can run on a site that is at version v.
func (r Range) Has(v Version) bool { return v != 0 && r.Oldest <= v && v <= r.Newest }

// HasOutgrown reports whether a site at version v is too old for a program with this range, until control raises it.
func (r Range) HasOutgrown(v Version) bool { return v != 0 && v < r.Oldest }

// Meets reports whether the two ranges have a version in common.
func (r Range) Meets(other Range) bool { return r.Has(other.Newest) || other.Has(r.Newest) }

// String is for messages, as in "it speaks site versions 1 to 2".
func (r Range) String() string {
	switch r.Newest {
	case 0:
		return "no site version"
	case r.Oldest:
		return fmt.Sprintf("only site version %d", r.Newest)
	}
	return fmt.Sprintf("site versions %d to %d", r.Oldest, r.Newest)
}

// Check returns a [MismatchError] if a program with this range cannot run on a site that is at version v. If v is not
// known, it refuses only a program that speaks no site version.
func (r Range) Check(v Version) error {
	if r.Has(v) || v == 0 && r.Newest != 0 {
		return nil
	}
	return MismatchError{Speaks: r, Site: v}
}

// MismatchError means that a program does not speak the site's version.
type MismatchError struct {
	Speaks Range
	Site   Version
}

func (e MismatchError) Error() string {
	switch {
	case e.Speaks.Newest == 0:
		return "the program is from before there were site versions; install the program that the other nodes run"
	case e.Site > e.Speaks.Newest:
		return fmt.Sprintf("the site is at version %d, and the program speaks %v; install the newer program, since a finished upgrade cannot be undone", e.Site, e.Speaks)
	}
	return fmt.Sprintf("the site is at version %d, and the program speaks %v; stop every node before you start any with this program, or first upgrade the site with a program that speaks version %[1]d, and give `kestrel upgrade finish`", e.Site, e.Speaks)
}

// Notice is control's word that a site has reached a version. Control gives it only once that is mirrored on the stores.
type Notice struct {
	Version Version `json:"version"`
	// Ledger is the ID of the site's ledger. It keeps a folder that came from another site from raising this site's version.
	Ledger string `json:"ledger"`
}
