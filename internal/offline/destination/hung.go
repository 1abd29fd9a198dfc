package destination

// A mount can hang for good, and nothing interrupts a system call that waits for it. So a look at a folder is made by a
// goroutine of its own, which the caller leaves behind when its context ends.

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

// ErrHung is the cause with which a Watchdog ends its context.
var ErrHung = errors.New("the destination has stopped answering")

// Watchdog ends a context once a destination has given no answer for a while. It is safe for concurrent use.
type Watchdog struct {
	ctx      context.Context
	end      context.CancelCauseFunc
	patience time.Duration
	started  sync.Once
	// silence is counted in steps, so that a pause of this process counts as only one.
	silence atomic.Int64
	writing atomic.Int64
}

// NewWatchdog returns a Watchdog that has yet to start, and the context that it may end. The caller must Stop it.
func NewWatchdog(ctx context.Context, patience time.Duration) (*Watchdog, context.Context) {
	d := &Watchdog{patience: patience}
	d.ctx, d.end = context.WithCancelCause(ctx)
	return d, d.ctx
}

// Start begins the watch, unless it has begun.
func (d *Watchdog) Start() {
	const steps = 10
	d.started.Do(func() {
		d.Answered()
		go func() {
			for pace.Sleep(d.ctx, d.patience/steps) {
				if d.writing.Load() == 0 && d.silence.Add(1) > steps {
					d.end(ErrHung)
				}
			}
		}()
	})
}

// Answered notes an answer of the destination's.
func (d *Watchdog) Answered() { d.silence.Store(0) }

// Stop ends the watch and its context. It returns ErrHung in place of a failure that the Watchdog has caused.
func (d *Watchdog) Stop(outcome error) error {
	if d.end(nil); outcome != nil && errors.Is(context.Cause(d.ctx), ErrHung) {
		return ErrHung
	}
	return outcome
}

// Watching returns a Destination whose sizes and bytes count as answers. Use it only for Size and ReadBack, since it no
// longer shows whether it is a Folder.
func (d *Watchdog) Watching(at Destination) Destination { return watched{at, d} }

type watched struct {
	Destination
	by *Watchdog
}

func (w watched) Size(ctx context.Context, name string) (int64, error) {
	defer w.by.Answered()
	return w.Destination.Size(ctx, name)
}

func (w watched) ReadBack(ctx context.Context, name string, to io.Writer) error {
	defer w.by.Answered()
	return w.Destination.ReadBack(ctx, name, writerFunc(func(p []byte) (int, error) {
		w.by.writing.Add(1) // a slow writer is not the destination's fault
		defer w.by.writing.Add(-1)
		defer w.by.Answered()
		return to.Write(p)
	}))
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// unlessEnded returns what look does, or fails as soon as ctx ends.
func unlessEnded[T any](ctx context.Context, look func() (T, error)) (none T, _ error) {
	if ctx.Done() == nil {
		return look()
	} else if err := ctx.Err(); err != nil {
		return none, err
	}
	var found T
	ended := make(chan error, 1)
	go func() {
		var err error
		found, err = look()
		ended <- err
	}()
	select {
	case err := <-ended:
		return found, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// copyUnlessEnded is unlessEnded for a look that writes to w. Nothing is written once it has returned.
func copyUnlessEnded(ctx context.Context, w io.Writer, read func(io.Writer) error) error {
	free := make(chan struct{}, 1) // not a mutex, since a simulation's clock would stand still while that was awaited
	free <- struct{}{}
	_, err := unlessEnded(ctx, func() (struct{}, error) {
		return struct{}{}, read(writerFunc(func(p []byte) (int, error) {
			select {
			case <-free:
				defer func() { free <- struct{}{} }()
				return w.Write(p)
			case <-ctx.Done():
				return 0, ctx.Err()
			}
		}))
	})
	<-free
	return err
}
