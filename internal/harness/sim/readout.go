package sim

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/plan"
)

// This file mirrors readout/agreement.go, intake.go and grants.go.

// view is the keeper's state at one moment, published after its record was synced.
type view struct {
	plan.Record
	callees      plan.Callees
	leading      bool
	settledBelow uint64
}

type readout struct {
	*process
	started time.Time
	keeper  *plan.Keeper
	view    view
	edited  plan.Plan
	syncing bool     // the keeper's lock is held for an fsync
	waiting []func() // for that lock
	calls   []bool   // by readout: one is under way
	nudged  []bool
	copying bool     // a call to control is under way
	holding *holding // nil between runs
	session *session // nil unless it dispatches
}

func startReadout(p *process) {
	record, n := p.readoutDisk.record, len(p.readouts)
	r := &readout{
		process: p, started: p.wallClock(), view: view{Record: record, callees: plan.Nobody}, edited: record.Plan,
		keeper: plan.NewKeeper(p.wallClock(), p.node.Index, n, p.id, record), calls: make([]bool, n), nudged: make([]bool, n),
	}
	p.readout = r
	r.soon(r.followPlan)
	r.every(100*time.Millisecond, func() bool {
		if !r.syncing {
			r.update(func(*plan.Keeper, time.Time) {}, func() {})
		}
		return true
	})
	r.every(200*time.Millisecond, func() bool { r.callAll(false); return true })
	r.heartbeat(0)
}

func (r *readout) heartbeat(seen uint64) {
	ask(r.process, func(l *ledger.Ledger, _ time.Time) (*api.Orders, error) { return l.Orders(), nil }, func(orders *api.Orders, _ error) {
		next := func() {
			r.after(r.between(190*time.Millisecond, 250*time.Millisecond), func() { r.heartbeat(orders.Version) })
		}
		if orders.Version == seen {
			next()
			return
		}
		r.update(func(k *plan.Keeper, _ time.Time) { k.Obey(*orders) }, next)
	})
}

func (r *readout) blockLimit(v *view) uint64 {
	if seen := len(v.Plan.Settings); r.edited.Run.Number == v.Plan.Run.Number && len(r.edited.Settings) > seen {
		return min(v.settledBelow, r.edited.Settings[seen].FromBlock)
	}
	return v.settledBelow
}

func (r *readout) locked(do func()) {
	if r.syncing {
		r.waiting = append(r.waiting, do)
	} else {
		do()
	}
}

// update applies change to the keeper, lets it step, syncs its record and publishes the result.
func (r *readout) update(change func(k *plan.Keeper, now time.Time), then func()) {
	r.locked(func() {
		k := r.keeper
		change(k, r.wallClock())
		k.Step(r.wallClock(), r.progress())
		r.edited = k.Record().Plan
		if k.ControlDue() && !r.copying {
			r.copying = true
			r.soon(func() { r.locked(r.callControl) })
		}
		v := view{Record: k.Record(), callees: k.Callees(), leading: k.Leading(), settledBelow: k.BlockLimit()}
		if v.Promised == r.view.Promised && v.Plan.Stamp == r.view.Plan.Stamp && v.Informed == r.view.Informed {
			if v.callees != r.view.callees || v.leading != r.view.leading || v.settledBelow != r.view.settledBelow {
				r.publish(v)
			}
			then()
			return
		}
		r.save(v, then)
	})
}

func (r *readout) callControl() {
	call, due := r.keeper.CallControl()
	if r.copying = due; !due {
		return
	}
	sent, answered := r.keeper.Record().Plan, false
	r.after(longestFault, func() { r.checker.controlMissed = r.checker.controlMissed || !answered })
	ask(r.process, func(l *ledger.Ledger, _ time.Time) (api.PlanCopy, error) { return l.KeepPlan(call.PlanCopy), nil }, func(kept api.PlanCopy, _ error) {
		if answered = true; call.Plan != nil {
			r.checker.planKept(sent)
		}
		r.update(func(k *plan.Keeper, _ time.Time) { r.copying = false; k.HearControl(call, kept) }, func() {})
	})
}

func (r *readout) save(v view, then func()) {
	r.syncing = true
	r.after(r.syncTime(), func() {
		r.readoutDisk.record = v.Record
		r.soon(func() {
			r.syncing = false
			r.publish(v)
			then()
			waiting := r.waiting
			r.waiting = nil
			for _, do := range waiting {
				r.locked(do)
			}
			r.callAll(true)
		})
	})
}

func (r *readout) publish(v view) {
	r.view = v
	r.logf("promised %x, leading %v below %d; plan %x: run %d %v, absent %v, stop %d, finished %v", v.Promised, v.leading, int64(v.settledBelow),
		v.Plan.Stamp, v.Plan.Run.Number, v.Plan.Settings, v.Plan.Absent, v.Plan.StopBlock, v.Plan.Finished)
	r.soon(r.followPlan)
	r.soon(r.hostDispatcher)
}

func (r *readout) callAll(nudge bool) {
	for i := range r.calls {
		if r.calls[i] {
			r.nudged[i] = r.nudged[i] || nudge
		} else if i != r.node.Index && r.view.callees.Has(i) {
			r.calls[i] = true
			r.locked(func() { r.call(i) })
		}
	}
}

func (r *readout) call(peer int) {
	if r.calls[peer], r.nudged[peer] = r.keeper.Callees().Has(peer), false; !r.calls[peer] {
		return
	}
	sync := r.keeper.SyncFor(peer)
	sync.Progress = r.progress()
	serve := func(p *process, reply func(plan.Status)) { p.readout.serve(sync, reply) }
	call(r.process, r.readouts[peer], 2*time.Second, serve, func(status plan.Status, ok bool) {
		if !ok {
			r.calls[peer] = false
			return
		}
		r.release(status.Progress.Run, status.Progress.Released)
		hear := func(k *plan.Keeper, now time.Time) {
			if k.Hear(now, peer, status); status.Blank && k.Leading() && !k.SyncFor(peer).Vouched {
				r.seen["takeover put off"]++
			}
		}
		r.update(hear, func() {
			if r.calls[peer] = r.nudged[peer] || r.view.leading && sync.Plan == nil && status.Stamp != r.view.Plan.Stamp; r.calls[peer] {
				r.locked(func() { r.call(peer) })
			}
		})
	})
}

func (r *readout) serve(sync plan.Sync, reply func(plan.Status)) {
	r.release(sync.Progress.Run, sync.Progress.Released)
	var status plan.Status
	r.update(func(k *plan.Keeper, now time.Time) { status = k.Answer(now, sync) }, func() {
		status.Progress = r.progress()
		reply(status)
	})
}

// holdingOf is the run's holding, or nil.
func (r *readout) holdingOf(run uint32) *holding {
	if h := r.holding; h != nil && h.run.Number == run {
		return h
	}
	return nil
}

func (r *readout) progress() plan.Progress {
	h := r.holding
	if h == nil {
		return plan.Progress{}
	}
	head := h.book.Head
	return plan.Progress{
		Run: h.run.Number, NextID: head.NextID, BeamNs: head.BeamNs, Ended: head.Ended,
		SpillFill: h.spillFill(), Released: h.book.Released.Clone(),
	}
}

func (r *readout) release(run uint32, durable ids.Set) {
	if h := r.holdingOf(run); h != nil {
		h.release(durable)
	}
}

// followPlan holds the run that the plan names.
func (r *readout) followPlan() {
	if p := &r.view.Plan; !p.Active() {
		r.holding = nil
	} else if r.holdingOf(p.Run.Number) == nil {
		r.holding = r.openHolding(p.Run)
	}
}

func (r *readout) answer(g wire.Grant) wire.Piece {
	if g.Release.Serial != 0 {
		durable, _, err := g.Release.Decode()
		if err != nil {
			r.failf("a release does not decode: %v", err)
		}
		r.release(g.Run, durable)
	}
	v, h := &r.view, r.holdingOf(g.Run)
	switch {
	case plan.Term(g.Term) < v.Promised || g.Run < v.Plan.Run.Number || g.Run == v.Plan.Run.Number && v.Plan.Finished:
		r.seen["deposed grant"]++
		return wire.Piece{Answer: wire.Deposed}
	case h == nil || !v.Informed || !h.book.Head.Ended && h.book.Head.NextID < g.Range.End:
		return wire.Piece{Answer: wire.NotYet}
	case h.book.Released.Overlaps(g.Range):
		r.seen["grant of released events"]++
		return wire.Piece{Answer: wire.Released, Released: h.book.Released.Clone()}
	}
	return wire.Piece{Answer: wire.Sent, Index: h.index(g.Range)}
}
