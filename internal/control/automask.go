package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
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
