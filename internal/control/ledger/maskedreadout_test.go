package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestAMaskedReadoutIsNeededUntilTheEventsBeforeItsMaskAreStored(t *testing.T) {
	r := newRig(t, 2)
	readout := site.Node{Role: site.Readout, FirstBoard: 1, Boards: 1}
	r.cut(1, false)
	r.park(span(0, blockIDs), 0, 1)
	r.report(nodeapi.BlockReport{Front: model.Front{NextID: blockIDs + 50, BeamNs: int64(r.beamTime())}})
	from := r.mask(1, true).FromID
	r.report(nodeapi.BlockReport{Front: model.Front{NextID: from + 20, BeamNs: int64(r.beamTime() + time.Second)}})
	for _, stored := range []uint64{from - 1, from} {
		r.park(span(blockIDs, stored), 0, 1)
		if r.pass(time.Second); r.HoldsUnmaskedEvents(readout) != (stored < from) {
			t.Errorf("with the mask from %d, and the events below %d stored, the readout is needed: %t", from, stored, stored >= from)
		}
	}
}
