package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/proto/wire"
)

// For 5 s, the only readout answers as a spare does whose driver marks by the clock, and has no cables.
func TestOpenBugASparesEmptyMarksCrowdTheNextBlock(t *testing.T) {
	r := newRig(t, 1)
	r.machines[0].amend = func(s *wire.FillStatus) {
		s.NextID, s.Filled, s.Boundaries = min(s.NextID, firstID), min(s.Filled, firstID), slices.Repeat([]uint64{firstID}, len(s.Boundaries))
		s.Load = wire.Load{Oldest: s.NextID}
	}
	r.startRun()
	r.run(5500 * ms)
	r.machines[0].amend = nil
	r.run(3 * time.Second)
	page, err := r.ledger.Blocks(userapi.BlockQuery{Run: 1})
	r.must(err)
	crowded := slices.ContainsFunc(page.Blocks, func(b model.Block) bool { return b.End-b.First > 2000 && !b.Outage })
	openbug.Expect(t, crowded, "events that a holder has kept through a spare's turn all fall in one block, which has no flaw")
}
