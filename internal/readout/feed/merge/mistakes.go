package merge

import (
	"errors"
	"sync"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
)

// maxRefusals bounds the refusals that are remembered.
const maxRefusals = 256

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

// Excuses reports whether the connection goes on after a message that had this outcome. It does if the message was
// taken, or if the feeder has been refused for the same mistake before.
func (f *Feeder) Excuses(err error) bool {
	if err != nil && !f.feed.refusals.repeated(f.hello, err) {
		return false
	}
	f.passOver(err)
	return true
}

// passOver counts a feeder's mistake that was skipped, and tells the feeder. It does nothing unless err is a refusal.
func (f *Feeder) passOver(err error) {
	if why, is := errors.AsType[*board.Refusal](err); is {
		f.feed.config.Metrics.Counter("feeder_mistakes").Add(1)
		f.link.Notify(why)
	}
}

// tooLarge tells the feeder that an event is dead time for its size.
func (f *Feeder) tooLarge(id uint64, bytes int) {
	f.feed.config.Metrics.Counter("oversize_events").Add(1)
	f.link.Notify(&board.Refusal{Code: board.CodeLimit, Text: event.TooLarge(id, bytes).Error()})
}
