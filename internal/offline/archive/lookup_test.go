package archive_test

import (
	"math/rand/v2"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

// BenchmarkLookupInProductionFill asks for the last ID of 43,200 blocks of 30
// million events. That block is real, with 1 event in 30 parked.
func BenchmarkLookupInProductionFill(b *testing.B) {
	const blocks, events = 43_200, 30_000_000
	c := archivetest.Example(b).Serve(b)
	ledger := make([]model.Block, blocks)
	for i := range ledger {
		n := uint64(i)
		ledger[i] = model.Block{Run: archivetest.Number, Fill: archivetest.Number, FillBlock: n, State: model.Complete, BlockCut: model.BlockCut{Block: n, First: n * events, End: (n + 1) * events, Menu: c.Block(0).Menu}}
	}
	last := &ledger[blocks-1]
	sheet := parcel.Sheet{Fill: last.Fill, Block: last.Block, Setting: parcel.Setting{Menu: last.Menu}}
	rng := rand.New(rand.NewPCG(1, 2))
	for at := last.First; at < last.End; {
		parked := min(at+uint64(rng.ExpFloat64()*29.5), last.End-1)
		sheet.Add(parcel.Verdict{Range: ids.Range{First: at, End: parked}, Outcome: parcel.Outcome{Reason: parcel.Stage1}})
		sheet.Add(parcel.Verdict{Range: ids.One(parked), Outcome: parcel.Outcome{Reason: parcel.Stage2, Passed: parcel.SetOfWord(1 << rng.IntN(6))}})
		at = parked + 1
	}
	last.Archive = new(c.Put(b, segment.Archive, parcel.Parcel{Sheet: sheet}))
	c.Edit(func(*model.RunInfo, []model.Block) []model.Block { return ledger })
	for b.Loop() {
		if d, err := c.Reader.Lookup(b.Context(), archivetest.Number, last.End-1); err != nil || d.Stage != 2 {
			b.Fatal(d, err)
		}
	}
}
