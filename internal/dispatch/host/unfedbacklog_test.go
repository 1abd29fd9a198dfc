package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// Its feeder has gone to another machine, which gets the place only once this backlog is built.
func TestTheBacklogThatASkippedReadoutHoldsIsBuiltWhileLaterEventsWaitForIt(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.run(time.Second)
	r.builder.cannot = "a"
	r.run(5 * time.Second)
	r.machines[2].stalled = true
	r.run(4 * time.Second)
	r.machines[0].spillFill = spillPressed
	r.run(5 * time.Second)
	r.builder.cannot = ""
	r.run(10 * time.Second)
	held, lacked := ids.Range{First: firstID, End: firstID + 5900}, ids.Range{First: firstID + 6100, End: firstID + 9000}
	if built := r.ids(1, all); !built.Covers(held) || built.Overlaps(lacked) || r.ids(1, without(2)).Overlaps(held) {
		t.Errorf("%v are built, and %v of them without it", built, r.ids(1, without(2)))
	}
}
