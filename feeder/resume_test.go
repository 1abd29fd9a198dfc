package feeder

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/harness/boardtest"
	"valmont.example/kestrel/internal/proto/model"
)

func TestANewDriverTakesARunThatHadEndedAtItsFirstWelcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readout, taken := &boardtest.Readout{TB: t}, make(chan bool, 3)
		ctx := untilEnd(t)
		go func() {
			_ = Serve(ctx, Config{Boards: 1, RingBytes: 1, Lanes: 1, Dial: readout.Dial}, func(context.Context, *Run) error {
				taken <- true
				return nil
			})
		}()
		fill := model.Fill{Number: 3, Period: model.Period{Start: time.Now(), Block: time.Hour}}
		for _, ended := range []uint64{board.Ended, 0, 0} {
			readout.Welcome(fill, board.Status{Ended: ended})
			readout.HangUp()
			time.Sleep(time.Second)
		}
		if len(taken) != 1 {
			t.Errorf("the run was taken %d times", len(taken))
		}
	})
}
