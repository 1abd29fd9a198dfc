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
	"sync/atomic"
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
	// tasksAtOnce counts the ordinary tasks. While one waits for a disk or the
	// ledger, the other keeps the workers busy. One more runner takes suspect events,
	// one at a time, so they never have more than a core.
	tasksAtOnce = 2
	// troublePause keeps a node that cannot work from failing every task in turn.
	troublePause = 200 * time.Millisecond
)

// Ledger is the part of an [api.Client] that stage two uses.
type Ledger interface {
	Lease(ctx context.Context, request api.LeaseRequest) (*api.Task, error)
	Renew(ctx context.Context, renewal api.Renewal) error
	Commit(ctx context.Context, commit api.Commit) error
	Fail(ctx context.Context, failure api.Failure) error
	Menu(ctx context.Context, version string) (api.Menu, error)
	TryMenus(ctx context.Context, answers api.MenuAnswers) ([]string, error)
}

// Stores is the part of a store client that stage two uses.
type Stores interface {
	Sheets(ctx context.Context, id segment.ID, stores []string) ([]parcel.Sheet, error)
	Scan(ctx context.Context, id segment.ID, stores []string, want ids.Set, fn func(run uint32, e parcel.Stored) error) error
	Put(ctx context.Context, kind segment.Kind, name uint64, write func(add func(*parcel.Parcel) error) error) (segment.ID, []string, error)
}

// Config is what stage two needs of its node.
type Config struct {
	Node    site.Node
	Control Ledger
	Stores  Stores
	Workers int
	Metrics *telemetry.Set
}

// Menus is those that a node can run, and those that it cannot.
type Menus interface {
	Get(ctx context.Context, version string) (*menu.Menu, error)
	Refused() (versions []string)
}

// Runner does one task after another.
type Runner struct {
	Config
	Clock    pace.Clock
	Menus    Menus
	Pipeline *judge.Pipeline // its Progress counts the runner's reading and writing too
	// Judge is the pipeline's.
	Judge func(ctx context.Context, produce func(add func(judge.Case) error) error, consume func(judge.Judged)) error

	step atomic.Value // an api.Step
}

// Run does tasks until ctx ends, and then returns nil. It fails only if it
// cannot start its judging processes.
func Run(ctx context.Context, config Config) error {
	chunks := append(slices.Repeat([]int{min(config.Workers, 16) + 2}, tasksAtOnce), 1)
	pipelines, err := judge.NewPipelines(judge.PoolConfig{Workers: config.Workers, Idle: true, Metrics: config.Metrics}, chunks...)
	if err != nil {
		return fmt.Errorf("stage two: %w", err)
	}
	pipelines.All[tasksAtOnce].Isolate = true
	ms := &menus{control: config.Control, metrics: config.Metrics, runnable: map[string]*menu.Menu{}, refusals: map[string]string{}}
	var running sync.WaitGroup
	running.Go(func() { ms.answerControl(ctx) })
	for _, pipeline := range pipelines.All {
		r := &Runner{Config: config, Clock: pace.System, Menus: ms, Pipeline: pipeline, Judge: pipeline.Judge}
		running.Go(func() { r.Run(ctx) })
	}
	running.Wait()
	return pipelines.Close()
}

// Run takes leases until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	for ctx.Err() == nil {
		task, err := r.Control.Lease(ctx, api.LeaseRequest{Node: r.Node.Name(), Suspects: r.Pipeline.Isolate, Refused: r.Menus.Refused()})
		if task != nil && err == nil {
			err = r.doLeased(ctx, task)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("stage two will try again", "error", err)
			r.Clock.Wait(ctx, troublePause, nil)
		}
	}
}

// doLeased does a task while renewing its lease, and commits it or gives it back.
func (r *Runner) doLeased(ctx context.Context, task *api.Task) error {
	leased, end := context.WithCancelCause(ctx)
	defer end(nil)
	r.enter(api.Reading)
	r.Clock.Group().Go(func() { end(r.renew(leased, task.Lease)) })

	commit, err := r.do(leased, task)
	if err == nil {
		r.enter(api.Committing)
		// Not under leased: the commit itself ends the lease.
		return r.Control.Commit(ctx, commit)
	}
	if leased.Err() != nil {
		return fmt.Errorf("%s task %x: %w", task.Kind, task.Lease, context.Cause(leased))
	}
	failure := api.Failure{Lease: task.Lease, Reason: err.Error()}
	if crashes, ok := errors.AsType[crashesError](err); ok {
		failure.Crashes = crashes
		return r.Control.Fail(ctx, failure)
	}
	if refusal, ok := errors.AsType[refusalError](err); ok {
		failure.Menu = refusal.version
	}
	return errors.Join(fmt.Errorf("%s task %x: %w", task.Kind, task.Lease, err), r.Control.Fail(ctx, failure))
}

// do writes a task's output to two racks, and returns the commit that makes it count.
func (r *Runner) do(ctx context.Context, task *api.Task) (api.Commit, error) {
	switch {
	case task.Kind == api.Judge && len(task.Inputs) == 1:
		return r.judge(ctx, task)
	case task.Kind == api.Archive:
		return r.archive(ctx, task)
	}
	return api.Commit{}, fmt.Errorf("this binary cannot do a %q task with %d inputs", task.Kind, len(task.Inputs))
}

func (r *Runner) enter(step api.Step) {
	r.step.Store(step)
	r.advance()
}

func (r *Runner) advance() { r.Pipeline.Progress.Add(1) }

// renew returns when the lease is lost or ctx ends. While control is out of
// reach the work goes on, since only the commit needs a live lease.
func (r *Runner) renew(ctx context.Context, lease uint64) error {
	for r.Clock.Wait(ctx, api.RenewPeriod, nil) {
		renewal := api.Renewal{Lease: lease, Progress: r.Pipeline.Progress.Load(), Step: r.step.Load().(api.Step)}
		if renewal.Step == api.Judging && !r.Pipeline.Waiting() {
			renewal.Step = api.Reading
		}
		if err := r.Control.Renew(ctx, renewal); errors.Is(err, api.ErrLeaseLost) {
			return err
		}
	}
	return ctx.Err()
}
