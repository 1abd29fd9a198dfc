package model

import (
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

// These are families of a farm node's gauges, labelled by the short hash of a release.
const (
	// ReleaseCopyDamaged is set for a while after the node has found that its copy differs from the release.
	ReleaseCopyDamaged = "release_copy_damaged"
	// ReleaseUnfetched is set while the node's last try at fetching the release has failed.
	ReleaseUnfetched = "release_unfetched"
)

// Release is the record of a release, which is a sealed folder of physics code, that an operator has stored under a
// name. Releases are kept forever. One release can have several names, and then has a record for each.
type Release struct {
	Name    string    `json:"name"`
	Hash    string    `json:"hash"`
	Files   int       `json:"files"`
	Bytes   int64     `json:"bytes"`
	Added   time.Time `json:"added"`
	AddedBy string    `json:"added_by"`
	// Manifest is the release's file that describes its algorithms. Control checks menus against it.
	Manifest []byte `json:"manifest,omitempty"`
	// Segments are the files in which the stores keep the release. Several releases can share a segment.
	Segments []segment.ID `json:"segments,omitempty"`
}

// ShortHash abbreviates the hash of a release or a payload for messages and tables. It keeps any prefix.
func ShortHash[Hash ~string](hash Hash) string {
	return string(hash[:min(len(hash), strings.Index(string(hash), "-")+1+12)])
}

// ReleaseInfo is a release's record, together with what uses the release now.
type ReleaseInfo struct {
	Release
	// Superseded means that the name has since been given to another release. Stored menus name releases by their
	// hashes, so they are not affected.
	Superseded bool `json:"superseded,omitempty"`
	// Menus lists the versions of the stored menus that use the release, oldest first.
	Menus []string `json:"menus"`
	// InForce means that the menu in force is one of them.
	InForce bool `json:"in_force"`
	// Lost means that every copy of some part of the release has been destroyed. Storing it again brings it back.
	Lost bool `json:"lost,omitempty"`
	// RivalsBuiltIn means that a new menu must name its code if it uses a built-in algorithm that has a namesake in this
	// release, even while no menu runs the release. That is so on a site with its own boards.
	RivalsBuiltIn bool `json:"rivals_built_in,omitempty"`
}
