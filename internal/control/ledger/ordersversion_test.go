package ledger

import (
	"maps"
	"testing"
	"time"
)

func TestARestoredLedgerReusesNoVersionOfTheOrdersAfterTheClockWasSetBack(t *testing.T) {
	r := newRig(t, 2)
	r.pass(time.Second)
	backup := maps.Clone(r.stored)
	r.clock = r.clock.Add(-time.Minute)
	r.end(0)
	lost := r.Orders()
	r.Ledger, r.stored = nil, backup
	r.elect()
	for range 10 {
		if r.pass(TickPeriod); r.Orders().Version == lost.Version {
			t.Fatalf("orders with %d open fills have the version of those with %d", len(r.Orders().Open), len(lost.Open))
		}
	}
}
