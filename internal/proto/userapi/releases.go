package userapi

import (
	"context"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// NewRelease asks control to record a release whose segments the caller writes to the stores.
type NewRelease struct {
	Name string `json:"name"`
	Hash string `json:"hash"`
	// Contents is the list of the release's files, which Hash is the hash of.
	Contents []byte `json:"contents"`
	// Manifest is the one of those files that describes the algorithms.
	Manifest []byte       `json:"manifest"`
	Segments []segment.ID `json:"segments"`
}

// ReleaseReceipt answers a NewRelease.
type ReleaseReceipt struct {
	// Stored is the release's record. It is nil, and nothing has been recorded, while any segment is missing.
	Stored *model.Release `json:"stored,omitempty"`
	// Replaces is the hash of the release that had the name until now, if there was another.
	Replaces string `json:"replaces,omitempty"`
	// Missing lists the segments that are not yet on two racks.
	Missing []segment.ID `json:"missing,omitempty"`
	// Stores lists the stores that would take them, and Ledger is the ID of the ledger to which those stores belong.
	Stores []site.Node `json:"stores,omitempty"`
	Ledger string      `json:"ledger,omitempty"`
}

// PutRelease records a release if all its segments are on two racks, and otherwise lists those that are not.
func (c *Client) PutRelease(ctx context.Context, release NewRelease) (ReleaseReceipt, error) {
	return rpc.Command(ctx, c.conn, CallPutRelease, release, 0)
}

// ReleaseRef names a stored release by its name, by its hash, or by the first 8 or more digits of its hash.
type ReleaseRef struct {
	Release string `json:"release"`
}

// LocatedRelease is a release's record with its manifest, and the stores from which each segment can be read.
type LocatedRelease struct {
	model.Release
	Sources []model.Source `json:"sources"`
}

// Release finds a stored release.
func (c *Client) Release(ctx context.Context, nameOrHash string) (LocatedRelease, error) {
	return rpc.Do(ctx, c.conn, CallRelease, ReleaseRef{nameOrHash}, 0)
}

// Releases lists the stored releases, oldest first, without their manifests and segments.
func (c *Client) Releases(ctx context.Context) ([]model.ReleaseInfo, error) {
	return rpc.Do(ctx, c.conn, CallReleases, rpc.None{}, 0)
}
