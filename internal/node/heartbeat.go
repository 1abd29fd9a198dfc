package node

import (
	"context"
	"math/rand/v2"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
)

// HeartbeatPeriod keeps control's load near a thousand heartbeats a second until
// the period reaches its limit.
func HeartbeatPeriod(nodes int) time.Duration {
	return min(max(time.Duration(nodes)*time.Millisecond, 250*time.Millisecond), 2*time.Second)
}

// Heartbeats reports to control until ctx ends, and calls onOrders, from this
// goroutine, whenever the orders change. Either function may be nil. Control being
// down is not an error: the node carries on under its last orders. Each amend adds a role's own news to a heartbeat.
func (e Env) Heartbeats(ctx context.Context, ready func() bool, onOrders func(api.Orders), amend ...func(*api.Heartbeat)) {
	period := HeartbeatPeriod(len(e.Site.Nodes))
	var seen uint64
	reached := true
	for {
		beat := api.Heartbeat{Node: e.Node, Boot: e.Boot, Program: program.ID(), Ready: ready == nil || ready(), Metrics: e.Metrics.Report(), Seen: seen}
		beat.ClockNs = time.Now().UnixNano()
		if e.Node.Role == site.Store {
			beat.Revoked = e.Credentials.Revoked()
		}
		for _, add := range amend {
			add(&beat)
		}
		orders, err := e.Control.Heartbeat(ctx, beat)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && reached:
			e.Log.Warn("control takes no heartbeat; carrying on", "err", err)
		case err == nil && !reached:
			e.Log.Info("control is back")
		}
		reached = err == nil
		if err == nil && orders != nil {
			seen = orders.Version
			e.followRevoked(orders.Revoked)
			if onOrders != nil {
				onOrders(*orders)
			}
		}
		// The jitter spreads out nodes that a power cut or an election lined up.
		if !pace.Sleep(ctx, period*3/4+rand.N(period/4)) {
			return
		}
	}
}
