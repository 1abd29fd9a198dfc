package feed

import (
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
)

func TestMarksThatHavePiledUpAreTakenOnlyAsFarAsTheHold(t *testing.T) {
	f := startFed(t)
	var away atomic.Bool
	var stop atomic.Uint64
	away.Store(true)
	f.stopOf = func(_ ids.Fill, headNs int64) (uint64, bool) {
		stopBlock := stop.Load()
		return stopBlock, !away.Load() && (stopBlock != 0 || headNs < 1000)
	}
	f.restart()
	c := f.dial(hello, markAt(0, 0), whole(0), markAt(1000, 1), whole(1), markAt(2000, 2), whole(2), markAt(3000, 3), whole(3),
		board.Encode(board.KindFragment, uint64(3), make([]byte, event.MaxEventBytes+8)), markAt(3001, 4))
	for f.metrics.Counter("oversize_events").Value() == 0 { // the last event shows that the marks before it have piled up
		time.Sleep(time.Millisecond)
	}
	away.Store(false)
	f.server.feed.Tick(0)
	if status := f.server.feed.Fills()[0].Status(); status.TakenNs != 1000 {
		t.Fatalf("a readout that holds at 1000 ns says %+v", status)
	}
	stop.Store(2) // another readout's hold is later
	c.await(board.Status{NextBlock: 3, TakenNs: 2000, TakenID: 2, StopBlock: 2, Ended: 1})
	f.want(0, 3, "45,45,-", 0, 1, 2)
}
