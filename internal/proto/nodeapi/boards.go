package nodeapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// BoardReport is the dispatcher's evidence for masking boards and for putting them back.
type BoardReport struct {
	Fill ids.Fill `json:"fill"`
	// MaskChanges is how many changes of mask the dispatcher knew of. Control ignores a report that a change has overtaken.
	MaskChanges int `json:"mask_changes"`
	// Sick says for how long each unmasked board has spoiled events.
	Sick map[int]time.Duration `json:"sick,omitempty"`
	// Sound says for how long each board that the policy has masked has passed its probes.
	Sound map[int]time.Duration `json:"sound,omitempty"`
	// Dead lists the readouts for which the site can wait no longer.
	Dead []DeadReadout `json:"dead,omitempty"`
}

// DeadReadout is a readout from which no fragments can be had.
type DeadReadout struct {
	Index int           `json:"index"`
	For   time.Duration `json:"for_ns"`
	// Unfed means that the readout answers, but its boards have stopped. Otherwise no builder reaches it.
	Unfed bool `json:"unfed,omitempty"`
}

// ReportBoards returns the new orders if the report has made control change the mask, and otherwise nil.
func (c *Client) ReportBoards(ctx context.Context, report BoardReport) (*model.Orders, error) {
	return rpc.Do(ctx, c.conn, CallReportBoards, report, 0)
}
