package userapi

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/rpc"
)

// MaxWhyBytes bounds the reason for a flag.
const MaxWhyBytes = 500

// FlagBlocks says that some boards were bad in some of a run's blocks, or takes that back.
type FlagBlocks struct {
	Run ids.Run `json:"run"`
	// Blocks is absent for the whole run. In a run that has not ended, it may reach into blocks that are yet to come.
	Blocks *ids.Range `json:"blocks,omitempty"`
	Boards []int      `json:"boards"`
	// Bad is false to take back the flags that operators have set.
	Bad bool `json:"bad"`
	// Overrule also takes back the flags that control has set for stuck boards.
	Overrule bool `json:"overrule,omitempty"`
	// Why is one line for the history.
	Why string `json:"why"`
}

// BlocksFlagged is the outcome of FlagBlocks.
type BlocksFlagged struct {
	Run    ids.Run    `json:"run"`
	Blocks ids.Range  `json:"blocks"`
	Boards parcel.Set `json:"boards"`
	// BadBoards is those of the boards that are now flagged in any of the blocks, for any cause.
	BadBoards parcel.Set `json:"bad_boards"`
}

// FlagBlocks changes a run's flags, whatever the state of its blocks. It changes no decision.
func (c *Client) FlagBlocks(ctx context.Context, request FlagBlocks) (BlocksFlagged, error) {
	return rpc.Command(ctx, c.conn, CallFlagBlocks, request, 0)
}
