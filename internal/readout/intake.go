package readout

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed"
	"valmont.example/kestrel/internal/readout/succession"
	"valmont.example/kestrel/internal/site/node"
	"valmont.example/kestrel/internal/store/disk"
)

// intake has a buffer for each run that is open, and the boards that feed them.
type intake struct {
	node.Env
	boards *feed.Server
	swept  uint32 // the files of runs up to this one are gone

	taking   atomic.Pointer[[]taking] // oldest first
	releases succession.Releases
}

// taking is a run that is open.
type taking struct {
	api.Run
	buffer *buffer.Buffer
}

func newIntake(env node.Env) *intake {
	in := &intake{Env: env, boards: feed.NewServer(feed.Config{
		FirstBoard: env.Node.FirstBoard, Boards: env.Node.Boards, MemoryBytes: env.Site.MemoryBytes(env.Node), Metrics: env.Metrics,
	})}
	in.taking.Store(new([]taking))
	return in
}

// serve takes feeders, and keeps the board program running, until ctx ends.
func (in *intake) serve(ctx context.Context) error {
	program, err := boardProgram(in.Env)
	if err != nil {
		return err
	}
	remote, err := link.Listen(in.Node.ExtraAddr(), in.Credentials.BoardKey)
	if err != nil {
		return err
	}
	listeners := []net.Listener{remote}
	if local, err := feed.ListenForRings(in.Dir); err != nil { // a failed disk must not stop feeders on TCP
		in.Log.Error("cannot take rings", "error", err)
	} else {
		listeners = append(listeners, local)
	}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { keepBoardProgram(ctx, in.Env, program) })
	in.boards.Serve(ctx, listeners...)
	return nil
}

func (in *intake) heed(regard succession.Regard, recent bool) {
	in.boards.Heed(feed.Regard{Hurried: regard.Hurried && recent, Outvoted: regard.Outvoted, Reached: recent})
}

// ready reports whether the synthetic detector, if the site has one, could start a run.
func (in *intake) ready() bool { return !in.Site.Synthetic() || in.boards.Attached() }

// take makes just these runs open, oldest first. The files of any that
// leaves the list are deleted, and one whose head is wrong begins afresh. Calls must not overlap.
func (in *intake) take(orders []api.Run, wrong *succession.WrongHead) error {
	was := slices.DeleteFunc(slices.Clone(*in.taking.Load()), func(t taking) bool { return in.discard(t, wrong) })
	var open []taking
	var buffers []*buffer.Buffer
	for _, o := range orders {
		at := slices.IndexFunc(was, func(t taking) bool { return t.Number == o.Number && t.Start.Equal(o.Start) })
		t := taking{Run: o}
		if at >= 0 {
			t.buffer = was[at].buffer
		} else if err := in.open(&t); err != nil {
			return fmt.Errorf("run %d: %w", o.Number, err)
		}
		open, buffers = append(open, t), append(buffers, t.buffer)
	}
	in.taking.Store(&open)
	in.boards.Take(orders, buffers)
	for _, t := range was {
		if !slices.Contains(buffers, t.buffer) {
			_ = t.buffer.Close() // a journal that could not be saved is about to be deleted
			if !slices.ContainsFunc(orders, func(o api.Run) bool { return o.Number == t.Number }) {
				in.remove(t.Number)
			}
		}
	}
	return nil
}

// discard closes a run's buffer and deletes its files, if it has that head. IDs never go back in a
// buffer, so only a new one can take a feeder whose counter has been put right.
func (in *intake) discard(t taking, wrong *succession.WrongHead) bool {
	if head, _ := t.buffer.Head(); wrong == nil || t.Number != wrong.Run || head.NextID != wrong.NextID || head.Ended {
		return false
	}
	in.Log.Warn("the marks ran ahead of the other readouts', and have stopped: taking the run afresh", "run", t.Number, "id", wrong.NextID)
	_ = t.buffer.Close() // its journal is about to be deleted
	in.remove(t.Number)
	return true
}

func (in *intake) open(t *taking) (err error) {
	in.Log.Info("taking a run", "run", t.Number)
	t.buffer, err = buffer.Open(buffer.Config{
		Disk: disk.Uncached{Folder: disk.Folder(in.runDir(t.Number))}, Run: t.Number, Start: t.StartOn(time.Now()), Block: t.Block,
		Depth: in.Site.ReadoutBuffer, SpillBytes: in.Site.SpillBytes, Metrics: in.Metrics,
	})
	return err
}

func (in *intake) runDir(run uint32) string { return filepath.Join(in.Dir, fmt.Sprintf("run-%d", run)) }

// sweep deletes the files of runs that ended while this readout was away.
func (in *intake) sweep(over uint32) {
	for ; in.swept < over; in.swept++ {
		in.remove(in.swept + 1)
	}
}

func (in *intake) remove(run uint32) {
	if err := os.RemoveAll(in.runDir(run)); err != nil {
		in.Log.Warn("cannot delete a finished run's files", "error", err)
	}
}

// close saves the open runs' journals, and leaves their events in the rings and the spill.
func (in *intake) close() {
	in.boards.Freeze()
	for _, t := range *in.taking.Load() {
		if err := t.buffer.Close(); err != nil {
			in.Log.Warn("cannot write the run's journal", "run", t.Number, "error", err)
		}
	}
}
