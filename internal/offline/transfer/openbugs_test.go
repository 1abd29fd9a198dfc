package transfer

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOpenBugATransferHoldsAnEntryForEveryBlockOfItsRun(t *testing.T) {
	const blocks = 10_000
	tr := newTransfer(Config{Progress: func(Progress) {}})
	tr.Tables = true
	for number := range uint64(blocks) {
		b := model.Block{BlockCut: model.BlockCut{Block: number}, State: model.Complete}
		if err := tr.note(outcome{Progress: Progress{Entry: manifest.EntryOf(b)}, block: b}); err != nil || tr.listed(number).Record != nil {
			t.Fatalf("%v; a table's entry is %+v", err, tr.listed(number))
		}
	}
	openbug.Expect(t, len(tr.manifest().Blocks) == blocks, "a mover's memory grows with each block of the run that it is copying")
}
