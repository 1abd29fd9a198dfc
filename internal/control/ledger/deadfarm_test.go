package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugNoNodeOfADeadFarmMayStop(t *testing.T) {
	r := newRig(t, 1)
	r.Status(r.clock.Add(time.Hour)) // no dispatcher has reported since
	openbug.Expect(t, r.UsedUnheard("farm-0"), "H9: once the whole farm is dead, its nodes can be drained only by force")
}
