package archivetest

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// WriteOff closes a block without the later half of its results, as when their stores are written off.
// It returns the whole block, which Set brings back.
func (c *Cluster) WriteOff(t testing.TB, block int) (whole model.Block) {
	whole = c.Block(block)
	contents, lacking := c.run.Blocks[block], ids.Range{First: (whole.First + whole.End) / 2, End: whole.End}
	contents.Events = slices.Clone(contents.Events)
	contents.Replace(parcel.Verdict{Range: lacking, Outcome: parcel.Outcome{Reason: parcel.DeadTime}})
	damaged := whole
	damaged.State, damaged.Gone, damaged.Counts = model.Damaged, ids.Of(lacking), contents.Sheet.Counts()
	damaged.Archive = new(c.Put(t, segment.Archive, contents.Parcel))
	c.Set(damaged)
	return whole
}

// CloseWithDeadTime closes a block with the later half of its IDs as dead time. The function that it returns has a late
// result fill them, which raises the block's revision.
func (c *Cluster) CloseWithDeadTime(t testing.TB, block int) (revise func()) {
	whole := c.WriteOff(t, block)
	damaged := c.Block(block)
	damaged.Gone, damaged.Reopenable = nil, true
	c.Set(damaged)
	return func() {
		c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
			blocks[block] = whole
			blocks[block].Revision++
			run.Revisions++
			return blocks
		})
	}
}

// LoseInRecovery closes a block with the later half of its IDs as lost in a recovery, and returns those.
func (c *Cluster) LoseInRecovery(t testing.TB, block int, known string) ids.Set {
	c.WriteOff(t, block)
	lost := c.Block(block).Gone
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		blocks[block].Gone, blocks[block].LostInRecovery = nil, model.LostOutcomes{IDs: lost, Known: known}
		run.LostInRecovery = model.LostOutcomes{Blocks: ids.Of(ids.One(uint64(block))), Known: known}
		return blocks
	})
	return lost
}
