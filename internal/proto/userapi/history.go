package userapi

import (
	"context"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// MaxHistoryPage is the most changes in one reply.
const MaxHistoryPage = 4096

// HistoryQuery asks for the changes whose Seq is above After.
type HistoryQuery struct {
	After uint64 `json:"after,omitempty"`
}

// History returns every change, oldest first.
func (c *Client) History(ctx context.Context) ([]model.Change, error) {
	var all []model.Change
	for {
		page, err := rpc.Do(ctx, c.conn, CallHistory, HistoryQuery{uint64(len(all))}, 0)
		all = append(all, page...)
		if err != nil || len(page) < MaxHistoryPage {
			return all, err
		}
	}
}
