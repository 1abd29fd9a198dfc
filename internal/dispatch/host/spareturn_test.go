package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/proto/wire"
)

// For 5.5 s, the only readout answers as a spare does whose driver marks by the clock, and has no cables.
func TestABlockThatASparesEmptyMarksHaveCrowdedIsNotGood(t *testing.T) {
	for name, then := range map[string]func(r *rig){
		"the fill goes on":       func(*rig) {},
		"the dispatcher changes": func(r *rig) { r.kill(0); r.start(0) },
		"the feeder ends the fill": func(r *rig) {
			r.machines[0].fills[1].Boundaries = append(r.machines[0].fills[1].Boundaries, r.machines[0].fills[1].NextID)
			r.machines[0].fills[1].Ended = true
		},
	} {
		r := newRig(t, 1)
		r.machines[0].amend = func(s *wire.FillStatus) {
			s.NextID, s.Filled, s.Boundaries = min(s.NextID, firstID), min(s.Filled, firstID), slices.Repeat([]uint64{firstID}, len(s.Boundaries))
			s.Load = wire.Load{Oldest: s.NextID}
		}
		r.startRun()
		r.run(5500 * ms)
		r.machines[0].amend = nil
		then(r)
		r.run(5 * time.Second)
		page, err := r.ledger.Blocks(userapi.BlockQuery{Run: 1})
		r.must(err)
		if len(page.Blocks) < 6 || page.Blocks[5].First != firstID || page.Blocks[5].End < firstID+5500 {
			t.Fatalf("if %s, the blocks are %+v", name, page.Blocks)
		}
		for _, b := range page.Blocks {
			if b.Outage != (b.Block == 5) {
				t.Errorf("if %s, the blocks include %+v", name, b.BlockCut)
			}
		}
	}
}
