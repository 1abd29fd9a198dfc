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

func TestEventMarksOnlyAsOftenAsTheReadoutAsks(t *testing.T) {
	for _, c := range []struct {
		every, spacing time.Duration
		least, most    int
	}{
		{0, time.Millisecond, 200, 500},
		{100 * time.Millisecond, time.Millisecond, 10, 11},
		{100 * time.Millisecond, 5 * time.Microsecond, 21, 23}, // by the number of events too
	} {
		synctest.Test(t, func(t *testing.T) {
			readout := &boardtest.Readout{TB: t, Advice: board.Advice{MarkEvery: c.every}}
			ctx := untilEnd(t)
			go func() {
				_ = Serve(ctx, Config{Boards: 1, RingBytes: 8 << 20, Lanes: 1, Dial: readout.Dial}, func(_ context.Context, run *Run) (err error) {
					for id := uint64(0); run.Now() < int64(time.Second) && err == nil; id++ {
						err = run.Event(id, run.Now(), []byte{})
						time.Sleep(c.spacing)
					}
					return err
				})
			}()
			readout.Welcome(model.Fill{Number: 3, Period: model.Period{Start: time.Now(), Block: time.Second}}, board.Status{})
			time.Sleep(2 * time.Second)
			marks := readout.Got().Marks
			if len(marks) < c.least || len(marks) > c.most {
				t.Fatalf("%+v: there are %d marks", c, len(marks))
			}
			for i, m := range marks[1:] {
				if gap := time.Duration(m.BeamNs - marks[i].BeamNs); gap > c.every+leastMarkSpacing+2*c.spacing {
					t.Errorf("%+v: the mark %+v comes after %v", c, m, gap)
				}
			}
		})
	}
}
