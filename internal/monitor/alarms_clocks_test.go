package monitor

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestAWrongClockIsNamedAndALateHeartbeatIsNot(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	r := newRoster(4, now)
	alarms := func(ahead ...time.Duration) []model.Alarm {
		o := &observation{Status: &model.Status{}}
		for i, by := range ahead {
			n := site.Node{Role: site.Readout, Index: i}
			for beat := range skewBeats {
				delay := time.Duration((beat+1)%8) * time.Second
				r.hear(nodeapi.Heartbeat{Node: n, ClockNs: now.Add(by - delay).UnixNano()}, now)
			}
			o.Nodes, o.pulses = append(o.Nodes, model.NodeStatus{Name: n.Name(), Role: site.Readout, Alive: true}), append(o.pulses, r.nodes[n.Name()])
		}
		clockAlarm(o)
		return o.raised
	}
	raised := alarms(0, -1500*time.Millisecond, mostSkew, time.Second)
	if len(raised) != 1 || !reflect.DeepEqual(raised[0].Parties, model.Parties(model.PartyNode, "readout-1", "readout-3")) || !strings.Contains(raised[0].Message, "1.5 s") {
		t.Errorf("%+v", raised)
	}
	if raised := alarms(0, 0, 0, 0); len(raised) > 0 {
		t.Errorf("once the clocks are set: %+v", raised)
	}
}
