package readout

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/readout/plan"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
	"valmont.example/kestrel/internal/util/pace"
)

const stepEvery = 100 * time.Millisecond

// view is the keeper's state at one moment, published after its record was synced.
type view struct {
	plan.Record
	callees      plan.Callees
	leading      bool
	settledBelow uint64        // use agreement.blockLimit
	superseded   chan struct{} // closed when there is a newer view
}

// agreement runs a plan.Keeper on the disk and the network.
type agreement struct {
	node.Env
	intake  *intake
	current atomic.Pointer[view]
	nudges  []chan struct{} // by readout: call it now
	copyDue chan struct{}   // call control now

	mu      sync.Mutex
	keeper  *plan.Keeper
	unsaved bool

	// An edit is for a block beyond the head that the keeper saw, but the head moves
	// on while the edit is synced. So edits take effect here, at once, as a barrier.
	editing sync.Mutex // held from reading the head to setting edited, and never for I/O
	edited  plan.Plan
}

func newAgreement(env node.Env, in *intake) (*agreement, error) {
	record, err := loadRecord(env.Dir)
	if errors.Is(err, errRecordDamaged) {
		env.Log.Error("taking the plan from the other readouts", "error", err)
	} else if err != nil {
		return nil, err
	}
	readouts := len(env.Site.Of(site.Readout))
	a := &agreement{Env: env, intake: in, copyDue: make(chan struct{}, 1), edited: record.Plan, keeper: plan.NewKeeper(time.Now(), env.Node.Index, readouts, env.Boot, record)}
	a.current.Store(&view{Record: record, callees: plan.Nobody, superseded: make(chan struct{})})
	for range readouts {
		a.nudges = append(a.nudges, make(chan struct{}, 1))
	}
	return a, nil
}

func (a *agreement) view() *view { return a.current.Load() }

// blockLimit is the first block that may not be given out under v's
// plan. It holds for any head that was read before the call.
func (a *agreement) blockLimit(v *view) uint64 {
	a.editing.Lock()
	defer a.editing.Unlock()
	if seen := len(v.Plan.Settings); a.edited.Run.Number == v.Plan.Run.Number && len(a.edited.Settings) > seen {
		return min(v.settledBelow, a.edited.Settings[seen].FromBlock)
	}
	return v.settledBelow
}

// overran reports whether a head, read before the call, will move back to the run's stop.
func (a *agreement) overran(run uint32, head hold.Head) bool {
	a.editing.Lock()
	defer a.editing.Unlock()
	return !head.Ended && a.edited.Overran(run, head.BeamNs)
}

// reportable is the plan, the first of its blocks that the ledger may not be told
// of, and whether it may be told of the run's end.
func (a *agreement) reportable() (p *plan.Plan, limit uint64, end bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return &a.view().Plan, a.keeper.ReportLimit(), a.keeper.EndAgreed()
}

// update applies change to the keeper, lets it step, syncs its record and publishes the result.
func (a *agreement) update(change func(k *plan.Keeper, now time.Time)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, k, old := time.Now(), a.keeper, a.view()
	change(k, now)
	a.editing.Lock()
	k.Step(now, a.intake.progress())
	a.edited = k.Record().Plan
	a.editing.Unlock()
	v := &view{Record: k.Record(), callees: k.Callees(), leading: k.Leading(), settledBelow: k.BlockLimit()}
	rewritten := v.Promised != old.Promised || v.Plan.Stamp != old.Plan.Stamp || v.Informed != old.Informed
	if rewritten || a.unsaved {
		a.save(v.Record)
	}
	if rewritten || v.callees != old.callees || v.leading != old.leading || v.settledBelow != old.settledBelow {
		v.superseded = make(chan struct{})
		a.current.Store(v)
		close(old.superseded)
	}
	if rewritten {
		a.nudge()
	}
	if k.ControlDue() {
		signal(a.copyDue)
	}
}

// save syncs the record. A readout whose disk fails goes on like one whose disk
// was wiped: the others keep the plan, and the beam is not stopped for it.
func (a *agreement) save(record plan.Record) {
	err := saveRecord(a.Dir, record)
	if err != nil && !a.unsaved {
		a.Log.Error("cannot write the plan; only the other readouts will remember it", "error", err)
	}
	a.unsaved = err != nil
}

// nudge has every readout called now.
func (a *agreement) nudge() {
	for _, n := range a.nudges {
		signal(n)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// callControl keeps control's copy of the plan in step, and fetches it when the keeper needs it.
func (a *agreement) callControl(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.copyDue:
		}
		a.mu.Lock()
		call, due := a.keeper.CallControl()
		a.mu.Unlock()
		if !due {
			continue
		}
		if kept, err := a.Control.KeepPlan(ctx, call.PlanCopy); err == nil {
			a.update(func(k *plan.Keeper, _ time.Time) { k.HearControl(call, kept) })
		} else if pace.Sleep(ctx, stepEvery) {
			a.Log.Warn("cannot compare the plan with control's copy", "error", err)
		}
	}
}

func (a *agreement) obey(orders api.Orders) {
	a.update(func(k *plan.Keeper, _ time.Time) { k.Obey(orders) })
}

// run steps the keeper, and calls the other readouts for as long as it asks for that.
func (a *agreement) run(ctx context.Context) {
	var callers sync.WaitGroup
	defer callers.Wait()
	for ctx.Err() == nil {
		callees, pause := a.view().callees, 50*time.Millisecond
		if callees != plan.Everybody { // all the other readouts may be calling the same one
			pause = time.Second
		}
		calls, stop := context.WithCancel(ctx)
		for _, peer := range a.Site.Of(site.Readout) {
			if peer.Index != a.Node.Index && callees.Has(peer.Index) {
				callers.Go(func() { pace.Repeat(calls, pause, func(ctx context.Context) { _ = a.call(ctx, peer) }) })
			}
		}
		for a.view().callees == callees && ctx.Err() == nil {
			a.update(func(k *plan.Keeper, now time.Time) { a.Metrics.Gauge("uncalled_s").Set(k.Uncalled(now).Seconds()) })
			pace.Sleep(ctx, stepEvery)
		}
		stop()
	}
}

// call keeps one readout in step until the connection fails.
func (a *agreement) call(ctx context.Context, peer site.Node) error {
	conn, err := wire.Dial(ctx, a.Node, peer, a.Credentials.DataKey, wire.Hello{Purpose: wire.ForPlans})
	if err != nil {
		return err
	}
	in := wire.NewReader(conn)
	// The period keeps the dispatcher's calls to about 500 a second on the largest site.
	period := time.NewTicker(max(2*stepEvery, time.Duration(len(a.nudges))*2*time.Millisecond))
	defer period.Stop()
	for {
		call, calling := a.syncFor(peer.Index)
		if !calling {
			return nil
		}
		if err := errors.Join(wire.Send(conn, wire.JSON(wire.KindSync, call), callTimeout), conn.SetReadDeadline(time.Now().Add(callTimeout))); err != nil {
			return err
		}
		status, err := wire.ReadJSON[plan.Status](in, wire.KindStatus)
		if err != nil {
			return err
		}
		a.intake.release(status.Progress.Run, status.Progress.Released)
		a.update(func(k *plan.Keeper, now time.Time) { k.Hear(now, peer.Index, status) })
		if v := a.view(); v.leading && call.Plan == nil && status.Stamp != v.Plan.Stamp {
			continue
		}
		select {
		case <-ctx.Done():
			return nil
		case <-period.C:
		case <-a.nudges[peer.Index]:
		}
	}
}

func (a *agreement) syncFor(readout int) (plan.Sync, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	call := a.keeper.SyncFor(readout)
	call.Progress = a.intake.progress()
	return call, a.keeper.Callees().Has(readout)
}

// serve answers a dispatcher's calls.
func (a *agreement) serve(conn net.Conn, in *wire.Reader) error {
	for {
		call, err := wire.ReadJSON[plan.Sync](in, wire.KindSync)
		if err != nil {
			return err
		}
		a.intake.release(call.Progress.Run, call.Progress.Released)
		var status plan.Status
		a.update(func(k *plan.Keeper, now time.Time) { status = k.Answer(now, call) })
		// Read after the promise is published, so that it covers every grant answered before it.
		status.Progress = a.intake.progress()
		if err := wire.Send(conn, wire.JSON(wire.KindStatus, status), callTimeout); err != nil {
			return err
		}
	}
}
