package monitor

import (
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestADisputeNamesBothNodesAndTheCommonOneFirst(t *testing.T) {
	r := newRig(t)
	for _, judge := range []string{"farm-0", "farm-1"} {
		r.nodes[judge].Counter(telemetry.Labelled(model.DisputedEvents, "farm-2")).Add(3)
		r.nodes[judge].Gauge(telemetry.Labelled(model.LastDispute, "farm-2")).Set(float64(r.now.Unix()))
	}
	r.pass(60, nil)
	if alarms := r.last.Alarms; len(alarms) != 1 || !strings.HasSuffix(alarms[0].Message, "on 6 events: farm-2 then farm-0, farm-2 then farm-1") ||
		alarms[0].Severity != model.Critical || !slices.Equal(alarms[0].Parties, model.Parties(model.PartyNode, "farm-2", "farm-0", "farm-1")) {
		t.Errorf("the alarms are %+v", alarms)
	}
	r.pass(int(disputeShownFor.Seconds()), nil)
	r.shows(takingData, view.Good)
}

func TestAReleaseThatDoesNotRepeatItselfIsNamed(t *testing.T) {
	r := newRig(t)
	for _, node := range []string{"farm-0", "farm-1"} {
		r.nodes[node].Counter(telemetry.Labelled(model.UnrepeatableEvents, "abc")).Add(2)
		r.nodes[node].Gauge(telemetry.Labelled(model.LastUnrepeatable, "abc")).Set(float64(r.now.Unix()))
	}
	r.pass(60, nil)
	if alarms := r.last.Alarms; len(alarms) != 1 || !strings.HasPrefix(alarms[0].Message, "Release abc gave another answer on 4 events") {
		t.Errorf("the alarms are %+v", alarms)
	}
	r.pass(int(disputeShownFor.Seconds()), nil)
	r.shows(takingData, view.Good)
}
