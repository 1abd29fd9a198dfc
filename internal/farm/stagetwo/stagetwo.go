// Package stagetwo is a farm node's background work. Under leases from the
// ledger it judges buffer segments into results, and merges results into the
// archive.
//
// Its invariant is that a task changes nothing until its commit. The inputs stay where they are until then, so a node
// that dies costs only the time that it had spent.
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

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// tasksAtOnce is the number of ordinary tasks that run at once. While one waits for a disk or the ledger, the other
	// keeps the workers busy. One more runner takes suspect events, one at a time, so they never use more than a core.
	tasksAtOnce = 2
	// stepEvents is the number of events in one step of a task's progress. The pipeline gives verdicts on up to that
	// many at once.
	stepEvents = judge.ChunkEvents
	// troublePause keeps a node that cannot work from failing every task in turn.
	troublePause = 200 * time.Millisecond
)

// Ledger is the part of an [nodeapi.Client] that stage two uses.
type Ledger interface {
	Lease(ctx context.Context, request nodeapi.LeaseRequest) (*nodeapi.Task, error)
	Renew(ctx context.Context, renewals []nodeapi.Renewal) (lost []uint64, _ error)
	RenewPeriod() time.Duration
	Commit(ctx context.Context, commit nodeapi.Commit) error
	Fail(ctx context.Context, failure nodeapi.Failure) error
	Menu(ctx context.Context, version string) (model.Menu, error)
	PayloadsOf(ctx context.Context, version string) (conditions.Sets, error)
	TryMenus(ctx context.Context, answers nodeapi.MenuAnswers) ([]string, error)
}

// Stores is the part of a store client that stage two uses.
type Stores interface {
	Sheets(ctx context.Context, id segment.ID, stores []string) ([]parcel.Sheet, error)
	Cursors(ctx context.Context, id segment.ID, stores []string, want ids.Range) ([]parcel.Cursor, error)
	Scan(ctx context.Context, id segment.ID, stores []string, want ids.Set, fn func(fill ids.Fill, e parcel.Stored) error) error
	Put(ctx context.Context, kind segment.Kind, name uint64, write func(add func(*parcel.Parcel) error) error) (segment.ID, []string, error)
}

// Config is what stage two needs of its node.
type Config struct {
	Node    site.Node
	Control Ledger
	Stores  Stores
	Workers int
	// Dir is the node's folder, in which a task sets aside the summaries that do not fit in memory.
	Dir string
	// Boards is the number in the site's detector.
	Boards int
	// SiteVersion gives the site's. If it is nil, that is the newest.
	SiteVersion func() siteversion.Version
	// Engines supplies the releases.
	Engines *engine.Host
	// StageOne sets up the menus that control asks about too, before the node says that it can run them.
	StageOne Preparer
	Metrics  *telemetry.Set
	// AwaitTurn, if set, is called before each request for an ordinary lease.
	AwaitTurn func(context.Context)
	// BufferShort is as in [judge.PoolConfig].
	BufferShort func() bool
	// Rechecker, if set, gets a sample of the decided events.
	Rechecker *judge.Rechecker
	// Histograms is as in [judge.PoolConfig].
	Histograms *judge.Histograms
}

func (c *Config) siteVersion() siteversion.Version {
	if c.SiteVersion == nil {
		return siteversion.Spoken().Newest
	}
	return c.SiteVersion()
}

// Menus gives a node the menus that it can run, and lists those that it cannot.
type Menus interface {
	Get(ctx context.Context, version string) (*menu.Menu, error)
	Refuse(judge.CannotRunError)
	Refused() (versions []string)
}

// Runner does one task after another.
type Runner struct {
	Config
	Clock    pace.Clock
	Menus    Menus
	Renewals *Renewals       // shared by the node's runners
	Pipeline *judge.Pipeline // its Progress counts the runner's reading and writing too
	// Judge is normally Pipeline.Judge. The simulation replaces it.
	Judge func(ctx context.Context, produce func(add func(judge.Case) error) error, consume func(judge.Judged)) error

	step atomic.Value // an model.Step
	// events is how many events the current task has to judge, and judged how many it has done.
	events, judged atomic.Uint64
	// count adds the task's verdicts to the node's metrics, once they are committed.
	count   func()
	scratch scratch
}

// Run does tasks until ctx ends, and then returns nil. It fails only if it
// cannot get the memory for its events.
func Run(ctx context.Context, config Config) error {
	chunks := append(slices.Repeat([]int{min(config.Workers, 16) + 2}, tasksAtOnce), 1)
	pipelines, err := judge.NewPipelines(judge.PoolConfig{
		Host: config.Engines, Workers: config.Workers, Priority: engine.IdleOnceSetUp, Metrics: config.Metrics, BufferShort: config.BufferShort,
		Histograms: config.Histograms,
	}, chunks...)
	if err != nil {
		return fmt.Errorf("stage two: %w", err)
	}
	pipelines.All[tasksAtOnce].Isolate = true
	ms := newMenus(config, config.StageOne, pipelines.Pool)
	var running sync.WaitGroup
	running.Go(func() { ms.answerControl(ctx, config.Node.Name()) })
	renewals := &Renewals{Control: config.Control, Clock: pace.System}
	running.Go(func() { renewals.Run(ctx) })
	for _, pipeline := range pipelines.All {
		r := &Runner{Config: config, Clock: pace.System, Menus: ms, Renewals: renewals, Pipeline: pipeline, Judge: pipeline.Judge}
		running.Go(func() { r.Run(ctx) })
	}
	running.Wait()
	return pipelines.Close()
}

// Run takes leases until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if r.AwaitTurn != nil && !r.Pipeline.Isolate {
			r.AwaitTurn(ctx)
		}
		task, err := r.Control.Lease(ctx, nodeapi.LeaseRequest{Node: r.Node.Name(), Suspects: r.Pipeline.Isolate, Refused: r.Menus.Refused()})
		if task != nil && err == nil {
			err = r.doLeased(ctx, task)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, rpc.ErrLeaseLost) { // another node has the task
			slog.Warn("stage two will try again", "error", err)
			r.Clock.Wait(ctx, troublePause, nil)
		}
	}
}

// doLeased does a task while renewing its lease, and commits it or gives it back.
func (r *Runner) doLeased(ctx context.Context, task *nodeapi.Task) error {
	leased, end := context.WithCancelCause(ctx)
	defer end(nil)
	r.events.Store(0)
	r.judged.Store(0)
	r.count = func() {}
	r.enter(model.Reading)
	defer r.Renewals.hold(func() nodeapi.Renewal { return r.renewal(task.Lease) }, end)()

	commit, err := r.do(leased, task)
	if err == nil {
		r.enter(model.Committing)
		// This call does not use leased, because the commit itself ends the lease.
		if err = r.Control.Commit(ctx, commit); err == nil {
			r.count()
		}
		return err
	}
	if leased.Err() != nil {
		return fmt.Errorf("%s task %x: %w", task.Kind, task.Lease, context.Cause(leased))
	}
	failure := nodeapi.Failure{Lease: task.Lease, Reason: err.Error()}
	if crashes, ok := errors.AsType[crashesError](err); ok {
		failure.Crashes = crashes
		return r.Control.Fail(ctx, failure)
	}
	if unforeseen, ok := errors.AsType[unforeseenError](err); ok {
		failure.Unforeseen = unforeseen.menu
		return r.Control.Fail(ctx, failure)
	}
	if cannot, ok := errors.AsType[judge.CannotRunError](err); ok {
		failure.Declined = engine.Declined(cannot)
		if failure.Menu = cannot.Menu; !slices.Contains(r.Menus.Refused(), cannot.Menu) {
			r.Menus.Refuse(cannot)
		}
	}
	return errors.Join(fmt.Errorf("%s task %x: %w", task.Kind, task.Lease, err), r.Control.Fail(ctx, failure))
}

// do writes a task's output to two racks, and returns the commit that makes it count.
func (r *Runner) do(ctx context.Context, task *nodeapi.Task) (nodeapi.Commit, error) {
	switch {
	case task.Kind == nodeapi.Judge && len(task.Inputs) == 1:
		return r.judge(ctx, task)
	case task.Kind == nodeapi.Archive:
		return r.archive(ctx, task)
	case task.Kind == nodeapi.Compare && len(task.Inputs) == 1+len(task.Contested):
		return r.compare(ctx, task)
	}
	return nodeapi.Commit{}, fmt.Errorf("this binary cannot do a %q task with %d inputs", task.Kind, len(task.Inputs))
}

func (r *Runner) enter(step model.Step) {
	r.step.Store(step)
	r.advance()
}

func (r *Runner) advance() { r.Pipeline.Progress.Add(1) }

// renewal says how far the present task has come.
func (r *Runner) renewal(lease uint64) nodeapi.Renewal {
	renewal := nodeapi.Renewal{Lease: lease, Progress: r.Pipeline.Progress.Load(), Step: r.step.Load().(model.Step)}
	judged := r.judged.Load()
	renewal.Done, renewal.Left = judged/stepEvents, (max(r.events.Load(), judged)-judged)/stepEvents
	if renewal.Step == model.Judging && !r.Pipeline.Waiting() {
		renewal.Step = model.Reading
	}
	return renewal
}
