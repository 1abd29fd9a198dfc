package readout

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/readout/succession"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// saveAgainAfter is the pause after a failed write of the state file.
const saveAgainAfter = 500 * time.Millisecond

// duty runs a succession.Node on the clock, the disk and the network.
type duty struct {
	node.Env
	state            atomic.Pointer[succession.State]     // for grants, which take no lock
	reopen           atomic.Pointer[succession.WrongHead] // until it has been done
	saveDue, takeDue wakeUp
	callDue          []wakeUp                               // by readout
	heard            chan func(*succession.Node, time.Time) // from builders, in order
	setup            *wire.Setup
	setupFrame       []byte

	mu       sync.Mutex
	node     *succession.Node
	edit     uint64 // of state
	outboxes map[*dispatch.Builder]*wire.Outbox
}

// wakeUp wakes one goroutine, once however often it is asked to.
type wakeUp chan struct{}

func (w wakeUp) ask() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// await reports whether it was asked before ctx ended.
func (w wakeUp) await(ctx context.Context) bool {
	select {
	case <-w:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func newDuty(env node.Env, buffers succession.Buffers) *duty {
	state, err := LoadState(env.Dir)
	if err != nil {
		env.Log.Error("taking the orders from control or the dispatcher", "error", err)
	}
	readouts := env.Site.Of(site.Readout)
	d := &duty{Env: env, saveDue: make(wakeUp, 1), takeDue: make(wakeUp, 1), outboxes: map[*dispatch.Builder]*wire.Outbox{}}
	d.heard = make(chan func(*succession.Node, time.Time), heardQueue)
	d.node = succession.New(time.Now(), succession.Config{
		Self: env.Node.Index, Addr: env.Node.DataAddr(), Readouts: readouts, Farm: len(env.Site.Of(site.Farm)), Boot: env.Boot, Buffers: buffers,
		Dispatch: dispatch.Config{
			Timing: dispatch.TimingFor(len(readouts), env.Site.ReadoutBuffer), Readouts: len(readouts), EventBytes: env.Site.EventBytes(),
			SpillBytes: env.Site.UsableSpillBytes(readouts),
		},
	}, state)
	for range readouts {
		d.callDue = append(d.callDue, make(wakeUp, 1))
	}
	d.state.Store(&state)
	d.takeDue.ask()
	return d
}

// act calls change on the node, and then does all that has become due.
func (d *duty) act(change func(n *succession.Node, now time.Time)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change(d.node, time.Now())
	if state, edit := d.node.State(); edit != d.edit {
		d.edit = edit
		d.state.Store(new(state))
		d.saveDue.ask()
		d.takeDue.ask()
	}
	out := d.node.Output()
	for i := range out.Messages {
		d.post(&out.Messages[i])
	}
	if out.CallAll {
		for _, due := range d.callDue {
			due.ask()
		}
	}
	if out.Reopen != nil {
		d.reopen.Store(out.Reopen)
		d.takeDue.ask()
	}
	if out.Retried > 0 {
		d.Metrics.Counter("retried_events").Add(int64(out.Retried))
	}
	if out.Incomplete+out.DeadTime > 0 {
		d.Metrics.Counter(telemetry.Labelled("run_incomplete", fmt.Sprint(out.Run))).Add(int64(out.Incomplete))
		d.Metrics.Counter(telemetry.Labelled("run_recorded_dead_time", fmt.Sprint(out.Run))).Add(int64(out.DeadTime))
	}
}

func (d *duty) obey(orders api.Orders) {
	d.act(func(n *succession.Node, now time.Time) { n.Obey(now, orders) })
}

func (d *duty) ready() (ready bool) {
	d.act(func(n *succession.Node, now time.Time) { ready = n.Ready(now) })
	return ready
}

// step keeps the node's time until ctx ends, and makes its calls while it dispatches. It tells heed the node's regard.
func (d *duty) step(ctx context.Context, heed func(regard succession.Regard, recent bool)) {
	var callers sync.WaitGroup
	defer callers.Wait()
	var health healthGauges
	for dispatching := false; ctx.Err() == nil; {
		calls, stop := context.WithCancel(ctx)
		period := succession.StepEvery
		if dispatching {
			d.Log.Info("dispatching")
			period = dispatch.TickEvery
			callers.Go(func() { d.reportBlocks(calls) })
			for peer := range d.callDue {
				if peer != d.Node.Index {
					callers.Go(func() { pace.Repeat(calls, redialAfter, func(ctx context.Context) { _ = d.call(ctx, peer) }) })
				}
			}
		}
		for was := dispatching; dispatching == was && pace.Sleep(ctx, pace.UntilBeat(period)); {
			var regard succession.Regard
			var recent bool
			d.act(func(n *succession.Node, now time.Time) {
				n.Step(now)
				regard, recent = n.Regard(now)
				dispatching = n.Dispatching()
				health.update(d.Env, n, now)
			})
			heed(regard, recent)
		}
		stop()
	}
}

// save keeps the state file up to date until ctx ends. A readout whose disk fails
// goes on under an alarm, and restarts like one with an old disk.
func (d *duty) save(ctx context.Context) {
	for failing := false; d.saveDue.await(ctx); {
		state := *d.state.Load()
		err := saveState(d.Dir, state)
		d.act(func(n *succession.Node, _ time.Time) { n.Saved(state, err) })
		if err != nil && !failing {
			d.Log.Error("cannot write the state file: after a restart, this readout would learn of newer orders only from control or a dispatcher", "error", err)
		}
		if failing = err != nil; failing && pace.Sleep(ctx, saveAgainAfter) {
			d.saveDue.ask()
		}
	}
}

// reportBlocks tells the ledger of the runs' blocks and ends, whenever control can be reached.
func (d *duty) reportBlocks(ctx context.Context) {
	for failing := false; pace.Sleep(ctx, succession.ReportEvery); {
		var report api.BlockReport
		var due bool
		if d.act(func(n *succession.Node, now time.Time) { report, due = n.BlockReport(now) }); !due {
			continue
		}
		lacking, err := d.Control.ReportBlocks(ctx, report)
		if err == nil {
			d.act(func(n *succession.Node, _ time.Time) { n.Reported(report.Run, lacking) })
		} else if !failing && ctx.Err() == nil {
			d.Log.Warn("cannot report blocks", "run", report.Run, "error", err)
		}
		failing = err != nil
	}
}
