package control

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// reportBoards applies the site's auto_mask, if it has one. The reply carries any new orders, because the events that wait
// for a dead readout cannot also wait for the dispatcher's next heartbeat.
func (l *leader) reportBoards(c caller, report nodeapi.BoardReport) (orders *model.Orders, _ error) {
	if l.site.AutoMask == nil {
		return nil, nil
	}
	before, err := durably(l, c, func(lg *ledger.Ledger, now time.Time) (uint64, error) {
		return lg.Orders().Version, lg.ApplyMaskPolicy(l.site.AutoMask, report, now)
	})
	if err != nil {
		return nil, err
	}
	if l.apply(func(lg *ledger.Ledger, _ time.Time) { orders = lg.OrdersFor(before) }); orders == nil {
		return nil, nil
	}
	return tell(l, c, orders)
}

// deadAtStartAfter is how long a readout must have been silent for a fill to start without it. It outlasts a restart.
const deadAtStartAfter = 20 * time.Second

// lacksOnlyNodes reports whether the ledger would start a fill for a request if the nodes were ready. It changes nothing.
// No board may be masked for a start that is then refused for what it asks.
func lacksOnlyNodes(lg *ledger.Ledger, who string, request userapi.StartRun, now time.Time) bool {
	trial := errors.New("only a trial")
	_, err := lg.StartRun(who, request, trial, now)
	return errors.Is(err, trial)
}

// withoutMaskable leaves the dead readouts out of the members that a fill's start waits for, if the site's auto_mask may mask
// them all.
//
// A readout that no builder reaches is masked now, since builders are not ready while they lack one that is unmasked. For
// any other, the policy decides under beam. Nothing is masked unless the request is acceptable and all else is ready.
func (l *leader) withoutMaskable(lg *ledger.Ledger, needed []ledger.Member, q startQuestion, acceptable bool, now time.Time) []ledger.Member {
	policy, orders := l.site.AutoMask, lg.Orders()
	if policy == nil {
		return needed
	}
	var rest []ledger.Member
	var dead []nodeapi.DeadReadout
	var boards parcel.Set
	var farm []health.Pulse
	for i, p := range l.roster.pulses(needed) {
		node, silence := needed[i].Node, now.Sub(cmp.Or(p.At, l.roster.Began))
		if node.Role == site.Readout && silence >= max(deadAtStartAfter, policy.After) {
			dead, boards = append(dead, nodeapi.DeadReadout{Index: node.Index, For: silence}), boards.Union(model.BoardsOf(node).Minus(orders.Masked))
			continue
		}
		if rest = append(rest, needed[i]); node.Role == site.Farm && p.Alive(now) {
			farm = append(farm, p)
		}
	}
	if boards.Union(orders.AutoMasked).Len() > policy.AtMost || slices.ContainsFunc(policy.Never, boards.Has) ||
		boards.Union(orders.Masked).Len() >= l.site.Boards() {
		return needed
	}
	dead = slices.DeleteFunc(dead, func(readout nodeapi.DeadReadout) bool {
		return slices.ContainsFunc(farm, func(p health.Pulse) bool { return !slices.Contains(p.Unreached, readout.Index) })
	})
	if q.toMask = dead; !acceptable || l.roster.checkReady(rest, q, now) != nil {
		return rest
	}
	if len(farm) > 0 && lg.MaskForStart(policy, dead, model.DetectorOf(l.site), now) != nil {
		return needed
	}
	return rest
}
