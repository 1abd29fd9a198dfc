package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestAParkedSegmentsLostCopyIsMadeAgainUnderBeamWithADeepBacklog(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	parked := r.park(span(0, 100), 0, 1)
	for _, d := range r.disks {
		d.next.Room.UsedBytes = 850
	}
	r.pass(time.Second)
	r.disks[0].wipe()
	r.pass(time.Minute)
	openbug.Expect(t, len(r.holders(parked)) == 1, "parked events stay on one copy while the buffers are over 80% full")
}
