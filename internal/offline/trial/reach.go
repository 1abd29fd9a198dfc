package trial

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// part is a part of a run's backlog that one menu parks and one menu decides.
type part struct {
	// parked and deciding are versions. They differ after an earlier move.
	parked, deciding string
	block            uint64 // the first of the run's blocks that is in it
}

// reachOf divides a run's open and coming blocks by their menus.
func reachOf(ctx context.Context, reader *archive.Reader, run model.RunInfo) (reached []part, err error) {
	add := func(menu string, block uint64, covers func(model.Move) bool) {
		r := part{conditions.Base(menu), conditions.Base(menu), block}
		for _, earlier := range run.Moves {
			if earlier.From == r.parked && covers(earlier) {
				r.deciding = earlier.To
			}
		}
		if menu != "" && !slices.ContainsFunc(reached, func(other part) bool { return other.parked == r.parked && other.deciding == r.deciding }) {
			reached = append(reached, r)
		}
	}
	before := func(block uint64) func(model.Move) bool {
		return func(m model.Move) bool { return m.Blocks.End == 0 || block < m.Blocks.End }
	}
	last := model.Block{BlockCut: model.BlockCut{Menu: run.Menu}}
	err = reader.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: archive.AllBlocks}, func(b model.Block) error {
		if last = b; b.State == model.Open {
			add(b.Menu, b.Block, before(b.FillBlock))
		}
		return nil
	})
	coming := run.ComingMenus
	if len(coming) == 0 && !run.Ended { // the control nodes of site version 2 do not list them
		coming = []string{last.Menu}
	}
	for _, menu := range coming {
		add(menu, last.Block, before(last.FillBlock+1))
		if !run.Ended { // a switch may have ended an earlier move at a coming block
			add(menu, last.Block, func(m model.Move) bool { return m.Blocks.End == 0 })
		}
	}
	return reached, err
}
