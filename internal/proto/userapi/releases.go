package userapi

import (
	"context"
	"time"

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

// PutPatience is how long control waits for the stores to read the segments that they have of a new release or payload.
// It then lists the rest as missing.
const PutPatience = 8 * time.Second

// PutRelease records a release if all its segments are on two racks, and otherwise lists those that are not.
func (c *Client) PutRelease(ctx context.Context, release NewRelease) (ReleaseReceipt, error) {
	return rpc.Command(ctx, c.conn, CallPutRelease, release, PutPatience)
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

// FarmProgress says how far the farm has got with fetching a menu's releases and setting up its algorithms.
type FarmProgress struct {
	Version string `json:"version"`
	// Nodes counts the farm nodes that are at work, and Ready those of them that can judge events under the menu.
	Nodes int `json:"nodes"`
	Ready int `json:"ready"`
	// Waiting names the nodes that are still preparing.
	Waiting []string `json:"waiting,omitempty"`
	// Refusals names the nodes that cannot run the menu, by their reason.
	Refusals map[string][]string `json:"refusals,omitempty"`
	// Enough means that the menu may take effect now.
	Enough bool `json:"enough"`
	// Summary says all this in a sentence.
	Summary string `json:"summary"`
}

// PrepareMenu has the farm prepare a stored menu, without putting it in force. Repeat the call until the reply says
// Enough. It fails with rpc.ErrConflict if too many nodes cannot run the menu.
func (c *Client) PrepareMenu(ctx context.Context, version string) (FarmProgress, error) {
	return rpc.Do(ctx, c.conn, CallPrepareMenu, MenuRef{Version: version}, MenuWait)
}

// AwaitFarm returns once enough of the farm has set up a menu's releases, however long that takes. It calls show
// with each reply, which is about once a second. It fails with rpc.ErrNotReady if no farm node is at work.
func (c *Client) AwaitFarm(ctx context.Context, menu model.Menu, show func(FarmProgress)) error {
	for len(menu.Releases) > 0 {
		progress, err := c.PrepareMenu(ctx, menu.Version)
		if err != nil {
			return err
		}
		if show(progress); progress.Enough {
			break
		}
	}
	return nil
}
