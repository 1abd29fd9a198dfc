package control

// A node counts as alive for seconds after it has died, and hears of a fill only with its next heartbeat. So a start
// listens twice: to all nodes before the fill is recorded, and to the readouts before the caller is told of it.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

const startPoll = 10 * time.Millisecond

// startHeard starts a run, and succeeds only once its beam no longer needs control.
func (l *leader) startHeard(c caller, request userapi.StartRun) (model.Run, error) {
	if request.Next { // which changes no orders
		return l.startRun(c, request)
	}
	for asked := time.Now(); l.roster.someDue(asked, time.Now()) && pace.Sleep(c.ctx, startPoll); {
	}
	run, err := l.startRun(c, request)
	if err != nil || run.Ended {
		return run, err
	}
	readouts, version := l.readoutsInUse()
	for giveUp := time.Now().Add(userapi.MenuWait); !l.roster.mostKnow(readouts, run, version, time.Now()); {
		if time.Now().After(giveUp) || !pace.Sleep(c.ctx, startPoll) {
			return model.Run{}, rpc.ErrNotReady.With("run %d is recorded, but too few readouts have heard of it yet", run.Number).InDoubt()
		}
		select {
		case <-l.ended:
			return model.Run{}, rpc.ErrNotLeader
		default:
		}
	}
	return run, nil
}

// readoutsInUse returns the readouts that are present and have unmasked boards, and the version of the orders.
func (l *leader) readoutsInUse() (readouts []ledger.Member, version uint64) {
	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		orders := lg.Orders()
		version, readouts = orders.Version, slices.DeleteFunc(lg.Members(), func(m ledger.Member) bool {
			return m.Node.Role != site.Readout || m.Standing != model.Present || model.AllMasked(m.Node, orders.Masked)
		})
	})
	return readouts, version
}

// mostKnow reports whether most of the readouts that control hears have the orders of a run, from control or from a peer.
// The dispatcher takes newer orders from any readout that it calls, and passes them on to all other nodes.
func (r *roster) mostKnow(readouts []ledger.Member, run model.Run, version uint64, now time.Time) bool {
	var heard, knowing int
	for _, p := range r.pulses(readouts) {
		if p.Heartbeat == nil || r.Late(p, now) {
			continue
		}
		if heard++; p.Seen == version || p.Knows.Fill.FirstRun() >= run.Number {
			knowing++
		}
	}
	return 2*knowing > heard || len(readouts) == 0
}
