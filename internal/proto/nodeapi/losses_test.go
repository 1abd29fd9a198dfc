package nodeapi

import (
	"testing"

	"valmont.example/kestrel/internal/util/telemetry"
)

func TestLossesThatArePutOffComeOnceInALaterHeartbeat(t *testing.T) {
	metrics := telemetry.NewSet()
	incomplete := func(h Heartbeat) (events uint64) {
		for _, loss := range h.Losses {
			events += loss.Incomplete
		}
		return events
	}
	for block := range uint64(3) {
		BlockLoss{Block: block, Incomplete: 5}.Report(metrics, 1)
		beat := Heartbeat{Metrics: metrics.Report()}
		if beat.PutOffLosses(metrics); incomplete(beat) != 0 {
			t.Fatal("a heartbeat still has the losses that it has put off")
		}
	}
	if got := incomplete(Heartbeat{Metrics: metrics.Report()}); got != 15 {
		t.Errorf("the next heartbeat has %d incomplete events", got)
	}
}
