package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// A store is written off after another rack has restarted, and IDs 90 to 100 then count as incomplete. It returns with whole results.
func TestAWrittenOffStoresLoserIsKeptOnlyIfItBeatsAVerdict(t *testing.T) {
	for end, kept := range map[uint64]bool{90: false, 91: true} {
		r := newRig(t, 2)
		r.cut(1, true)
		r.silence(0)
		loser := r.park(span(0, end), 0)
		r.disks[1].restart()
		r.park(append(span(0, 90), graded(parcel.ProvisionalIncomplete, span(90, 100))...), 1, 2)
		r.pass(time.Second)
		r.stand("store-0", model.Absent)
		r.drain(1, 2)
		r.drain(1, 2)
		r.elect()
		r.stand("store-0", model.Present)
		r.disks[0].silent = false
		r.pass(3 * reviewKeptEvery)
		if r.wantStates(model.Complete); (len(r.holders(loser)) > 0) != kept {
			t.Errorf("with IDs up to %d, it is on the stores %v", end, r.holders(loser))
		}
	}
}
