package trial

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// part is a part of a run's backlog that one menu parks and one menu decides.
type part struct {
	// parked and deciding are versions. They differ after an earlier move.
	parked, deciding string
	// open has its open blocks, by the set of payloads that stage one has used in them.
	open map[string]ids.Set
	// coming, unless nil, means that it may have blocks that have yet to be taken.
	coming *comingBlocks
}

type comingBlocks struct {
	first    uint64
	stageOne string // the set of payloads in the block before
}

func stageOneSet(b model.Block) string { return conditions.ParseVersion(b.Menu).Sets[0] }

// reachOf divides a run's open and coming blocks by their menus. It also returns all of its open blocks.
func reachOf(ctx context.Context, reader *archive.Reader, run model.RunInfo) (reached []*part, open ids.Set, err error) {
	partOf := func(menu string, covers func(model.Move) bool) *part {
		r := &part{parked: conditions.Base(menu), deciding: conditions.Base(menu), open: map[string]ids.Set{}}
		for _, earlier := range run.Moves {
			if earlier.From == r.parked && covers(earlier) {
				r.deciding = earlier.To
			}
		}
		if at := slices.IndexFunc(reached, func(other *part) bool { return other.parked == r.parked && other.deciding == r.deciding }); at >= 0 {
			return reached[at]
		} else if menu != "" {
			reached = append(reached, r)
		}
		return r
	}
	before := func(block uint64) func(model.Move) bool {
		return func(m model.Move) bool { return m.Blocks.End == 0 || block < m.Blocks.End }
	}
	last := model.Block{BlockCut: model.BlockCut{Menu: run.Menu}}
	err = reader.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: archive.AllBlocks}, func(b model.Block) error {
		if last = b; b.State == model.Open {
			r := partOf(b.Menu, before(b.FillBlock))
			alike := r.open[stageOneSet(b)]
			alike.Add(ids.One(b.Block))
			r.open[stageOneSet(b)] = alike
			open.Add(ids.One(b.Block))
		}
		return nil
	})
	coming := run.ComingMenus
	if len(coming) == 0 && !run.Ended { // the control nodes of site version 2 do not list them
		coming = []string{last.Menu}
	}
	next := &comingBlocks{run.Blocks, stageOneSet(last)}
	for _, menu := range coming {
		partOf(menu, before(last.FillBlock+1)).coming = next
		if !run.Ended { // a switch may have ended an earlier move at a coming block
			partOf(menu, func(m model.Move) bool { return m.Blocks.End == 0 }).coming = next
		}
	}
	return reached, open, err
}
