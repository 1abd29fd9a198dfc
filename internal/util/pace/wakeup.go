package pace

import "context"

// WakeUp wakes one goroutine. Requests that arrive before the goroutine wakes are merged into one. A nil WakeUp wakes
// nobody.
type WakeUp chan struct{}

// NewWakeUp returns a WakeUp with no request pending.
func NewWakeUp() WakeUp { return make(WakeUp, 1) }

// Ask never blocks.
func (w WakeUp) Ask() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// Await waits for a request, and reports whether one came before ctx ended.
func (w WakeUp) Await(ctx context.Context) bool {
	select {
	case <-w:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
