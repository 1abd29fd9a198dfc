package monitor

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/proto/model"
)

// boardRig has stage two count the hits of eight boards under one menu, some blocks behind the beam.
type boardRig struct {
	*rig
	menu string
	lag  uint64
	sum  model.Histogram
	// silent has the blocks in which board 3 had no hits.
	silent map[uint64]bool
}

func newBoardRig(t *testing.T, menu string, lag uint64) *boardRig {
	spec := histogram.Spec{Name: "hits", Stage: 2, Alarm: 5, Axes: []histogram.Axis{{Column: "board", Bins: 8, High: 8}}}
	return &boardRig{newRig(t), menu, lag, model.Histogram{Spec: spec, Cells: make([]uint64, spec.Cells())}, map[uint64]bool{}}
}

// take takes some seconds of beam, in which board 3 may be silent, and may be known to be stuck.
func (r *boardRig) take(seconds int, silent, isStuck bool) (raised bool) {
	r.pass(seconds, func() {
		r.silent[r.block()], r.contents = silent, make(contents, 8)
		for board := range r.contents {
			r.contents[board].Add(1000, 1000)
		}
		if isStuck {
			r.contents[3].Add(1000, 0)
		}
		var growth []changes.Growth
		if r.block() >= r.lag {
			block := r.block() - r.lag
			g := changes.Growth{Run: 1, Menu: r.menu, Blocks: ids.Of(ids.One(block))}
			g.Spec, g.Events, g.Cells = r.sum.Spec, 100, make([]uint64, len(r.sum.Cells))
			r.sum.Events, r.sum.Cells = r.sum.Events+100, slices.Clone(r.sum.Cells)
			for board := range 8 {
				if board != 3 || !r.silent[block] {
					g.Cells[board+1], r.sum.Cells[board+1] = 100, r.sum.Cells[board+1]+100
				}
			}
			g.Describe(*r.run())
			growth = append(growth, g)
		}
		r.CheckBacklog(growth, r.now)
		r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{r.sum}, nil }, r.now)
	})
	raised, _ = r.logbook.Raised(boardChanged)
	return raised
}

func (r *boardRig) mask(boards parcel.Set) {
	r.ledger.Status.Masked = boards
	r.run().Masks = append(r.run().Masks, model.MaskChange{GivenNs: int64(r.block()) * 1e9, Boards: boards})
}

func TestABoardIsWatchedAgainAfterItsMaskUnderAMovedMenu(t *testing.T) {
	for _, lag := range []uint64{0, 30} {
		r := newBoardRig(t, "moved", lag)
		r.take(60, false, false)
		r.mask(parcel.SetOf(3))
		r.take(20, true, false)
		r.mask("")
		if r.take(60, false, false); len(r.records(boardChanged)) > 0 {
			t.Errorf("with a lag of %d s, a mask gives %+v", lag, r.records(boardChanged))
		}
		if !r.take(20+int(lag), true, false) {
			t.Errorf("with a lag of %d s, a later fault raises nothing", lag)
		}
	}
}

func TestABoardThatWasStuckIsLeftOutOfThoseBlocks(t *testing.T) {
	for _, menu := range []string{"v", "moved"} {
		for _, lag := range []uint64{0, 30} {
			r := newBoardRig(t, menu, lag)
			r.take(60, false, false)
			r.take(3, true, false)
			r.take(20, true, true)
			if r.take(60, false, false); len(r.records(boardChanged)) > 0 {
				t.Errorf("under menu %q with a lag of %d s, a stuck board gives %+v", menu, lag, r.records(boardChanged))
			}
			if !r.take(20+int(lag), true, false) {
				t.Errorf("under menu %q with a lag of %d s, a later fault raises nothing", menu, lag)
			}
		}
	}
}

func TestAChangeUnderAMovedMenuEndsOnceItsBoardIsKnownToBeStuck(t *testing.T) {
	r := newBoardRig(t, "moved", 0)
	if r.take(60, false, false) || !r.take(20, true, false) || r.take(5, true, true) || r.take(20, false, false) {
		t.Errorf("the history has %+v", r.records(boardChanged))
	}
}
