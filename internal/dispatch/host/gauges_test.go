package host

import (
	"log/slog"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/util/telemetry"
)

// A host that is outranked still dispatches for a moment, but no longer leads. Control shows the highest level
// that any node reports, and a node that has ceased to lead never reports another.
func TestAReplacedDispatcherLeavesNoPrescaleLevelBehind(t *testing.T) {
	r := newHostedRig(t)
	first, env := r.machines[firstHost], node.Env{Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler)}
	level := env.Metrics.Gauge("prescale_level")
	var gauges healthGauges
	lingering := first.Join(r.now, "farm-99", 1<<20) // a builder that is slow to follow a summons
	run := func(d time.Duration) {
		for range d / dispatch.TickEvery {
			if r.run(dispatch.TickEvery); first.running() {
				first.Report(r.now, lingering, wire.Report{})
				gauges.update(env, first.Node, r.now)
			}
		}
	}
	r.builder.bufferFill = 1
	first.Report(r.now, r.builder.link, wire.Report{Credit: 100, Menus: []wire.MenuCosts{{Menu: "a", Levels: []wire.LevelCost{{Examined: 1, Fetched: 1}, {Examined: 0.5, Fetched: 1}}}}})
	if run(2 * time.Second); level.Value() != 1 {
		t.Fatalf("with a full buffer the level is %v", level.Value())
	}
	r.limp(firstHost)
	run(5 * time.Second)
	if r.wantDispatchers(secondHost); level.Value() != 0 {
		t.Errorf("the host that was replaced still reports level %v", level.Value())
	}
}
