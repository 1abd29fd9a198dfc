package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestTheTailOfALateStopIsWhole(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1200 * ms)
	r.isolate(2, true)
	r.stopRun()
	r.run(4 * time.Second)
	r.isolate(2, false)
	r.run(4 * time.Second)
	openbug.Limit(t, len(r.ids(1, without(0))) > 0, "a readout that hears of a stop late adds incomplete events to the tail")
}
