package feeder

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAFeederThatMissedAFillsEndJoinsTheNextAfterTheClocksWereSetBack(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 104)
		r.HangUp()
		time.Sleep(time.Second)
		r.Welcome(model.Fill{Number: 4, Period: model.Period{Start: r.settings.Start.Add(-10 * time.Minute), Block: r.Block}}, board.Status{})
		synctest.Wait()
		if r.live.Err() == nil {
			t.Error("the feeder takes the new fill for an old one, and stays in the last")
		}
	})
}
