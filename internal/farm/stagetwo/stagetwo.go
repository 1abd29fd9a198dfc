// Package stagetwo is a farm node's background work. Under leases from the
// ledger it judges buffer segments into results, and merges results into the
// archive.
//
// It keeps nothing: a task's inputs stay where they are until its commit, so a
// node that dies costs only the time that it had spent.
package stagetwo

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/farm/judge"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// lanes is the number of tasks at once. While one waits for a disk or the
	// ledger, the other keeps the workers busy.
	lanes = 2
	// troublePause keeps a node that cannot work from failing every task in turn.
	troublePause = 200 * time.Millisecond
)

// Ledger is the part of an [api.Client] that stage two uses.
type Ledger interface {
	Lease(ctx context.Context, node string) (*api.Task, error)
	Renew(ctx context.Context, lease uint64) error
	Commit(ctx context.Context, commit api.Commit) error
	Fail(ctx context.Context, failure api.Failure) error
	Menu(ctx context.Context, version string) (api.Menu, error)
}

// Stores is the part of a store client that stage two uses.
type Stores interface {
	Sheets(ctx context.Context, id segment.ID, stores []string) ([]parcel.Sheet, error)
	Scan(ctx context.Context, id segment.ID, stores []string, want ids.Set, fn func(run uint32, e parcel.Stored) error) error
	Put(ctx context.Context, kind segment.Kind, name uint64, write func(add func(*parcel.Parcel) error) error) (segment.ID, []string, error)
}

// Config is what stage two needs of its node.
type Config struct {
	Site    *site.Site
	Node    site.Node
	Control Ledger
	Stores  Stores
	Workers int
	Metrics *telemetry.Set
}

type worker struct {
	Config
	menus sync.Map // of *menu.Menu, by version
}

// Run does tasks until ctx ends, and then returns nil. It fails only if it
// cannot start its judging processes.
func Run(ctx context.Context, config Config) error {
	pipelines, err := judge.NewPipelines(judge.PoolConfig{Workers: config.Workers, Idle: true, Metrics: config.Metrics},
		slices.Repeat([]int{min(config.Workers, 16) + 2}, lanes)...)
	if err != nil {
		return fmt.Errorf("stage two: %w", err)
	}
	w := &worker{Config: config}
	var running sync.WaitGroup
	for _, conveyor := range pipelines.All {
		conveyor.Isolate = true
		running.Go(func() { w.lane(ctx, conveyor) })
	}
	running.Wait()
	return pipelines.Close()
}

func (w *worker) lane(ctx context.Context, conveyor *judge.Pipeline) {
	for ctx.Err() == nil {
		task, err := w.Control.Lease(ctx, w.Node.Name())
		if task != nil && err == nil {
			err = w.hold(ctx, task, conveyor)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("stage two will try again", "error", err)
			pace.Sleep(ctx, troublePause)
		}
	}
}

// hold does a task while renewing its lease, and commits it or gives it back.
func (w *worker) hold(ctx context.Context, task *api.Task, conveyor *judge.Pipeline) error {
	leased, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() { end(w.renew(leased, task.Lease)) }()

	commit, err := w.do(leased, task, conveyor)
	if err == nil {
		// Not under leased: the commit itself ends the lease.
		return w.Control.Commit(ctx, commit)
	}
	if leased.Err() != nil {
		return fmt.Errorf("%s task %x: %w", task.Kind, task.Lease, context.Cause(leased))
	}
	failure := api.Failure{Lease: task.Lease, Reason: err.Error()}
	if struck, ok := errors.AsType[strikes](err); ok {
		failure.Strikes = struck
	}
	return errors.Join(fmt.Errorf("%s task %x: %w", task.Kind, task.Lease, err), w.Control.Fail(ctx, failure))
}

// renew returns when the lease is lost or ctx ends. While control is out of
// reach the work goes on, since only the commit needs a live lease.
func (w *worker) renew(ctx context.Context, lease uint64) error {
	for pace.Sleep(ctx, api.RenewPeriod) {
		if err := w.Control.Renew(ctx, lease); errors.Is(err, api.ErrLeaseLost) {
			return err
		}
	}
	return ctx.Err()
}

func (w *worker) do(ctx context.Context, task *api.Task, conveyor *judge.Pipeline) (api.Commit, error) {
	switch {
	case task.Kind == api.Judge && len(task.Inputs) == 1:
		return w.judge(ctx, task, conveyor)
	case task.Kind == api.Archive:
		return w.archive(ctx, task)
	}
	return api.Commit{}, fmt.Errorf("this binary cannot do a %q task with %d inputs", task.Kind, len(task.Inputs))
}

func (w *worker) menu(ctx context.Context, version string) (*menu.Menu, error) {
	if m, ok := w.menus.Load(version); ok {
		return m.(*menu.Menu), nil
	}
	stored, err := w.Control.Menu(ctx, version)
	if err != nil {
		return nil, err
	}
	m, err := menu.ParseStored(version, stored.Text)
	if err == nil {
		w.menus.Store(version, m)
	}
	return m, err
}
