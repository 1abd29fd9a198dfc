package monitor

import (
	"reflect"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAReadoutsTroubleIsNamedInOneAlarm(t *testing.T) {
	type gauges = map[string]float64
	flagging := func(family string, readouts ...string) gauges {
		g := gauges{"dispatching": 1, "beam_rate": 700, telemetry.Labelled(family, "readout-9"): 0}
		for _, name := range readouts {
			g[telemetry.Labelled(family, name)] = 1
		}
		return g
	}
	for _, c := range []struct {
		readouts    []gauges
		alarm, says string
		kind        model.PartyKind
		losing      bool
	}{
		{[]gauges{flagging("readout_awaited", "readout-1"), {}}, "readout_awaited", "700 events a second", model.PartyNode, false},
		{[]gauges{flagging("readout_skipped", "readout-1"), {}}, "readout_absent", "700 events a second", model.PartyNode, true},
		{[]gauges{flagging("readout_out_of_step", "readout-1"), {}}, "marks_outvoted", "readout-1", model.PartyFeeder, false},
		{[]gauges{{}, {"backlog_elsewhere": 1}}, "backlog_elsewhere", "readout-1", model.PartyNode, false},
		{[]gauges{{}, {"state_unsaved": 1}}, "readout_disk", "readout-1", model.PartyNode, false},
		{[]gauges{{}, {"orders_refused": 1}}, "orders_refused", "readout-1", model.PartyNode, false},
		{ // readout-1 is cut off, and takes the others for silent
			[]gauges{flagging("readout_awaited", "readout-1"), flagging("readout_awaited", "readout-0", "readout-2"), {}},
			"readout_awaited", "readout-1", model.PartyNode, false,
		},
	} {
		o := &observation{Status: &model.Status{Run: &model.RunInfo{}}}
		for i, g := range c.readouts {
			o.Nodes = append(o.Nodes, model.NodeStatus{Name: site.Node{Role: site.Readout, Index: i}.Name(), Role: site.Readout, Alive: true, Standing: model.Present})
			o.pulses = append(o.pulses, pulse{last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: telemetry.Snapshot{Gauges: g}}}})
		}
		heldUpAlarms(o)
		successionAlarms(o)
		if a := o.raised; len(a) != 1 || a[0].Name != c.alarm || !strings.Contains(a[0].Message, c.says) || a[0].Losing != c.losing ||
			!reflect.DeepEqual(a[0].Parties, model.Parties(c.kind, "readout-1")) {
			t.Errorf("want %s: %+v", c.alarm, a)
		}
	}
}

func TestARunWithOtherReadoutsThanTheSiteFileRaisesAnAlarm(t *testing.T) {
	for _, c := range []struct {
		cabling       []int
		ended, raised bool
	}{{[]int{4, 4}, false, false}, {nil, false, false}, {[]int{8}, false, true}, {[]int{3, 3, 2}, false, true}, {[]int{8}, true, false}} {
		run := &model.RunInfo{Run: model.Run{Period: model.Period{Ended: c.ended, Detector: model.Detector{Cabling: c.cabling}}}}
		o := &observation{Status: &model.Status{Run: run, Nodes: []model.NodeStatus{{Role: site.Readout}, {Role: site.Readout}, {Role: site.Farm}}}}
		if cablingAlarm(o); c.raised != (len(o.raised) == 1) {
			t.Errorf("%+v: %+v", c, o.raised)
		}
	}
}
