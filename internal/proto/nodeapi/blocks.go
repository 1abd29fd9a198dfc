package nodeapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// BlockReport gives consecutive blocks whose beam time is over. The ledger skips
// those that it has, and ignores any after a gap, so an empty report asks where
// to go on from.
type BlockReport struct {
	Fill   ids.Fill         `json:"run"`
	Blocks []model.BlockCut `json:"blocks"`
	Ended  bool             `json:"ended"` // the fill ends once the ledger has Total blocks
	Total  uint64           `json:"total"`
	Front  model.Front      `json:"front,omitzero"`
	// Late is repeated in every report until the orders show where the late changes really began.
	Late model.Late `json:"late,omitzero"`
	// Skipped is the readouts that events are being built without.
	Skipped []int `json:"skipped,omitempty"`
	// Outvoted comes with the end. It is the readouts whose own ends were outvoted.
	Outvoted []int `json:"outvoted,omitempty"`
	// Unfed comes with the end too. It is the IDs that any readout lacked, if all gave up on their feeders.
	Unfed ids.Set `json:"unfed,omitempty"`
	// Wait is set while a stopped fill waits for feeders.
	Wait FeederWait `json:"wait,omitzero"`
	// Spilled is set if the fill could be ended now, although it has events that are not built.
	Spilled *SpilledEnd `json:"spilled,omitempty"`
}

// SpilledEnd says that the readouts have a fill's end on their disks, and that every event without a result is in their
// spills. They would keep those events through another fill, and offer them as a model.LateFill.
type SpilledEnd struct {
	// Released is the first ID that may lack a result.
	Released uint64 `json:"released,omitempty"`
	// Last is the fill's last block if that is short, and so is not among the report's Blocks.
	Last []model.BlockCut `json:"last,omitempty"`
	// AwaitRoom means that the events wait for room in the disk buffer, which may take as long as stage two's backlog.
	AwaitRoom bool `json:"await_room,omitempty"`
}

// FeederWait says whose feeders have yet to reach a fill's stop.
type FeederWait struct {
	Readouts []int `json:"readouts,omitempty"`
	// StillFor is how long none of those readouts has had a new mark, counted from the stop at the earliest.
	StillFor time.Duration `json:"still_ns,omitempty"`
}

// MaxBlockCuts is how many new blocks the ledger takes from one report.
const MaxBlockCuts = 2048

// ReportBlocks returns the first block that the ledger lacks.
func (c *Client) ReportBlocks(ctx context.Context, report BlockReport) (next uint64, err error) {
	return rpc.Do(ctx, c.conn, CallReportBlocks, report, 0)
}
