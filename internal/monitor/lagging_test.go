package monitor

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAChangeIsDatedByItsOwnBlocksWhileStageTwoLags(t *testing.T) {
	r := newJudgingRig(t)
	r.judge(30, "v", 0)
	r.judge(40, "v", 1)
	r.judge(20, "v", 2)
	if found := r.changes.Findings(); len(found) != 1 || found[0].Since.Block > 40 || found[0].Since.Block < 30 {
		t.Errorf("a change from block 40 on gives %+v", found)
	}
}

func TestABoardIsLeftOutOfTheBlocksInWhichItWasMaskedWhileStageTwoLags(t *testing.T) {
	const boards, lag, maskedFrom, maskedUntil = 8, 30, 40, 60
	for name, c := range map[string]struct {
		silentUntil uint64
		want        bool
	}{"a sound board": {maskedUntil, false}, "one that stays silent": {200, true}} {
		r := newRig(t)
		r.run().Masks = []model.MaskChange{{GivenNs: maskedFrom * 1e9, Boards: parcel.SetOf(3)}, {GivenNs: maskedUntil * 1e9}}
		spec := histogram.Spec{Name: "hits", Stage: 2, Alarm: 5, Axes: []histogram.Axis{{Column: "board", Bins: boards, High: boards}}}
		sum := model.Histogram{Spec: spec, Cells: make([]uint64, spec.Cells())}
		r.pass(lag-int(r.block()), nil)
		r.pass(100, func() {
			if r.ledger.Status.Masked = ""; r.block() >= maskedFrom && r.block() < maskedUntil {
				r.ledger.Status.Masked = parcel.SetOf(3)
			}
			block := r.block() - lag
			g := changes.Growth{Run: 1, Menu: "v", Blocks: ids.Of(ids.One(block))}
			g.Spec, g.Events, g.Cells = spec, 100, make([]uint64, spec.Cells())
			sum.Events, sum.Cells = sum.Events+100, slices.Clone(sum.Cells)
			for board := range boards {
				if board != 3 || block < maskedFrom || block >= c.silentUntil {
					g.Cells[board+1], sum.Cells[board+1] = 100, sum.Cells[board+1]+100
				}
			}
			if g.Describe(*r.run()); g.BlockLength != time.Second {
				t.Fatalf("a block lasts %v", g.BlockLength)
			}
			r.CheckBacklog([]changes.Growth{g}, r.now)
			r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{sum}, nil }, r.now)
		})
		if records := r.records(boardChanged); len(records) > 0 != c.want {
			t.Errorf("%s gives %+v", name, records)
		}
	}
}
