package control

import (
	"context"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// This file has the calls that take nodes out of use for maintenance. oktostop.go decides whether the site can spare them.

func (l *leader) okToStop(c caller, nodes userapi.NodeSelection) (userapi.StopVerdict, error) {
	roll, status := l.callRoll(c.ctx), l.look()
	return onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.StopVerdict, error) {
		return mayStop(roll, status, lg, nodes, now)
	})
}

// drain makes its check and its change in one step, so two operators cannot each take one of two racks.
func (l *leader) drain(c caller, request userapi.DrainNodes) (userapi.StopVerdict, error) {
	if request.For == 0 {
		request.For = userapi.DefaultDrain
	}
	roll, status := l.callRoll(c.ctx), l.look()
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.StopVerdict, error) {
		verdict, err := mayStop(roll, status, lg, request.NodeSelection, now)
		if prolongs := !verdict.DrainedUntil.IsZero(); err != nil || !verdict.OK && !request.Force && !prolongs {
			return verdict, err
		}
		_, err = ledger.Once(lg, c.command, func() (rpc.None, error) { return rpc.None{}, lg.Drain(c.who, verdict.Nodes, request.For, now) })
		if err != nil {
			return verdict, err
		}
		return mayStop(roll, status, lg, request.NodeSelection, now)
	})
}

func (l *leader) resume(c caller, request userapi.ResumeNodes) (userapi.NodeNames, error) {
	roll := l.callRoll(c.ctx)
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (reply userapi.NodeNames, _ error) {
		chosen, err := roll.choose(lg.Members(), request.NodeSelection)
		if err != nil {
			return reply, err
		}
		reply.Nodes = namesOf(chosen)
		_, err = ledger.Once(lg, c.command, func() (rpc.None, error) {
			if err := roll.checkNotExpired(chosen); err != nil && request.Restarted {
				return rpc.None{}, err
			}
			down := namesWhere(chosen, func(m ledger.Member) bool { return roll.awaited(m, request.Restarted) })
			if len(down) > 0 && !request.Force {
				return rpc.None{}, rpc.ErrNotReady.With("not back yet: %s. The drain goes on. To end it without them, so that repair replaces any copies that they hold, "+
					"add --force (`force` in the API)", view.SomeOf(down))
			}
			return rpc.None{}, lg.Resume(c.who, reply.Nodes, now)
		})
		return reply, err
	})
}

// checkNotExpired fails if some nodes are down and none is drained. A script must not take that for a finished reboot.
func (c rollCall) checkNotExpired(chosen []ledger.Member) error {
	down := namesWhere(chosen, func(m ledger.Member) bool {
		return m.Standing == model.Present && !c.answered(m)
	})
	if len(down) == 0 || slices.ContainsFunc(chosen, func(m ledger.Member) bool { return m.Drain.InForce() }) {
		return nil
	}
	return rpc.ErrConflict.With("down, and not drained: %s. If there was a drain, it has ended; see `kestrel history`", view.SomeOf(down))
}

// awaited reports whether a drained node has yet to come back. A farm node is never ready while it is drained, and a
// store with a bad disk is as far back as it will get. A control node is back only once it has joined the quorum.
// A node that has come back with the wrong site file is not, so that a rolling restart stops at the first such machine.
func (c rollCall) awaited(m ledger.Member, restarted bool) bool {
	p, answered := c.Heard(m.Node.Name())
	back := answered && !c.Works(m.Node.Name()).Has(health.Refusing) && (p.Ready || m.Node.Role != site.Control) && (!restarted || p.Boot != m.Drain.Boot)
	return !back && m.Drain.InForce() && !m.Drain.WasDown && m.Standing == model.Present
}

func (l *leader) forget(c caller, nodes userapi.NodeSelection) (userapi.NodeNames, error) {
	roll := l.callRoll(c.ctx)
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (reply userapi.NodeNames, _ error) {
		chosen, err := roll.choose(lg.Members(), nodes)
		if err != nil {
			return reply, err
		}
		running := namesWhere(chosen, roll.answered)
		if len(running) > 0 {
			return reply, rpc.ErrConflict.With("still running: %s. Only a node that has left the site can be forgotten", view.SomeOf(running))
		}
		reply.Nodes = namesOf(chosen)
		return reply, lg.Forget(c.who, reply.Nodes, now)
	})
}

// tend does the upkeep that rests on the status.
func (l *leader) tend(status model.Status) {
	l.measureDemand(status)
	l.giveWayIfDrained(status)
}

// giveWayIfDrained has another control node lead, if this one is drained and the other is not.
func (l *leader) giveWayIfDrained(status model.Status) {
	drained := slices.ContainsFunc(status.Nodes, func(n model.NodeStatus) bool { return n.Name == l.name && n.Drain.InForce() })
	heirs := slices.DeleteFunc(slices.Clone(status.Nodes), func(n model.NodeStatus) bool {
		return n.Role != site.Control || !n.Ready || n.Drain.InForce() || n.SilentS > l.roster.LateAfter.Seconds()
	})
	if !drained || len(heirs) == 0 {
		return
	}
	l.log.Info("handing over, since this member is drained", "to", heirs[0].Name)
	ctx, cancel := context.WithTimeout(context.Background(), handOverWithin)
	defer cancel()
	if err := l.handovers.to(ctx, heirs[0].Name); err != nil {
		l.log.Warn("cannot hand over", "to", heirs[0].Name, "error", err)
	}
}
