package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

func TestAJumpOfTheCounterDoesNotPutOffAMask(t *testing.T) {
	r := newRig(t, 1)
	r.pass(10 * time.Second)
	var nextID uint64
	for _, events := range []uint64{1000, 1000, 1 << 24, 1000} {
		r.pass(time.Second)
		nextID += events
		r.report(api.BlockReport{Front: api.Front{BeamNs: int64(r.beamTime()), NextID: nextID}})
	}
	if ahead := r.mask(1, true).FromID - nextID; ahead > 1000 {
		t.Errorf("the mask is %d events ahead of the beam", ahead)
	}
}
