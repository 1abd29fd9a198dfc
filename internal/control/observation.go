package control

import (
	"iter"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/linerates"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// rules raise the alarms. Each file of rules adds its own. A rule keeps no state,
// and its alarm ends when it no longer raises it.
var rules []func(*observation)

// observation is all that the leader knows at one moment.
type observation struct {
	*api.Status                // complete but for its alarms
	ledger      *ledger.Ledger // to read only; its lock is held, so be brief
	pulses      []pulse        // of Status.Nodes, by index
	raised      []api.Alarm

	inForce api.Menu
	failing []failing
	lines   *linerates.Meter
	causes  *causes
	// Why events wait in the readouts, and why in the buffer. Only symptoms have them.
	holdingUpBuilding, holdingUpStageTwo []api.Party
	stageTwoIdle                         time.Duration // with work waiting
	lateAfter                            time.Duration // a node unheard for so long may be about to be called silent
}

// raise adds an alarm. Raise each name once, with all of its parties.
func (o *observation) raise(alarm api.Alarm) { o.raised = append(o.raised, alarm) }

// running reports whether a run is taking beam.
func (o *observation) running() bool { return o.Run != nil && !o.Run.Ended }

// live yields the nodes of a role that control hears, with their heartbeats.
func (o *observation) live(role site.Role) iter.Seq2[api.NodeStatus, pulse] {
	return func(yield func(api.NodeStatus, pulse) bool) {
		for i, n := range o.Nodes {
			if n.Role == role && n.Alive && !yield(n, o.pulses[i]) {
				return
			}
		}
	}
}

// sum is how fast a counter rises on all of a role's nodes together.
func (o *observation) sum(role site.Role, counter string) (perS float64) {
	for _, p := range o.live(role) {
		perS += p.rate(counter)
	}
	return perS
}

// rates adds up, by label, how fast a family of counters rises on a role's nodes.
// It leaves out those that stand still.
func (o *observation) rates(role site.Role, family string) map[string]float64 {
	sums := map[string]float64{}
	for _, p := range o.live(role) {
		for label := range telemetry.Family(p.last.Metrics.Counters, family) {
			if perS := p.rate(telemetry.Labelled(family, label)); perS > 0 {
				sums[label] += perS
			}
		}
	}
	return sums
}

// gauge is a level in the node's last heartbeat.
func (p pulse) gauge(name string) float64 { return p.last.Metrics.Gauges[name] }

// alarms says what is wrong, most severe first.
func alarms(o *observation) []api.Alarm {
	o.raised = []api.Alarm{}
	for _, rule := range rules {
		rule(o)
	}
	symptoms(o)
	rank := map[api.Severity]int{api.Critical: 0, api.Warning: 1}
	slices.SortStableFunc(o.raised, func(a, b api.Alarm) int { return rank[a.Severity] - rank[b.Severity] })
	return o.raised
}
