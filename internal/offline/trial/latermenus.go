package trial

// A sample is a run's first events, so it may have none that were parked after a switch of menu. A move reaches those too.

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// tryLaterMenus gives each further menu of a run's open blocks a sample of its own. The shift keeps the worst that any shows.
func (m *move) tryLaterMenus(ctx context.Context, reader *archive.Reader, run ids.Run) error {
	var firsts []model.BlockCut // of each menu
	err := reader.EachBlock(ctx, archive.Query{Run: run, Blocks: archive.AllBlocks}, func(b model.Block) error {
		b.Menu = conditions.Base(b.Menu)
		if b.State == model.Open && b.Menu != "" && !slices.ContainsFunc(firsts, func(c model.BlockCut) bool { return c.Menu == b.Menu }) {
			firsts = append(firsts, b.BlockCut)
		}
		return nil
	})
	for i := 1; i < len(firsts) && err == nil && !m.shift.Discards; i++ {
		if was, unknown := reader.Menu(ctx, firsts[i].Menu); unknown == nil && !m.suits(was) {
			continue
		}
		whole := m.shift
		m.shift = emptyShift(m.to)
		m.deciding.Clear() // so that the lines at risk are noted again
		same := func(was *menu.Menu) bool { return was.BaseVersion() == firsts[i].Menu && m.suits(was) }
		err = m.try(ctx, reader, run, archive.ParkedSample, &sample{from: firsts[i].Block, left: uint64(max(moveEvents/(len(firsts)-1), fewEvents)), suits: same})
		if m.shift.Discards = m.shift.discards(); m.shift.Discards {
			break
		}
		for line := range m.shift.AtRisk.All() {
			if y := m.shift.Lines[line]; y.Lost > 0 && y.halves() || whole.Lines[line] == (Yield{Of: y.Of}) {
				whole.Lines[line] = y
			}
		}
		whole.AtRisk = whole.AtRisk.Union(m.shift.AtRisk)
		m.shift = whole
	}
	return err
}
