package eventindex

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// Events 10 to 19 were marked, and died with the readout's memory. Their feeder still has them.
func TestAfterAnUnfedEndFeedersAreAskedForTheEventsThatWereMarkedAndNotBuilt(t *testing.T) {
	var ix Index
	ix.Block = time.Second
	for block := range int64(3) {
		ix.Mark(block*int64(time.Second), uint64(10*block))
	}
	ix.Released = ids.Of(ids.Range{End: 10})
	if ix.Rewind(); ix.Head.NextID != 10 {
		t.Fatalf("a restart leaves the head at %+v", ix.Head)
	}
	for _, again := range []ids.Set{nil, {{First: 10, End: 20}}} { // the second time, they have been built as dead time
		ix.End()
		ix.Release(again, 0)
		if ix.AskAgain(again); ix.Head.NextID != 10 || ix.Head.Ended || ix.Refusal(ids.Range{First: 10, End: 20}).Answer != wire.Sent {
			t.Errorf("the head is %+v, and %v are released", ix.Head, ix.Released)
		}
	}
	if ix.End(); ix.Head.NextID != 20 {
		t.Errorf("with no feeder, the run ends at %+v", ix.Head)
	}
}

// A builder that has been paused still sends the release that came with its slice.
func TestEventsThatAreAskedForAgainAreReleasedOnlyOnceTheyAreMarkedAgain(t *testing.T) {
	var ix Index
	ix.Block = time.Second
	for block := range int64(3) {
		ix.Mark(block*int64(time.Second), uint64(10*block))
	}
	all, again := ids.Of(ids.Range{End: 20}), ids.Range{First: 10, End: 20}
	ix.End()
	ix.Release(all, 0)
	ix.AskAgain(ids.Of(again))
	if ix.Release(all, 0); ix.Released.Overlaps(again) {
		t.Errorf("before the feeders have returned, %v are released", ix.Released)
	}
	ix.Mark(2*int64(time.Second), 20)
	if ix.Release(all, 0); !ix.Released.Covers(again) {
		t.Errorf("afterwards only %v are", ix.Released)
	}
}

func TestAskingAgainNeverMovesTheHeadOfARestartedReadoutAhead(t *testing.T) {
	var ix Index
	ix.Block = time.Second
	for block := range int64(3) {
		ix.Mark(block*int64(time.Second), uint64(10*block))
	}
	ix.End()
	ix.Released = ids.Of(ids.Range{End: 10})
	ix.Rewind()
	ix.Release(ids.Of(ids.Range{End: 20}), 0)
	if ix.AskAgain(nil); ix.Head.NextID != 10 || ix.Check(2*int64(time.Second), 20) != nil || ix.Furthest().Head.Ended {
		t.Errorf("the head is %+v, and the furthest mark %+v", ix.Head, ix.Furthest().Head)
	}
}
