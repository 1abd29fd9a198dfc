package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
)

func TestAReadoutThatStoppedOnTimeIsNotReportedAsMissingFromTheTail(t *testing.T) {
	const late = 2
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1200 * ms)
	r.isolate(late, true)
	r.run(dispatch.TickEvery)
	r.stopRun()
	r.run(4 * time.Second)
	r.isolate(late, false)
	for until := r.now.Add(4 * time.Second); r.now.Before(until); r.run(dispatch.TickEvery) {
		for _, m := range r.machines {
			if skipped := m.Health(r.now).Skipped; slices.ContainsFunc(skipped, func(i int) bool { return i != late }) {
				t.Fatalf("the readouts %v are reported as missing", skipped)
			}
		}
	}
	r.wantWholeRunAndTail(late, 2)
}
