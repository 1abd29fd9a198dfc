package validity

import (
	"math/rand/v2"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// The table must agree with a plain array of blocks, and so must a copy that is kept from the changes which Set reports.
func TestTheTableAgreesWithAnArrayOfBlocks(t *testing.T) {
	const runs, blocks = 3, 12
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		table, stored := Table{}, map[model.PayloadRange]bool{}
		var want [runs][blocks]string
		for range 12 {
			r := model.PayloadRange{Name: "x", Run: ids.Run(1 + random.IntN(runs)), State: model.Given, Hash: string(rune('a' + random.IntN(3)))}
			r.Blocks.First = random.Uint64N(blocks)
			if r.Blocks.End = r.Blocks.First + 1 + random.Uint64N(4); r.Blocks.End >= blocks {
				r.Blocks.End = model.ToRunsEnd
			}
			for block := r.Blocks.First; block < min(r.Blocks.End, blocks); block++ {
				want[r.Run-1][block] = r.Hash
			}
			removed, added := table.Set(r)
			for _, r := range removed {
				delete(stored, r)
			}
			for _, r := range added {
				stored[r] = true
			}
		}
		if err := table.Check(); err != nil {
			t.Fatal(err)
		}
		last, stretches := "", 0
		for run := range ids.Run(runs) {
			for block, hash := range want[run] {
				if hash != "" && (block == 0 || want[run][block-1] != hash) {
					last, stretches = hash, stretches+1
				}
				r, found := table.At("x", run+1, uint64(block))
				given := append(slices.Collect(table.GivenBy("x", run+1, uint64(block))), model.PayloadRange{})
				if r.Hash != hash || found != stored[r] || given[0].Hash != last {
					t.Fatalf("run %d, block %d should have %q, in %+v", run+1, block, hash, table)
				}
			}
		}
		if len(stored) != stretches {
			t.Fatalf("%d ranges are stored for %d stretches: %+v", len(stored), stretches, table)
		}
	}
}
