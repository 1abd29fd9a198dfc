package control

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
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

// withoutMaskable leaves the dead readouts out of the members that a fill's start waits for, if the site's auto_mask may mask
// them all. It masks nothing itself: the policy does so under beam, by its usual rules.
func (l *leader) withoutMaskable(needed []ledger.Member, orders *model.Orders, now time.Time) []ledger.Member {
	policy := l.site.AutoMask
	if policy == nil {
		return needed
	}
	var rest []ledger.Member
	var boards parcel.Set
	for i, p := range l.roster.pulses(needed) {
		if m := needed[i]; m.Node.Role == site.Readout && now.Sub(cmp.Or(p.at, l.roster.began)) >= deadAtStartAfter {
			boards = boards.Union(model.BoardsOf(m.Node).Minus(orders.Masked))
		} else {
			rest = append(rest, m)
		}
	}
	if boards.Union(orders.AutoMasked).Len() > policy.AtMost || slices.ContainsFunc(policy.Never, boards.Has) ||
		boards.Union(orders.Masked).Len() >= l.site.Boards() {
		return needed
	}
	return rest
}
