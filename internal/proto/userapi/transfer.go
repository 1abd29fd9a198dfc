package userapi

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Limits of Free.
const (
	MaxFreeBlocks = 256
	MaxURLBytes   = 1024
)

// Free is an operator's statement that the archives of some closed blocks are synced outside the site, and have been
// read back from there. It seals those blocks: no later result changes them.
type Free struct {
	Run    ids.Run                `json:"run"`
	Blocks map[uint64]model.Freed `json:"blocks"`
	// Turn is set only by a mover. The request is then refused unless the site's transfer policy allows it.
	Turn uint64 `json:"turn,omitempty"`
}

// Free has the stores give up the blocks' events, and returns for how many blocks that is
// still to do. Repeat it until there are none. A block that was freed before is pointed to its new place.
func (c *Client) Free(ctx context.Context, request Free) (waiting int, _ error) {
	return rpc.Do(ctx, c.conn, CallFree, request, 0)
}

// Trust is an operator's word that the destinations are sound.
type Trust struct {
	// Replaced has the URLs at which the storage has been replaced or emptied on purpose.
	Replaced []string `json:"replaced,omitempty"`
}

// TrustDestinations lets the site free blocks by itself again, after a destination has lost files. It returns the URLs
// of the destinations that were not trusted.
func (c *Client) TrustDestinations(ctx context.Context, replaced ...string) ([]string, error) {
	return rpc.Command(ctx, c.conn, CallTrustDestinations, Trust{replaced}, 0)
}
