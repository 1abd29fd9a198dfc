package transfer_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
)

func TestAnUnfinishedCopySaysThatPartOfABlockWasDestroyed(t *testing.T) {
	r := newRig(t)
	r.WriteOff(t, 1)
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Drained, blocks[2].State = false, model.Open
		return blocks
	})
	cfg := r.config(false)
	cfg.Follow = true
	var following sync.WaitGroup
	defer following.Wait()
	ctx, interrupt := context.WithTimeout(t.Context(), 2*time.Minute)
	defer interrupt()
	following.Go(func() { _, _ = transfer.Run(ctx, cfg) }) // it ends only by the interruption
	for pace.Sleep(ctx, 20*time.Millisecond) {
		if c, err := manifest.Open(ctx, "file://"+r.to, 1); err == nil && c.Lacking.Has(2) && !c.Lacking.Has(1) {
			page, err := c.Ledger.Blocks(ctx, userapi.BlockQuery{Run: 1, From: 1, Limit: 1})
			if r.must(err); page.Blocks[0].Gone.Len() != 150 {
				t.Errorf("the copy has %v as destroyed", page.Blocks[0].Gone)
			}
			return
		}
	}
	t.Error("the block was never listed")
}
