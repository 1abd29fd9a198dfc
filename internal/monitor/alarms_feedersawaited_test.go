package monitor

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestTheWaitForFeedersNeverAdvisesToStopAnotherRun(t *testing.T) {
	for _, ended := range []bool{true, false} {
		r := newRig(t)
		r.run().Stop, r.run().Ended = ended, ended
		r.ledger.Status.Backlog.HeldForFeeders = []model.HeldEvents{{Run: 1, Events: 60}}
		r.pass(12, nil)
		var text string
		for _, alarm := range r.last.Alarms {
			if alarm.Name == "feeders_awaited" {
				text = alarm.Message + alarm.Action
			}
		}
		if r.says(text, "run 1", "60 events"); strings.Contains(text, "run stop --force") != ended {
			t.Errorf("with the run ended: %v, the alarm says %q", ended, text)
		}
	}
}

func TestARunThatAwaitsItsFeedersNamesTheCommandThatEndsTheWait(t *testing.T) {
	r := newRig(t)
	r.run().Stop, r.run().AwaitsFeeders = true, true
	r.pass(12, nil)
	var text string
	for _, alarm := range r.last.Alarms {
		if alarm.Name == "feeders_awaited" {
			text = alarm.Message + alarm.Action
		}
	}
	if r.says(text, "run 1 stay open", "run stop --force"); strings.Contains(text, "Start the feeders") {
		t.Errorf("with no feeder silent, the alarm says %q", text)
	}
}
