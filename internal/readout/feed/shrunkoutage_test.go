package feed

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
)

// Two drivers are back from an outage. One ring shrinks while its kept events wait for the other driver's mark.
func TestARingThatShrinksAfterAnOutageDoesNotKillItsReadout(t *testing.T) {
	const backNs = int64(time.Second)
	f := startFed(t)
	f.fill.Start, f.fill.Block = time.Now().Add(-2*time.Second), time.Hour
	f.restart()
	a, b := f.newDriver(4, 1), f.newDriver(5, 1)
	a.write(f.packet(0, 2, 4), f.packet(2, 4, 4))
	b.write(f.packet(0, 2, 5), f.packet(2, 4, 5))
	a.send(mark2(3, 0, 0), mark2(3, 200, 2))
	b.send(mark2(3, 0, 0), mark2(3, 200, 2))
	a.await(board.Status{NextBlock: 1, TakenNs: 200, TakenID: 2})
	joined := board.Encode(board.KindJoined, board.Mark{BeamNs: backNs, Fill: 3})
	a.send(joined, mark2(3, backNs, 4))
	time.Sleep(70 * time.Millisecond)
	must(t, a.file.Truncate(4096))
	b.send(joined, mark2(3, backNs, 4))
	time.Sleep(100 * time.Millisecond) // an unguarded read kills the test's process
}
