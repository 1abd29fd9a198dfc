package feed

import (
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
)

func TestAFeederIsToldOfARunThatWasFinishedWhileItWasAway(t *testing.T) {
	f := startFed(t)
	var finished atomic.Uint64
	f.finished = func(fill ids.Fill) (uint64, bool) { return 5, uint64(fill) <= finished.Load() }
	f.restart()
	joined := func(run uint64) []byte { return board.Encode(board.KindJoined, board.Mark{Fill: run}) }
	c := f.dial(hello2(0, 0, 0, 1), joined(2), joined(3), mark2(3, 0, 7))
	c.await(board.Status{NextBlock: 1, TakenID: 7, ReleasedBelow: 7})
	finished.Store(2)
	c.await(board.Status{TakenID: 5, ReleasedBelow: 5, Ended: board.Over})
	c.send(mark2(3, 1, 7))
	c.await(board.Status{NextBlock: 1, TakenNs: 1, TakenID: 7, ReleasedBelow: 7})
}
