package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/sample"
	"valmont.example/kestrel/internal/selection/sandbox"
)

// SetUpError says that an algorithm could not be set up.
type SetUpError struct {
	Instance *boundary.Instance
	Boards   int
	// Survived means that the set-up failed without ending or hanging the process.
	Survived bool
	Cause    error
}

func (e *SetUpError) Error() string {
	return fmt.Sprintf("algorithm %s cannot start for a detector of %d boards: %v", e.Instance.Name, e.Boards, e.Cause)
}

// Declined returns the hashes of an algorithm's payloads, if err is that algorithm's own refusal to be set up.
func Declined(err error) []string {
	if failed, ok := errors.AsType[*SetUpError](err); ok && failed.Survived {
		return slices.Sorted(maps.Values(failed.Instance.Conditions))
	}
	return nil
}

// Start returns a new worker that reads events from the arena. The first start sets the release up, which can take
// minutes. The caller must Close the worker.
func (e *Engine) Start(ctx context.Context, arena *Arena, priority Priority) (*Worker, error) {
	known := e.interrupted.Load()
	w, err := e.start(ctx, arena, priority, e.readyProcess)
	if err != nil && !known && e.interrupted.Load() {
		return e.start(ctx, arena, priority, e.readyProcess)
	}
	return w, err
}

func (e *Engine) start(ctx context.Context, arena *Arena, priority Priority, ready func(context.Context, Priority) (*process, error)) (*Worker, error) {
	if err := e.awaitLoaded(ctx); err != nil {
		return nil, err
	}
	p, err := ready(ctx, priority)
	if err != nil {
		return nil, cmp.Or(e.Err(), ctx.Err(), err)
	}
	e.processes.RLock()
	go func() {
		<-p.exited
		e.processes.RUnlock()
	}()
	w := &Worker{engine: e, process: p, warm: make([]bool, len(e.instances))}
	if err = w.attach(ctx, arena); err == nil && priority != Ordinary {
		err = LowerPriority(p.Pid)
	}
	if err == nil && e.copy != nil { // the set-up may have read a file that had just been changed
		if err = e.copy.Untouched(); err != nil {
			e.end(err)
		}
	}
	if e.wasInterrupted(p) {
		err = errInterrupted
	}
	if err != nil {
		w.Close()
		return nil, cmp.Or(e.Err(), ctx.Err(), err)
	}
	e.started.Store(true)
	w.replacementTime = time.Since(p.began)
	return w, nil
}

// readyProcess returns a process in which all the instances are set up.
//
// A process that has only one thread after its set-up becomes the engine's parent, and is forked for each worker. The
// workers then share the memory of its models, and a dead worker is replaced within milliseconds. Threads do not
// survive a fork, and forked workers would share their position in any open file, and any memory that is mapped as
// shared. So a process with any of those is itself the worker.
func (e *Engine) readyProcess(ctx context.Context, priority Priority) (*process, error) {
	select {
	case e.forking <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	locked := true
	unlockIf := func(separate bool) {
		if locked && separate {
			locked, e.separate = false, true
			<-e.forking
		}
	}
	defer func() {
		if locked {
			<-e.forking
		}
	}()
	if e.parent != nil && e.wasInterrupted(e.parent) {
		e.parent.kill(Dismissed)
	} else if e.parent != nil {
		if p, err := e.parent.fork(e.life, e.limits.SetUp); err == nil || !e.parent.hasExited() {
			return p, err
		}
	}
	unlockIf(e.separate)
	p, err := e.launch(ctx)
	if err == nil && locked && p.signals.Scoped && !p.signals.Unforked && !p.scopesForks && len(threadsOf(p.Pid)) == 1 { // it was built with an earlier kestrel.h
		p.close()
		e.referSignals.Store(true)
		p, err = e.launch(ctx)
	}
	if err != nil {
		return nil, err
	}
	coversForks := p.scopesForks || !p.signals.Scoped && sandbox.CoversForks(p.Pid)
	unlockIf(len(threadsOf(p.Pid)) != 1 || !coversForks || p.signals.Unforked)
	if priority == AlwaysIdle && !locked { // a parent's priority would pass to every worker
		err = LowerPriority(p.Pid)
	}
	if err == nil {
		err = e.setUp(ctx, p)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	if unlockIf(len(threadsOf(p.Pid)) != 1 || hasOwnFiles(p.Pid) || hasSharedMemory(p.Pid)); !locked {
		return p, nil
	}
	e.parent = p
	e.closeAtExit(p)
	return p.fork(e.life, e.limits.SetUp)
}

func (e *Engine) closeAtExit(p *process) {
	e.running.Go(func() {
		<-p.exited
		p.close()
	})
}

func (e *Engine) setUp(ctx context.Context, p *process) error {
	for number, instance := range e.instances {
		records, err := e.setUpFile(number)
		if err != nil {
			closeFiles(records)
			return err
		}
		err = p.command(ctx, e.limits.SetUp, boundary.SetUp, e.boards, records)
		closeFiles(records)
		if e.wasInterrupted(p) {
			return errInterrupted
		} else if payloads := storedPayloads(instance); err != nil && len(payloads) > 0 {
			return &SetUpError{instance, e.boards, !p.hasExited(), fmt.Errorf("with %s: %w", strings.Join(payloads, " and "), err)}
		} else if err != nil {
			return &SetUpError{instance, e.boards, !p.hasExited(), e.explain(err)}
		}
	}
	return nil
}

// explain adds the likeliest cause to the failure of a release's set-up.
func (e *Engine) explain(err error) error {
	if e.copy == nil {
		return err
	}
	return fmt.Errorf("%w. (A release can open only the files in its own folder, by paths relative to that folder. "+
		"Put any model there and use `kestrel release put`, or embed it in the program. See docs/releases.md)", err)
}

// Describe asks the release's program for its YAML list of algorithms, and for a sample file of their examples.
func (e *Engine) Describe(ctx context.Context) (algorithms, examples []byte, err error) {
	if err := e.awaitLoaded(ctx); err != nil {
		return nil, nil, err
	}
	p, err := e.launch(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer p.close()
	list, listErr := newMemoryFile("algorithms", 0)
	events, eventsErr := newMemoryFile("examples", 0)
	defer closeFiles(list, events)
	if err := errors.Join(listErr, eventsErr); err != nil {
		return nil, nil, err
	}
	if err := p.command(ctx, e.limits.SetUp, boundary.Describe, e.boards, list, events); err != nil {
		return nil, nil, fmt.Errorf("the program cannot list its algorithms: %w", err)
	}
	algorithms, listErr = io.ReadAll(io.NewSectionReader(list, 0, sample.MaxBytes))
	examples, eventsErr = io.ReadAll(io.NewSectionReader(events, 0, sample.MaxBytes+1))
	return algorithms, examples, errors.Join(listErr, eventsErr)
}

// newMemoryFile makes a file of shared memory. No process can shrink it, since that would crash all who have mapped it.
func newMemoryFile(name string, bytes int) (*os.File, error) {
	fd, err := unix.MemfdCreate("kestrel-"+name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("make shared memory: %w", err)
	}
	if err = unix.Ftruncate(fd, int64(bytes)); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	} else if errors.Is(err, unix.EFBIG) {
		err = fmt.Errorf("`ulimit -f` allows only %d MiB here: lift that limit", LargestArena()>>20)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make %d bytes of shared memory: %w", bytes, err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

// closeFiles closes pipes and memory files, where a failure loses nothing. Any may be nil.
func closeFiles(files ...*os.File) {
	for _, f := range files {
		_ = f.Close()
	}
}
