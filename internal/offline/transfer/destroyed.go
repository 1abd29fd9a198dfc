package transfer

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
)

// noteDestruction records whether a block has lost results on the stores. It goes by the ledger's record, as an export
// does, and not by whether a file was copied: a block whose results were destroyed before it closed still gets an
// archive, which only lists its IDs as dead time.
func (r *Result) noteDestruction(o outcome) {
	block := ids.One(o.Block)
	r.Destroyed.Remove(block)
	r.Survived.Remove(block)
	r.PartlyDestroyed.Remove(block)
	onlyDeadTime := o.File == manifest.SiteFile(o.block) && o.block.Counts.DeadTime == o.block.Range().Len()
	switch {
	case o.Destroyed || o.block.Lacks() == model.LacksAll && onlyDeadTime:
		r.Destroyed.Add(block)
	case o.block.Lacks() == model.LacksAll:
		r.Survived.Add(block)
	case o.block.Lacks() != model.LacksNothing:
		r.PartlyDestroyed.Add(block)
	}
}

// Lacking returns the blocks that have lost results of which the destination is not known to have a copy.
func (r *Result) Lacking() (blocks ids.Set) {
	blocks.AddSet(r.Destroyed)
	blocks.AddSet(r.PartlyDestroyed)
	return blocks
}
