package feeder

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
)

func TestAFullRingHasRoomUntilARestartedReadoutsFirstStatus(t *testing.T) {
	withRingOf(t, 4<<20, func(r *rig) {
		var next uint64
		write := func(events int) { // one a millisecond, of which the ring holds about 1,000
			for range events {
				r.must(r.Event(next, int64(next)*ms, make([]byte, 4000), nil))
				next++
				r.must(r.Mark(int64(next)*ms, next))
			}
		}
		time.Sleep(3 * time.Second) // so that no mark is ahead of the clock
		for range 20 {              // the readout takes all and releases nothing, as when it spills
			write(100)
			r.Got()
			r.feeder.update(func() { r.feeder.hear(r.Run, board.Status{TakenID: next}) })
		}
		r.HangUp()
		time.Sleep(time.Second)
		r.Welcome(r.settings, board.Status{NextBlock: 1})
		r.Got()
		if write(100); r.Dropped() > 0 {
			t.Errorf("%d events were dropped", r.Dropped())
		}
	})
}
