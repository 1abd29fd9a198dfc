package monitor

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func TestADeadLineIsGivenNoUsualRateWhileNoEventsFlow(t *testing.T) {
	o := spillingSite(&causes{}, 0)
	o.Rates, o.lines = model.Rates{Built: 100}, []model.LineRate{{Name: "jpsi", State: model.LineDead, DeadAt: 1, Usual: 5}}
	if lineAlarms(o); !strings.HasSuffix(o.raised[0].Message, ": jpsi") {
		t.Errorf("the alarm says %q", o.raised[0].Message)
	}
}

func TestNoLineIsCalledDeadOnceAStopHasEndedTheBeam(t *testing.T) {
	o := spillingSite(&causes{}, 0)
	o.Rates, o.lines = model.Rates{Built: 100}, []model.LineRate{{Name: "jpsi", State: model.LineDead, DeadAt: 1, Usual: 5}}
	o.Run.Stop, o.Masked = true, parcel.SetOf(1)
	if lineAlarms(o); len(o.raised) != 1 || o.raised[0].Name != boardsMasked || strings.Contains(o.raised[0].Message, "jpsi") {
		t.Errorf("the alarms are %+v", o.raised)
	}
}
