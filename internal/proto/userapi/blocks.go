package userapi

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// MaxBlockPage is the most blocks in one reply.
const MaxBlockPage = 2048

// BlockQuery selects blocks of a run.
type BlockQuery struct {
	Run     ids.Run `json:"run"`
	From    uint64  `json:"from,omitempty"`
	Limit   int     `json:"limit,omitempty"`   // 0: MaxBlockPage
	ID      *uint64 `json:"id,omitempty"`      // instead of From and Limit: the block with this event
	Sources bool    `json:"sources,omitempty"` // fill in Block.Sources and Block.Kept
}

// BlockPage is consecutive blocks. It may be shorter than was asked for.
type BlockPage struct {
	Blocks []model.Block `json:"blocks"`
	Total  uint64        `json:"total"` // blocks that the ledger has so far
}

// Blocks returns one page of blocks, or ErrNotFound if the run is unknown. The
// page is empty if no block has the ID asked for.
func (c *Client) Blocks(ctx context.Context, query BlockQuery) (BlockPage, error) {
	return rpc.Do(ctx, c.conn, CallBlocks, query, 0)
}

// EachBlock calls fn for every block from query.From on, page by page.
func (c *Client) EachBlock(ctx context.Context, query BlockQuery, fn func(model.Block) error) error {
	for {
		page, err := c.Blocks(ctx, query)
		if err != nil {
			return err
		}
		for _, block := range page.Blocks {
			if err := fn(block); err != nil {
				return err
			}
		}
		query.From += uint64(len(page.Blocks))
		if query.ID != nil || query.From >= page.Total {
			return nil
		}
	}
}

// Runs lists every run, oldest first.
func (c *Client) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := rpc.Do(ctx, c.conn, CallRuns, rpc.None{}, 0)
	model.CompleteRuns(runs)
	for i := range runs {
		runs[i] = runs[i].Exact()
	}
	return runs, err
}

// StoreList is every store that may hold data.
type StoreList []site.Node

// Stores gives the addresses behind the store names in a Source.
func (c *Client) Stores(ctx context.Context) ([]site.Node, error) {
	return rpc.Do(ctx, c.conn, CallStores, rpc.None{}, 0)
}
