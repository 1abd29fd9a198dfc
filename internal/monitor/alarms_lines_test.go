package monitor

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestADeadLineIsGivenNoUsualRateWhileNoEventsFlow(t *testing.T) {
	o := spillingSite(&causes{}, 0)
	o.Rates, o.lines = model.Rates{Built: 100}, []model.LineRate{{Name: "jpsi", State: model.LineDead, DeadAt: 1, Usual: 5}}
	if lineAlarms(o); !strings.HasSuffix(o.raised[0].Message, ": jpsi") {
		t.Errorf("the alarm says %q", o.raised[0].Message)
	}
}
