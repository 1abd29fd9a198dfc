package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// A second dispatcher has the boundary between blocks 0 and 1 elsewhere than the first, whose report the ledger has.
func TestAResultWhoseSheetNamesAnotherBlockCountsInTheLedgers(t *testing.T) {
	for _, boundary := range []uint64{90, 110} {
		for known := range uint64(2) {
			r := newRig(t, 2)
			r.cut(1+known, false)
			r.park(span(0, 50), 0, 1)
			r.park([]model.Part{
				{Fill: 1, Block: 0, IDs: ids.Of(ids.Range{First: 50, End: boundary})},
				{Fill: 1, Block: 1, IDs: ids.Of(ids.Range{First: boundary, End: 200})},
			}, 0, 1)
			r.pass(time.Second)
			r.elect()
			r.cut(2, true)
			r.drain(0, 1)
			r.wantStates(model.Complete, model.Complete)
			if run := r.Runs()[0]; run.Totals.Rejected != 200 {
				t.Errorf("with the boundary at %d, the run is %+v", boundary, run)
			}
		}
	}
}
