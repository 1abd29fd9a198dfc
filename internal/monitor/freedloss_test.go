package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/monitor/view"
)

func TestDecisionsThatADestinationHasAreNotCalledLost(t *testing.T) {
	r := newRig(t)
	r.ledger.Status.Storage.GoneFreed = 2
	r.pass(1, nil)
	r.shows(takingData, view.Warning, "decisions_off_site")
}
