package eventindex

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
)

// Events 10 to 19 were marked, and died with the readout's memory. Their feeder still has them.
func TestOpenBugAnUnfedEndSkipsTheEventsThatWereMarkedAndNotBuilt(t *testing.T) {
	var ix Index
	ix.Block = time.Second
	for block := range int64(3) {
		ix.Mark(block*int64(time.Second), uint64(10*block))
	}
	ix.Released = ids.Of(ids.Range{End: 10})
	if ix.Rewind(); ix.Head.NextID != 10 {
		t.Fatalf("a restart leaves the head at %+v", ix.Head)
	}
	ix.End()
	ix.Reopen()
	openbug.Expect(t, ix.Head.NextID > 10, "T7: a feeder that returns after an unfed end is not asked for all the events that it holds")
}
