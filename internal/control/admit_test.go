package control

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestNoRunStartsOnAReadoutWithOtherCabling(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	request := userapi.StartRun{Menu: must(c.operator.PutMenu(ctx, "none", menu.None)).Version}
	for _, role := range site.Roles {
		c.beat(role, telemetry.Snapshot{})
	}
	recabled := nodeapi.LayoutOf(c.site)
	recabled.Cabling++
	must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: c.site.Nodes[1], Ready: true, Layout: recabled}))
	if _, err := c.operator.StartRun(ctx, request); !errors.Is(err, rpc.ErrInvalid) || !strings.Contains(err.Error(), "site file of readout-1") {
		t.Errorf("the start gives %v", err)
	}
	if alarms := must(c.reader.Status(ctx)).Alarms; !slices.ContainsFunc(alarms, func(a model.Alarm) bool { return a.Name == "node_mismatch" }) {
		t.Errorf("the alarms are %+v", alarms)
	}
	must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: c.site.Nodes[1], Ready: true, Layout: nodeapi.LayoutOf(c.site)}))
	defer c.nodesListen()()
	must(c.operator.StartRun(ctx, request))
}

// door is a leader's checks on heartbeats, with a clock of its own.
type door struct {
	*leader
	lg  *ledger.Ledger
	now time.Time
}

func newDoor(t *testing.T) *door {
	s, now := sitefile.Local(scenario.Default(), t.TempDir()).Site, time.Now()
	return &door{
		&leader{site: s, layout: nodeapi.LayoutOf(s), roster: newRoster(len(s.Nodes), now)},
		must(ledger.Open(ledger.Config{Nodes: s.Nodes, NewID: "test"}, map[string][]byte{}, now)), now,
	}
}

// knock has the processes send heartbeats for a while, and returns the host that then has readout 0's place.
func (d *door) knock(duration time.Duration, beats ...*nodeapi.Heartbeat) string {
	for end := d.now.Add(duration); d.now.Before(end); {
		for _, beat := range beats {
			d.now, beat.Protocol = d.now.Add(100*time.Millisecond), nodeapi.Protocol
			v := d.admit(d.lg, beat, d.now)
			if d.roster.noteFit(beat, v, d.now); !v.stranger {
				d.roster.hear(*beat, d.now)
			}
			beat.Refused = errors.Is(v.misfit, rpc.ErrConflict) || beat.Refused && v.refused
		}
	}
	at, _ := d.lg.ReadoutAt("readout-0")
	return at.Host
}

func TestAReplacedMachineTakesItsPlaceBackOnlyByAnOperatorsDoing(t *testing.T) {
	d := newDoor(t)
	old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}
	spare.Node.Host = "spare"
	want := func(when string, holder *nodeapi.Heartbeat, beats ...*nodeapi.Heartbeat) {
		t.Helper()
		if got := d.knock(10*time.Second, beats...); got != holder.Node.Host {
			t.Fatalf("%s, the readout is at %s", when, got)
		}
	}
	want("beside a new spare", old, old, spare)
	want("once its machine is dead", spare, spare)
	spare.Metrics.Counters = map[string]int64{"bytes_in": 1000}
	want("once the spare has had fragments", spare, spare)
	old.Boot++
	want("once that has booted again", spare, old, spare)
	if named, _ := d.roster.recentMisfits(d.now); len(named) != 1 {
		t.Errorf("the alarm names %v", named)
	}
	want("while the spare is silent", spare, old)
	old.Boot, old.Refused = old.Boot+1, false
	want("once it has restarted while the spare is silent", spare, old)
	if _, err := d.checkMove(d.lg, userapi.MoveReadout{Node: "readout-0", To: "mistyped"}, d.now); err == nil {
		t.Error("the place can be given to a machine on which no readout runs")
	}
	to := must(d.checkMove(d.lg, userapi.MoveReadout{Node: "readout-0", To: old.Node.Host}, d.now))
	if err := d.lg.MoveReadout("op", to, d.roster.Began); err != nil { // a door's ledger has no stores, and soon refuses commands
		t.Fatal(err)
	}
	want("after the operator's command", old, old)
	want("when the spare returns", old, old, spare)
	want("while the old one is silent", old, spare)
	spare.Fed = true
	want("once the feeder is at the spare", spare, old, spare)
}

func TestAReplacedMachineThatBootsWhileItsSpareIsDownLeavesItThePlace(t *testing.T) {
	d := newDoor(t)
	old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}
	spare.Node.Host = "spare"
	d.knock(10*time.Second, old)
	if got := d.knock(10*time.Second, spare); got != "spare" {
		t.Fatalf("once its machine is dead, the readout is at %s", got)
	}
	old.Boot++
	d.knock(10*time.Second, old)
	spare.Boot++
	if got := d.knock(10*time.Second, old, spare); got != "spare" {
		t.Fatalf("the old machine has the place of a spare that has the rings")
	}
	stored, _ := d.lg.Changes()
	d.lg, d.roster = must(ledger.Open(ledger.Config{Nodes: d.site.Nodes}, stored, d.now)), newRoster(len(d.site.Nodes), d.now)
	old.Boot, old.Refused = old.Boot+1, false
	old.Metrics.Counters = map[string]int64{"bytes_in": 1000} // from a card that has no cables
	if got := d.knock(10*time.Second, old); got != "spare" || len(d.lg.Orders().Moved) != 1 {
		t.Errorf("under a new leader the readout is at %s, and the orders have %v", got, d.lg.Orders().Moved)
	}
}

func TestAPlaceIsNotMovedFromARunningReadoutThatMayHoldEvents(t *testing.T) {
	d := newDoor(t)
	holder, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0], Leftovers: []ids.Fill{1}}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}
	spare.Node.Host = "spare"
	for _, want := range []error{rpc.ErrNotReady, nil} {
		d.knock(time.Second, holder, spare)
		if _, err := d.checkMove(d.lg, userapi.MoveReadout{Node: "readout-0", To: "spare"}, d.now); !errors.Is(err, want) {
			t.Errorf("with the fills %v left on the holder, the move gives %v", holder.Leftovers, err)
		}
		holder.Leftovers = nil
	}
}

func TestANodeOfAnotherReleaseIsRefused(t *testing.T) {
	d := newDoor(t)
	for _, n := range d.site.Nodes {
		if v := d.admitProgram(d.lg, &nodeapi.Heartbeat{Node: n, Ready: true}, d.now); !v.refused || v.misfit == nil {
			t.Errorf("%s: %+v", n.Name(), v)
		}
	}
}

func TestADefaultNeverRecablesRealBoards(t *testing.T) {
	load := func(more string) *site.Site {
		return must(sitefile.Parse("site.yaml", []byte("scenario: {detector: {boards: 48, event_bytes: 12000}}\nfarm: [127.0.0.1]\n"+
			"control: [127.0.0.1]\nstore: [{hosts: 127.0.0.1, nodes: 3}]\nreadout: [{hosts: 127.0.0.1, nodes: 3}]\n"+more))).Site
	}
	before, after := load(""), load("board_program: none")
	for name, c := range map[string]struct {
		last    model.Run
		refused bool
	}{
		"of an early release": {model.Run{Period: model.Period{External: true}}, true},
		"cabled as before":    {model.Run{Period: model.Period{External: true, Detector: model.DetectorOf(before)}}, true},
		"cabled as now":       {model.Run{Period: model.Period{External: true, Detector: model.DetectorOf(after)}}, false},
		"generated":           {model.Run{Period: model.Period{Detector: model.DetectorOf(before)}}, false},
	} {
		if err := (&leader{site: after}).checkCabling([]model.RunInfo{{Run: c.last}}, model.DetectorOf(after)); (err != nil) != c.refused {
			t.Errorf("after a run %s: %v", name, err)
		}
	}
}

func TestALedgerThatGivesNoOrdersStillPassesOnWhoIsRevoked(t *testing.T) {
	d := newDoor(t)
	store := &nodeapi.Heartbeat{Node: d.site.Of(site.Store)[0], Revocations: &model.Revocations{Revoked: []string{"ada"}, RevokedAt: 5}}
	wiped := &nodeapi.Heartbeat{Node: d.site.Of(site.Control)[1]}
	if reply := d.withRevocations(d.lg, wiped, nil, d.now); reply != nil {
		t.Errorf("before it has heard any node, an empty ledger vouches for %+v", reply.Revocations)
	}
	d.withRevocations(d.lg, store, nil, d.now)
	if reply := d.withRevocations(d.lg, wiped, nil, d.now.Add(model.SilentAfter)); reply == nil || !slices.Contains(reply.Revoked, "ada") {
		t.Errorf("a control node with an empty disk is told %+v", reply)
	}
}

func TestAFarmNodeIsKnownByItsAddress(t *testing.T) {
	d := newDoor(t)
	farm := d.site.Of(site.Farm)
	shifted, added := &nodeapi.Heartbeat{Node: farm[1], Protocol: nodeapi.Protocol}, &nodeapi.Heartbeat{Node: farm[0], Protocol: nodeapi.Protocol}
	shifted.Node.Index, added.Node.Host = 0, "added"
	d.knock(time.Second, &nodeapi.Heartbeat{Node: farm[0]})
	for beat, want := range map[*nodeapi.Heartbeat]int{shifted: 1, added: len(farm)} {
		if v := d.admit(d.lg, beat, d.now); v.renumber == nil || *v.renumber != want {
			t.Errorf("farm-0 at %s: %+v", beat.Node.Host, v)
		}
	}
}

func TestASpareThatStandsByIsAFaultOnlyIfItCouldNotTakeOver(t *testing.T) {
	d := newDoor(t)
	old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true, Layout: d.layout}
	spare.Node.Host = "spare"
	d.knock(10*time.Second, old, spare)
	if misfits, spares := d.roster.recentMisfits(d.now); len(misfits) > 0 || !slices.Equal(spares["readout-0"], []string{spare.Node.DataAddr()}) {
		t.Errorf("the misfits are %v, and the spares %v", misfits, spares)
	}
	spare.Layout.Cabling++
	d.knock(time.Second, old, spare)
	if misfits, spares := d.roster.recentMisfits(d.now); len(misfits) != 1 || len(spares) > 0 {
		t.Errorf("with other cabling, the misfits are %v, and the spares %v", misfits, spares)
	}
}

func TestControlOnEmptyDisksServesNoUserUntilItCanTellWhoIsRevoked(t *testing.T) {
	d := newDoor(t)
	later, stores := d.now.Add(time.Hour), d.site.Of(site.Store)
	for _, blank := range []site.Node{d.site.Of(site.Control)[1], d.site.Of(site.Farm)[0], stores[0]} {
		d.withRevocations(d.lg, &nodeapi.Heartbeat{Node: blank}, nil, later)
		if _, sure := d.revocations(d.lg, later); sure {
			t.Fatalf("the leader takes the word of %s, which knows nothing", blank.Name())
		}
	}
	for _, blank := range stores {
		d.withRevocations(d.lg, &nodeapi.Heartbeat{Node: blank}, nil, later)
	}
	if _, sure := d.revocations(d.lg, later); !sure {
		t.Error("a new site serves nobody")
	}
}

func TestANodeWithAnEmptyDiskDoesNotVouchForAnOldLedgersRevocations(t *testing.T) {
	d, k := newDoor(t), keepers{}
	blank := &nodeapi.Heartbeat{Node: d.site.Of(site.Farm)[0]}
	k.hear(blank)
	blank.Revocations = &model.Revocations{} // as this leader has told it
	if k.hear(blank); k.wouldKnow(d.site, false) {
		t.Error("the leader takes the word of a node that knows nothing")
	}
	if k.hear(&nodeapi.Heartbeat{Node: d.site.Of(site.Readout)[0], Knows: model.Epoch{Fill: 1}}); !k.wouldKnow(d.site, false) {
		t.Error("with the stores down, nobody can stop the beam")
	}
}
