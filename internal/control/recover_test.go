package control

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestASiteLooksNewOnlyIfEveryReadoutKnowsOfNoRun(t *testing.T) {
	now := time.Now()
	r := newRoster(2, now)
	members := []ledger.Member{{Node: site.Node{Role: site.Readout}}, {Node: site.Node{Role: site.Readout, Index: 1}}}
	for i, step := range []struct {
		readout    int
		knowsNoRun float64
		want       bool
	}{{0, 1, false}, {1, 0, false}, {1, 1, true}} {
		now = now.Add(time.Millisecond)
		r.hear(nodeapi.Heartbeat{Node: members[step.readout].Node, Metrics: telemetry.Snapshot{Gauges: map[string]float64{"knows_no_run": step.knowsNoRun}}}, now)
		if got := r.looksNew(members, now); got != step.want {
			t.Errorf("after heartbeat %d the site looks new: %v", i, got)
		}
	}
}

func TestAStaleLedgerDoesNotDenyThatAMenuIsStored(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	c.beat(site.Store, telemetry.Snapshot{})
	later := mirrorwire.Report{Mark: mirrorwire.Position{Era: 1 << 62, Seq: 9}}
	must(c.node.StoreSync(ctx, nodeapi.StoreSync{Node: c.site.Of(site.Store)[0], Boot: 99, Seq: 1, Mirror: later}))
	_, err := c.operator.SwitchMenu(ctx, "abcdef")
	c.want(err, rpc.ErrConflict)
}
