package feeder

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/harness/boardtest"
	"valmont.example/kestrel/internal/proto/model"
)

// An earlier process had reached ID 104 at 12 ms, and this one joins at 45 ms.
func TestEveryBlockOfADriversOutageGetsALostID(t *testing.T) {
	for _, c := range []struct {
		siteBoards int
		first      uint64
		want       []uint64
	}{{1, 115, []uint64{112, 113, 114}}, {1, 106, []uint64{104, 104, 105}}, {1, 104, []uint64{104, 104, 104}}, {2, 115, []uint64{112, 113, 114}}, {2, 104, []uint64{104, 104, 104}}} {
		first, want := c.first, c.want
		synctest.Test(t, func(t *testing.T) {
			readout := &boardtest.Readout{TB: t}
			ctx := untilEnd(t)
			go func() {
				_ = Serve(ctx, Config{Boards: 1, RingBytes: 1, Lanes: 1, Dial: readout.Dial}, func(ctx context.Context, run *Run) error {
					if err := run.Mark(45*ms, first); err != nil {
						t.Error(err)
					}
					<-ctx.Done()
					return nil
				})
			}()
			fill := model.Fill{Number: 3, Period: model.Period{Start: time.Now().Add(-time.Second), Block: 10 * time.Millisecond, Detector: model.Detector{Boards: c.siteBoards}}}
			readout.Welcome(fill, board.Status{NextBlock: 2, TakenNs: 12 * ms, TakenID: 104})
			var got []uint64
			for _, m := range readout.Got().Marks {
				got = append(got, m.NextID)
			}
			if !slices.Equal(got, append(want, first)) {
				t.Errorf("the marks have the IDs %v, want %v and %d", got, want, first)
			}
		})
	}
}

// The feeder has two of the detector's boards, and cannot know whether the other feeders were away too.
func TestABlockOfAnOutageOfAllFeedersGetsALostID(t *testing.T) {
	withRig(t, func(r *rig) {
		r.write(100, 104)
		r.must(r.Mark(45*ms, 115))
		if r.boundaries[2] == r.boundaries[3] {
			t.Errorf("the blocks of the outage are empty, and look sound: %v", r.boundaries)
		}
	})
}
