package engine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/util/rawio"
)

// Worker computes tables for one batch of events after another. A batch takes a call of Begin, and then any number of
// rounds, each made of calls of Ask, one of Run, and one of Answers. One goroutine at a time may make those calls.
type Worker struct {
	engine          *Engine
	process         *process
	memory          []byte
	exchange        *boundary.Exchange
	orders, replies *os.File
	order, reply    rawio.Stream
	signal          [1]byte

	// Kestrel never trusts the exchange for what it has put there itself.
	requests []request // of all the batch's rounds
	first    int       // of the current round's requests
	answered int       // how many requests the batch's rounds have had so far
	needs    int       // how much of the exchange's Needs is used
	placed   []uint32  // each request's index, by event and instance
	warm     []bool    // by instance, whether it has been given a request
	round    Round

	failures        int
	replacementTime time.Duration
	left            *DeathError // not nil while it is LeftBehind; the watch's lock guards it
	replied         bool        // to the last round
}

func (w *Worker) attach(ctx context.Context, arena *Arena) (err error) {
	var events, exchange, orders, replies *os.File // the process's ends
	defer func() { closeFiles(events, exchange, orders, replies) }()
	if orders, w.orders, err = os.Pipe(); err != nil {
		return err
	}
	if w.replies, replies, err = os.Pipe(); err != nil {
		return err
	}
	if events, err = arena.openReadOnly(); err != nil {
		return err
	}
	size, mapped := exchangeSizes()
	if exchange, err = newMemoryFile("exchange", size); err != nil {
		return err
	}
	if w.memory, err = unix.Mmap(int(exchange.Fd()), 0, mapped, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return fmt.Errorf("map shared memory: %w", err)
	}
	w.exchange, w.order, w.reply = boundary.ExchangeIn(w.memory), rawio.Of(w.orders), rawio.Of(w.replies)
	go func() {
		<-w.process.exited
		_ = w.replies.SetReadDeadline(time.Now()) // a helper that the process has started may hold the pipe open
	}()
	limit := w.engine.limits.SetUp
	if w.IsCopy() {
		limit = copyLimit
	}
	if err := w.process.command(ctx, limit, boundary.Attach, 0, events, exchange, orders, replies); err != nil {
		if size < boundary.ExchangeBytes {
			return fmt.Errorf("a worker cannot start: %w. Build the release with this version of Kestrel, or note that %w", err, Cramped(false))
		}
		return fmt.Errorf("a worker cannot start: %w", w.engine.explain(err))
	}
	return nil
}

// Pid is the ID of the worker's process.
func (w *Worker) Pid() int { return w.process.Pid }

// Exited is closed once the worker's process has ended.
func (w *Worker) Exited() <-chan struct{} { return w.process.exited }

// Death says how the worker has ended, if it has.
func (w *Worker) Death() Death {
	if !w.process.hasExited() {
		return Alive
	}
	return w.process.death()
}

// Dismiss ends the worker's process. Any goroutine may call it.
func (w *Worker) Dismiss() {
	w.process.profiler.Close() // while the process lives to give its part of a profile
	w.process.kill(Dismissed)
	<-w.process.exited
}

// Stop ends the batch's rounds after the current call of an algorithm. Any goroutine may call it before Close.
func (w *Worker) Stop() { w.exchange.Stop.Store(1) }

// Overwritten warns a worker that has been stopped that its events' memory may now be reused.
func (w *Worker) Overwritten() { w.exchange.Overwritten.Store(1) }

// Close ends the worker. Its tables may not be used afterwards.
func (w *Worker) Close() {
	w.process.close()
	closeFiles(w.orders, w.replies)
	_ = unix.Munmap(w.memory) // it fails only if nothing was mapped
}

// DeathError says that a worker died during a round, or was LeftBehind.
type DeathError struct {
	Death Death
	// Events has the places in the batch of the events that the worker was on. It is empty if no event is to blame.
	Events []int
	// Tag is that of the requests that the worker was on.
	Tag int
	// Exit is how the process ended, if that is known.
	Exit error
	// Reading means that a worker which was LeftBehind may still read the batch's events. Otherwise it is in a set-up, and
	// its Answers so far may be taken.
	Reading bool
}

func (e *DeathError) blame(call []request) {
	for _, r := range call {
		e.Events, e.Tag = append(e.Events, r.event), r.tag
	}
}

func (e *DeathError) Error() string { return fmt.Sprint("a judging process died: ", e.Exit) }

var errGarbled = errors.New("an algorithm has overwritten the memory that it shares with Kestrel")

// died finds what a dead worker was doing.
func (w *Worker) died() *DeathError {
	e := &DeathError{Death: w.process.death()}
	if e.Exit = w.process.exit; e.Death != Frozen && e.Death != Dismissed {
		e.blame(w.running())
	}
	return e
}

// running returns the requests of the call that the worker is in.
func (w *Worker) running() []request {
	at := int(w.exchange.Running.Load()) - 1
	if at < w.first || at >= len(w.requests) || w.requests[at].instance == spend {
		return nil
	}
	return w.requests[at:][:w.requests[at].together]
}

// task tells the watchdog what the worker is doing.
func (w *Worker) task() task {
	settingUp, call := w.exchange.SettingUp.Load() != 0, w.running()
	t := task{progress: w.exchange.Progress.Load(), hangsAt: w.engine.limits.Event * time.Duration(max(len(call), 1))}
	switch {
	case settingUp:
		t.hangsAt, t.leaveAt = w.engine.limits.SetUp, stateLooks*watchPeriod
	case w.left != nil:
		t.setAsideAt = w.replacementTime
	case len(call) > 0 && w.round.SetAsideAt != nil:
		if t.leaveAt = w.round.SetAsideAt(w.engine.instances[call[0].instance].Name, len(call), call[0].first); t.leaveAt > 0 {
			t.setAsideAt = max(t.leaveAt, w.replacementTime)
		}
	}
	if t.leaveAt > 0 && w.round.MayLeave && w.left == nil {
		t.leave = func() { w.leave(call) }
	}
	return t
}
