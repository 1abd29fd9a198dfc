package readout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/feed"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/readout/succession"
	"valmont.example/kestrel/internal/site/node"
)

// spareBytes comes on top of the readout buffer, for pages that are partly filled.
const spareBytes = 16 << 20

// intake opens a hold for each run that is open, and has it fed.
type intake struct {
	node.Env
	memory *hold.Memory
	source *beam.Source
	boards *feed.Server

	taking atomic.Pointer[taking]         // nil between runs
	merged atomic.Pointer[wire.ReleaseID] // the last release that came with a grant
}

// taking is the run that is being taken.
type taking struct {
	run  uint32
	hold *hold.Hold
}

func newIntake(env node.Env) (*intake, error) {
	in := &intake{Env: env, boards: feed.NewServer(env.Node.FirstBoard, env.Node.Boards, env.Metrics)}
	in.merged.Store(&wire.ReleaseID{})
	var err error
	if in.source, err = beam.NewSource(env.Site.Scenario, env.Node.FirstBoard, env.Node.Boards); err != nil {
		return nil, err
	}
	sc := env.Site.Scenario
	in.memory, err = hold.NewMemory(spareBytes + int64(in.source.MeanBytes()*sc.PeakRate()*sc.ReadoutBuffer.Seconds()))
	return in, err
}

// with calls use on the run's hold, if there is one. It may be closed meanwhile.
func (in *intake) with(run uint32, use func(*hold.Hold)) {
	if t := in.taking.Load(); t != nil && t.run == run {
		use(t.hold)
	}
}

func (in *intake) release(run uint32, durable ids.Set) {
	in.with(run, func(h *hold.Hold) { h.Release(durable) })
}

// releaseRiding takes the release on a grant, unless another grant has brought it or a newer one.
func (in *intake) releaseRiding(g *wire.Grant) error {
	last := in.merged.Load()
	if g.Release.Serial == 0 || last.Run == g.Run && last.Term == g.Term && last.Serial >= g.Release.Serial {
		return nil
	}
	in.merged.Store(&wire.ReleaseID{Run: g.Run, Term: g.Term, Serial: g.Release.Serial})
	durable, _, err := g.Release.Decode()
	if err != nil {
		return errors.Join(wire.ErrMalformed, err)
	}
	in.release(g.Run, durable)
	return nil
}

func (in *intake) runDir(run uint32) string { return filepath.Join(in.Dir, fmt.Sprintf("run-%d", run)) }

// sweep deletes the files of runs up to the given one, which are all released.
func (in *intake) sweep(finished uint32) {
	for run := finished; run > 0; run-- {
		if err := os.RemoveAll(in.runDir(run)); err != nil {
			in.Log.Warn("cannot delete a finished run's files", "error", err)
		}
	}
}

// take holds and feeds one run until it is no longer the oldest that is open.
func (in *intake) take(ctx context.Context, d *duty, run api.Run) error {
	run.Start = run.StartOn(time.Now())
	in.sweep(run.Number - 1)
	h, err := hold.Open(hold.Config{
		Dir: in.runDir(run.Number), Run: run.Number, Start: run.Start, Block: run.Block,
		Buffer: in.Site.Scenario.ReadoutBuffer, SpillBytes: int64(in.Site.Scenario.SpillBytes),
		Memory: in.memory, Metrics: in.Metrics,
	})
	if err != nil {
		return err
	}
	in.taking.Store(&taking{run.Number, h})
	in.Log.Info("taking a run", "run", run.Number)

	feeding, stop := context.WithCancelCause(ctx)
	current := func() (open succession.Run, is bool) {
		runs := d.state.Load().Runs
		if len(runs) == 0 {
			return open, false
		}
		return runs[0], runs[0].Number == run.Number
	}
	stopBlock := func() uint64 {
		if open, is := current(); is {
			return open.StopBlock
		}
		return 0
	}
	var generator sync.WaitGroup
	if run.External {
		in.boards.Attach(h, run, stopBlock)
	} else {
		generator.Go(func() {
			if err := feed.Generate(feeding, h, in.source, run, stopBlock); err != nil {
				stop(err)
			}
		})
	}
	for _, is := current(); is && d.takeDue.await(feeding); _, is = current() {
	}
	if ctx.Err() == nil {
		err = context.Cause(feeding)
	}
	stop(nil)
	generator.Wait()
	in.boards.Attach(nil, api.Run{}, nil)
	in.taking.Store(nil)
	if err := h.Close(); err != nil {
		in.Log.Warn("cannot write the run's journal", "error", err)
	}
	return err
}
