package control

import (
	"math"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/logbook"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

type counters = map[string]int64

// lossRig is one leader's roster and logbook in run 2 of a site with two readouts and a farm node.
type lossRig struct {
	now     time.Time
	run     api.RunInfo
	members []ledger.Member
	roster  *roster
	log     *logbook.Logbook
}

func newLossRig() *lossRig {
	r := &lossRig{now: time.Unix(1_800_000_000, 0)}
	r.run = api.RunInfo{Run: api.Run{Number: 2, Start: r.now, Block: time.Second}, IDs: ids.Range{End: 10_000}}
	for _, n := range []site.Node{{Role: site.Readout}, {Role: site.Readout, Index: 1}, {Role: site.Farm}} {
		r.members = append(r.members, ledger.Member{Node: n, Standing: api.Present})
	}
	r.log = logbook.New(r.now)
	r.elect()
	return r
}

func (r *lossRig) elect() {
	stored := r.log.Changes()
	r.log = must(logbook.Open(func(key string) ([]byte, error) { return stored[key], nil }, r.now))
	r.roster = newRoster(len(r.members), func(api.Heartbeat) {}, r.now)
}

// second has each node report, unless its counters are nil, and returns the status.
func (r *lossRig) second(boot uint64, byNode ...counters) *observation {
	r.now = r.now.Add(time.Second)
	for i, c := range byNode {
		if c != nil {
			r.roster.hear(api.Heartbeat{Node: r.members[i].Node, Boot: boot, Metrics: telemetry.Snapshot{Counters: c}}, r.now)
		}
	}
	o := &observation{Status: &api.Status{Time: r.now, Run: &r.run}, pulses: r.roster.pulses(r.members, r.now)}
	for i, p := range o.pulses {
		o.Nodes = append(o.Nodes, describeNode(r.members[i], p, r.now, r.roster.began))
	}
	o.addRates(nil)
	o.countLosses(r.log)
	return o
}

func TestARunsLossesHoldThroughElectionsAndRestartsUntilTheLedgerKnowsBetter(t *testing.T) {
	r := newLossRig()
	want := func(when string, o *observation, dead, incomplete uint64) {
		t.Helper()
		if o.DeadTimeEvents != dead || o.IncompleteEvents != incomplete || math.Abs(o.LiveTime.Run-(1-float64(dead+incomplete)/10_000)) > 1e-9 {
			t.Errorf("%s: %d dead, %d incomplete, live time %v", when, o.DeadTimeEvents, o.IncompleteEvents, o.LiveTime.Run)
		}
	}
	readout := counters{"dead_time_events": 5300, "run_dead_time/1": 5000, "run_dead_time/2": 300}
	want("before any block closes", r.second(1, readout, counters{"run_dead_time/2": 290, "run_recorded_dead_time/2": 100, "run_incomplete/2": 40}), 300, 40)
	r.elect()
	want("under a leader that has heard nobody", r.second(1), 300, 40)
	want("once it has", r.second(1, readout, counters{"run_dead_time/2": 290, "run_incomplete/2": 50}), 300, 50)
	want("after restarts", r.second(2, counters{"run_dead_time/2": 20}, counters{"run_incomplete/2": 5}), 320, 55)

	r.now = r.now.Add(5 * time.Second)
	r.run.Complete, r.run.Totals = 2, api.Totals{DeadTime: 100, Incomplete: 10}
	want("with some blocks closed", r.second(2), 320, 55)
	r.run.Complete, r.run.Totals = 8, api.Totals{DeadTime: 310, Incomplete: 52}
	want("with all of them closed", r.second(2), 310, 52)
}

func TestLiveTimeCountsBothLossesAndNoOldRate(t *testing.T) {
	r := newLossRig()
	var known []bool
	var o *observation
	for s := range int64(3) {
		readout := counters{"events_in": 1000 * s, "dead_time_events": 200 * s}
		o = r.second(1, readout, readout, counters{"events_built": 800 * s, "events_incomplete": 400 * s, "stream_prescaled/charm": 30 * s})
		known = append(known, o.Rates.Known)
	}
	if math.Abs(o.LiveTime.Now-0.4) > 1e-9 || o.Rates.Prescaled["charm"] != 30 {
		t.Errorf("live time is %v, with the rates %+v", o.LiveTime.Now, o.Rates)
	}
	r.second(1)
	o = r.second(1)
	if known = append(known, o.Rates.Known); !slices.Equal(known, []bool{false, false, true, false}) || o.Rates.Input+o.Rates.Prescaled["charm"] != 0 {
		t.Errorf("the rates were known %v, and two seconds after the last report are %+v", known, o.Rates)
	}
}

func TestAlarmsAndAcknowledgementsOutliveALeader(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	c.want(c.operator.HoldStageTwo(ctx, true), nil)
	c.want(c.reader.Acknowledge(ctx, "stage2_held"), api.ErrForbidden)
	c.want(c.operator.Acknowledge(ctx, "no_such"), api.ErrNotFound)
	c.want(c.node.Acknowledge(api.OnBehalfOf(ctx, "ada"), "stage2_held"), nil)
	before := must(c.reader.Status(ctx))
	c.store.mu.Lock()
	c.store.refuse = func(map[string][]byte) bool { return true }
	c.store.mu.Unlock()
	after, past := must(c.reader.Status(ctx)), must(c.reader.Past(ctx, 0))
	held := func(s api.Status) api.Alarm {
		return s.Alarms[slices.IndexFunc(s.Alarms, func(a api.Alarm) bool { return a.Name == "stage2_held" })]
	}
	if after.Leader == before.Leader || held(after).AcknowledgedBy != "node (ada)" || !held(after).Since.Equal(held(before).Since) {
		t.Errorf("%s had %+v, and %s has %+v", before.Leader, held(before), after.Leader, held(after))
	}
	if len(past.Alarms) == 0 || len(past.Changes) != 1 || len(past.Points) == 0 {
		t.Errorf("the past is %+v", past)
	}
	c.want(errOf(c.reader.Past(ctx, 13*time.Hour)), api.ErrInvalid)
}
