package api

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// Change is one entry of the history: an operator's command, an act of control, or a loss of data.
type Change struct {
	Seq    uint64    `json:"seq"` // from 1
	Time   time.Time `json:"time"`
	Who    string    `json:"who"`
	Action string    `json:"action"`
	Detail string    `json:"detail"`
	Run    ids.Run   `json:"run,omitempty"` // the newest at the time
}

// MaxHistoryPage is the most changes in one reply.
const MaxHistoryPage = 4096

// HistoryQuery asks for the changes whose Seq is above After.
type HistoryQuery struct {
	After uint64 `json:"after,omitempty"`
}

// History returns every change, oldest first.
func (c *Client) History(ctx context.Context) ([]Change, error) {
	var all []Change
	for {
		page, err := call(ctx, c, CallHistory, HistoryQuery{uint64(len(all))}, 0)
		all = append(all, page...)
		if err != nil || len(page) < MaxHistoryPage {
			return all, err
		}
	}
}
