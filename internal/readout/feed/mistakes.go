package feed

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
)

const (
	// noticePeriod is the least time between two notices to one feeder.
	noticePeriod = time.Second
	// maxRefusals bounds the refusals that are remembered.
	maxRefusals = 256
)

// refusals remembers the messages that have been refused. A bad message is refused once, since it may have been damaged
// on its way. If it comes again it is skipped, because a feeder that resends what it has kept would otherwise never get
// past it.
type refusals struct {
	mu   sync.Mutex
	made map[refusal]bool
}

type refusal struct {
	feeder board.Hello
	text   string
}

// repeated reports whether err refuses a message for which this feeder has been refused before.
func (r *refusals) repeated(feeder board.Hello, err error) bool {
	why, refused := errors.AsType[*board.Refusal](err)
	if !refused {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.made[refusal{feeder, why.Text}] {
		return true
	}
	if r.made == nil || len(r.made) == maxRefusals {
		r.made = map[refusal]bool{}
	}
	r.made[refusal{feeder, why.Text}] = true
	return false
}

// passOver counts a feeder's mistake that was skipped, and queues a notice to the feeder. It does nothing unless err is
// a refusal.
func (f *session) passOver(err error) {
	if why, is := errors.AsType[*board.Refusal](err); is {
		f.Metrics.Counter("feeder_mistakes").Add(1)
		f.untold.CompareAndSwap(nil, why)
	}
}

// tooLarge tells the feeder that an event is dead time for its size.
func (f *session) tooLarge(id uint64, bytes int) {
	f.Metrics.Counter("oversize_events").Add(1)
	f.untold.CompareAndSwap(nil, &board.Refusal{Code: board.CodeLimit, Text: event.TooLarge(id, bytes).Error()})
}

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
