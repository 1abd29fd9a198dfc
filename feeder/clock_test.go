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

func TestARestartedDriverTakesTheSitesBeamTimeAfterAStepOfItsClock(t *testing.T) {
	const beam = time.Minute
	for _, c := range []struct{ step, heldUp time.Duration }{{step: 10 * time.Minute}, {step: -10 * time.Minute}, {heldUp: 5 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			readout, taken := &boardtest.Readout{TB: t, Advice: board.Advice{BeamTime: beam}}, make(chan *Run, 1)
			began := time.Now().Add(-beam)
			ctx := untilEnd(t)
			go func() {
				_ = Serve(ctx, Config{Boards: 1, RingBytes: 1, Lanes: 1, Dial: readout.Dial}, func(_ context.Context, run *Run) error {
					taken <- run
					return nil
				})
			}()
			time.Sleep(c.heldUp)
			readout.Welcome(model.Fill{Number: 3, Period: model.Period{Start: began.Add(-c.step), Block: time.Hour}}, board.Status{})
			if got := time.Duration((<-taken).Now()); got != beam+c.heldUp {
				t.Errorf("with a step of %v, and a welcome that took %v, the run is taken at %v", c.step, c.heldUp, got)
			}
			if joins := readout.Got().Joins; len(joins) != 1 || joins[0].BeamNs != int64(beam+c.heldUp) {
				t.Errorf("it says that it has joined at %v", joins)
			}
		})
	}
}
