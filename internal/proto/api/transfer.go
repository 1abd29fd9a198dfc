package api

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

// Freed says where a block's events are, now that the stores keep only its decisions.
type Freed struct {
	URL     string     `json:"url"`     // of the run's folder; it holds no secret
	Segment segment.ID `json:"segment"` // the archive as it was, which is a file there
	SHA256  string     `json:"sha256"`
}

// Final reports whether a block has an archive that no later result can change.
func (b Block) Final() bool { return b.Archive != nil && len(b.Gone) == 0 && !b.Reopenable }

// Limits of Free.
const (
	MaxFreeBlocks = 256
	MaxURLBytes   = 1024
)

// Free is an operator's statement that the archives of some final blocks are synced outside the site, and have been
// read back from there.
type Free struct {
	Run    ids.Run          `json:"run"`
	Blocks map[uint64]Freed `json:"blocks"`
}

// CallFree is described at Client.Free.
var CallFree = Call[Free, int]{"/v1/blocks/free", ForOperators}

// Free has the stores give up the blocks' events, and returns for how many blocks that is
// still to do. Repeat it until there are none. A block that was freed before is pointed to its new place.
func (c *Client) Free(ctx context.Context, request Free) (waiting int, _ error) {
	return call(ctx, c, CallFree, request, 0)
}
