package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

func (l *leader) heartbeat(c caller, beat nodeapi.Heartbeat) (orders *model.Orders, err error) {
	if err := beat.Unpack(); err != nil {
		return nil, rpc.ErrInvalid.With("%s: %v", beat.Node.Name(), err)
	}
	l.heedStrays(&beat, time.Now())
	var v verdict
	l.applyInTurn(&l.heartbeatTurn, func(lg *ledger.Ledger, now time.Time) {
		if v = l.admitProgram(lg, &beat, now); v.misfit != nil {
			beat.Ready, beat.Obstacle = false, &model.Obstacle{Cause: v.misfit.Error(), Lasting: true}
		}
		if v.refused {
			return
		}
		lg.Heard(&beat, now)
		lg.NoteLacking(&beat, now)
		lg.NoteLoads(beat.Loads, now)
		orders = l.withRevocations(lg, &beat, lg.OrdersFor(beat.Seen), now)
	})
	if l.roster.noteFit(&beat, v, time.Now()); !v.stranger {
		l.roster.hear(beat, time.Now())
		l.monitor.Hear(beat, time.Now())
	}
	switch {
	case v.renumber != nil:
		return tell(l, c, &model.Orders{Protocol: nodeapi.Protocol, Renumber: v.renumber})
	case v.refused:
		return nil, v.misfit
	}
	if receipt := l.hearSamples(&beat); orders == nil {
		return receipt, nil
	}
	return tell(l, c, orders) // a receipt can wait for the next heartbeat
}

func (l *leader) reportBlocks(c caller, report nodeapi.BlockReport) (uint64, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (uint64, error) {
		return lg.ReportBlocks(report, now)
	})
}

// maxPending keeps a commit well within quorum.MaxCommitBytes when a whole rack
// returns with its inventories.
const maxPending = 50_000

func (l *leader) storeSync(c caller, sync nodeapi.StoreSync) (nodeapi.StoreOrders, error) {
	return onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (nodeapi.StoreOrders, error) {
		if lg.Pending() >= maxPending {
			return nodeapi.StoreOrders{}, ledger.ErrAgain
		}
		return lg.StoreSync(sync, now)
	})
}

// suspectsPoll is how often a waiting request for suspects checks for a task. Suspects are rare and not urgent, so
// nobody wakes such a request.
const suspectsPoll = time.Second

// lease waits for a task. Callers queue on tasksWaiting, so a new task wakes one
// or two of them, and not the whole farm.
func (l *leader) lease(c caller, request nodeapi.LeaseRequest) (*nodeapi.Task, error) {
	timeout := time.NewTimer(nodeapi.LeaseWaitFor(len(l.site.Nodes)))
	defer timeout.Stop()
	for {
		var task *nodeapi.Task
		var passedOver bool
		l.applyInTurn(&l.farmTurn, func(lg *ledger.Ledger, now time.Time) {
			task = lg.Lease(request, now)
			passedOver = lg.HasTasks()
		})
		if task != nil {
			return tell(l, c, task)
		}
		wake, retry := l.tasksWaiting, (<-chan time.Time)(nil)
		if request.Suspects {
			wake, retry = nil, time.After(suspectsPoll)
		} else if passedOver { // the tasks are not for this node, which would only wake itself
			wake, retry = nil, time.After(ledger.TickPeriod)
		}
		select {
		case <-wake:
		case <-retry:
		case <-timeout.C:
			return nil, nil
		case <-l.ended:
			return nil, rpc.ErrNotLeader
		case <-c.ctx.Done():
			return nil, c.ctx.Err()
		}
	}
}

// renew does not wait for a commit. A renewal promises nothing, because it is the task's final commit that is fenced.
func (l *leader) renew(_ caller, renewals []nodeapi.Renewal) (lost []uint64, _ error) {
	l.applyInTurn(&l.farmTurn, func(lg *ledger.Ledger, now time.Time) {
		for _, renewal := range renewals {
			if lg.Renew(renewal, now) != nil {
				lost = append(lost, renewal.Lease)
			}
		}
	})
	return lost, nil
}

func (l *leader) commit(c caller, commit nodeapi.Commit) (rpc.None, error) {
	return onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		return rpc.None{}, lg.Commit(commit, now)
	})
}

func (l *leader) fail(c caller, failure nodeapi.Failure) (rpc.None, error) {
	l.log.Info("task failed", "lease", failure.Lease, "reason", failure.Reason, "crashes", len(failure.Crashes))
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		lg.Fail(failure, now)
		return rpc.None{}, nil
	})
}
