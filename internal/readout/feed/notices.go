package feed

import (
	"log/slog"
	"time"

	"valmont.example/kestrel/internal/format/board"
)

// noticePeriod is the least time between two notices to one feeder.
const noticePeriod = time.Second

// Notify is part of merge.Link.
func (f *session) Notify(why *board.Refusal) { f.untold.CompareAndSwap(nil, why) }

// notice returns the message that reports the first mistake since the last notice, or nil if none is due.
func (f *session) notice() []byte {
	if f.untold.Load() == nil || time.Since(f.noticed) < noticePeriod {
		return nil
	}
	why := f.untold.Swap(nil)
	f.noticed = time.Now()
	slog.Warn("passed over a feeder's mistake", "first_board", f.hello.FirstBoard, "boards", f.hello.Boards, "error", why)
	if !f.hearsNotices {
		return nil
	}
	return board.Encode(board.KindNotice, why.Code, []byte(why.Text))
}
