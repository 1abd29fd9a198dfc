package readout

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/readout/succession"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
	"valmont.example/kestrel/internal/util/telemetry"
)

// healthGauges publishes a node's health as the gauges from which control raises its alarms.
type healthGauges struct {
	last    succession.Health
	slow    []string
	updated time.Time
}

func (g *healthGauges) update(env node.Env, n *succession.Node, now time.Time) {
	if now.Sub(g.updated) < succession.StepEvery {
		return
	}
	h, ladder := n.Health(now), n.Ladder()
	for name, value := range map[string]float64{
		"dispatching": oneIf(h.Dispatching), "uncalled_s": h.Uncalled.Seconds(), "beam_rate": h.Rate, "knows_no_run": oneIf(h.KnowsNoRun),
		"state_unsaved": oneIf(h.Unsaved), "orders_refused": oneIf(h.OrdersRefused), "absent_readouts": float64(len(h.Skipped)),
		"prescale_level": float64(ladder.Level), "early_prescales": oneIf(ladder.Early), "overload_cause": float64(ladder.Cause),
	} {
		env.Metrics.Gauge(name).Set(value)
	}
	flagReadouts(env, "readout_awaited", g.last.Awaited, h.Awaited)
	flagReadouts(env, "readout_skipped", g.last.Skipped, h.Skipped)
	flagReadouts(env, "readout_out_of_step", g.last.OutOfStep, h.OutOfStep)
	flagReadouts(env, "readout_slow", g.last.Slow, h.Slow)
	slow := n.SlowBuilders()
	for _, name := range slices.Concat(g.slow, slow) {
		env.Metrics.Gauge(telemetry.Labelled("builder_slow", name)).Set(oneIf(slices.Contains(slow, name)))
	}
	g.last, g.slow, g.updated = h, slow, now
}

// flagReadouts sets a family's gauge to 1 for the readouts that are in some condition now, and logs the changes.
func flagReadouts(env node.Env, family string, before, now []int) {
	for _, i := range slices.Concat(before, now) {
		if is := slices.Contains(now, i); is != slices.Contains(before, i) {
			name := site.Node{Role: site.Readout, Index: i}.Name()
			env.Metrics.Gauge(telemetry.Labelled(family, name)).Set(oneIf(is))
			env.Log.Warn(family, "readout", name, "now", is)
		}
	}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
