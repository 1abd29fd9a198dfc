package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func (l *leader) moverSync(c caller, report nodeapi.MoverReport) (nodeapi.MoverOrders, error) {
	orders, err := durably(l, c, func(lg *ledger.Ledger, now time.Time) (nodeapi.MoverOrders, error) { return lg.MoverSync(report, now) })
	if limit := l.site.Transfer.FreeAbove; orders.MayFree && limit > 0 {
		orders.Excess = l.roster.excessBytes(limit, time.Now())
	}
	return orders, err
}

// excessBytes returns how many bytes each store has above a share of its disk, for the stores that have any.
func (r *roster) excessBytes(share float64, now time.Time) map[string]int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	excess := map[string]int64{}
	for name, p := range r.nodes {
		gauges := p.Metrics.Gauges
		if over := (1-share)*gauges["disk_bytes"] - gauges["disk_free_bytes"]; over > 0 && p.Node.Role == site.Store && p.Alive(now) {
			excess[name] = int64(over)
		}
	}
	return excess
}

func (l *leader) trustDestinations(c caller, request userapi.Trust) ([]string, error) {
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) ([]string, error) {
		return lg.TrustDestinations(c.who, now, request.Replaced...)
	})
}
