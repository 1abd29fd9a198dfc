package feed

import (
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
)

func TestMarksThatHavePiledUpAreTakenOnlyAsFarAsTheHold(t *testing.T) {
	f := startFed(t)
	var away atomic.Bool
	var stop atomic.Uint64
	away.Store(true)
	fills, _ := f.server.current()
	r := fills[0]
	r.mu.Lock()
	r.stopOf = func(_ ids.Fill, headNs int64) (uint64, bool) {
		stopBlock := stop.Load()
		return stopBlock, !away.Load() && (stopBlock != 0 || headNs < 1000)
	}
	r.mu.Unlock()
	c := f.dial(hello, markAt(0, 0), whole(0), markAt(1000, 1), whole(1), markAt(2000, 2), whole(2), markAt(3000, 3))
	for piledUp := false; !piledUp; time.Sleep(time.Millisecond) {
		r.mu.Lock()
		piledUp = len(r.merger.lanes) == 1 && len(r.merger.lanes[0].marks) == 4
		r.mu.Unlock()
	}
	away.Store(false)
	if r.tick(0); r.status().TakenNs != 1000 {
		t.Fatalf("a readout that holds at 1000 ns says %+v", r.status())
	}
	stop.Store(2) // another readout's hold is later
	c.await(board.Status{NextBlock: 3, TakenNs: 2000, TakenID: 2, StopBlock: 2, Ended: 1})
	f.want(0, 3, "45,45,-", 0, 1, 2)
}
