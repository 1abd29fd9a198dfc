package builder

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch/boardwatch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// Board 5 misses one event in seven. For 2 s the first step rejects every event.
func TestABoardThatSpoilsFewEventsIsNotSickInTwoSteps(t *testing.T) {
	var watch boardwatch.Watch
	for n := range uint64(200) {
		d := &driver{spoil: func(id uint64, board int, fragment []byte) []byte {
			if board == 5 && (n*sliceEvents+id)%7 == 0 {
				return nil
			}
			return fragment
		}}
		limits := &Limits{Timing: timing.For(480, 2*time.Second), SliceBytes: 1 << 20, MostBytes: 1 << 20}
		d.Attempt = limits.NewAttempt(0, wire.Assign{Range: ids.Range{End: sliceEvents}, Setting: early.Setting}, &wire.Setup{Fill: 1}, twoReadouts)
		room := Room{Data: make([]byte, 1<<16), To: 1 << 16, Table: func(n int) []uint32 { return make([]uint32, n) }, Scratch: new(Scratch)}
		for stage := d.Begin(0, room, parcel.SetOf(7)); stage != Ended; stage = d.Next(0, nil) {
			if stage == wire.Fetching {
				_ = d.serve()
			}
			for i := 0; stage == wire.Judging && i < sliceEvents; i++ {
				d.Outcomes[i] = parcel.Outcome{Reason: parcel.Stage1, Partly: true}
			}
		}
		found := d.Result.Findings
		if found.EndID > 0 {
			found.EndID += n * sliceEvents
		}
		watch.Hear(time.Unix(0, int64(n)*1e7), "farm-0", found)
	}
	if sick, _ := watch.Streaks(boardwatch.Beam{EventsPerS: 1000, LoneBuilder: true}); sick[5] >= time.Second {
		t.Errorf("board 5 has been sick in every slice for %v", sick[5])
	}
}
