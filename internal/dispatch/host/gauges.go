package host

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

const gaugesEvery, traceEvery = 50 * time.Millisecond, 250 * time.Millisecond

// healthGauges publishes a dispatcher's health as the gauges from which control raises its alarms.
// A node that has never led has none of them.
type healthGauges struct {
	leading bool
	flagged map[string][]string // by family: the nodes whose gauge is 1
	updated time.Time
	traced  time.Time
}

func (g *healthGauges) update(env node.Env, n *Node, now time.Time) {
	if now.Sub(g.updated) < gaugesEvery || !g.leading && !n.Dispatching() {
		return
	}
	h := n.Health(now)
	if g.updated = now; !h.Dispatching && !g.leading {
		return
	}
	if h.Dispatching && !g.leading {
		env.Log.Info("dispatching")
	} else if !h.Dispatching {
		env.Log.Info("another node dispatches now")
	}
	g.leading = h.Dispatching
	env.Metrics.Gauge("dispatching").SetFlag(h.Dispatching)
	env.Metrics.Gauge("early_prescales").SetFlag(h.Rung.Early)
	for name, value := range map[string]float64{
		"beam_rate": h.Rate, "absent_readouts": float64(len(h.Skipped)), "prescale_level": float64(h.Rung.Level),
	} {
		env.Metrics.Gauge(name).Set(value)
	}
	if h.PrescalesAt > 0 || !h.Dispatching { // between fills, the last fill's value stands
		env.Metrics.Gauge("prescales_at").Set(h.PrescalesAt)
	}
	g.flag(env, "readout_awaited", readoutNames(h.Awaited))
	g.flag(env, "readout_skipped", readoutNames(h.Skipped))
	g.flag(env, "readout_halted", readoutNames(h.Halted))
	g.flag(env, "readout_out_of_step", readoutNames(h.OutOfStep))
	g.flag(env, "readout_slow", h.Slow)
	g.flag(env, "readout_fetched_last", h.FetchedLast)
	g.flag(env, "builder_slow", h.SlowBuilders)
	if h.Rate > 0 && now.Sub(g.traced) >= traceEvery && env.Log.Enabled(context.Background(), slog.LevelDebug) {
		g.traced = now
		env.Log.Debug("plan", n.lead.session.dispatcher.Trace()...)
	}
}

// flag sets a family's gauge to 1 for the nodes that are in some condition now, and logs the changes.
func (g *healthGauges) flag(env node.Env, family string, names []string) {
	before := g.flagged[family]
	for _, name := range slices.Concat(before, names) {
		if is := slices.Contains(names, name); is != slices.Contains(before, name) {
			env.Metrics.Gauge(telemetry.Labelled(family, name)).SetFlag(is)
			env.Log.Warn(family, "of", name, "now", is)
		}
	}
	if g.flagged == nil {
		g.flagged = map[string][]string{}
	}
	g.flagged[family] = names
}

func readoutNames(readouts []int) (names []string) {
	for _, i := range readouts {
		names = append(names, site.Node{Role: site.Readout, Index: i}.Name())
	}
	return names
}
