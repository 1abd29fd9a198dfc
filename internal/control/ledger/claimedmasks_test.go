package ledger

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestTheRecordKeepsTheMasksOfDestroyedVerdicts(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.fills.Get(1).Schedule.Masks = []model.MaskChange{{FromID: 100, Boards: parcel.SetOf(1)}}
	r.fills.Save(r.fills.Get(1))
	covered := span(0, 40)
	covered[0].Masked = []model.MaskException{{Boards: parcel.SetOf(1), IDs: ids.Of(ids.Range{First: 10, End: 40})}}
	r.park(covered, 2, 3)
	r.park(span(40, 100), 0, 1)
	r.pass(time.Second)
	if early := r.Runs()[0].MaskExceptions; len(early) > 0 {
		t.Errorf("before any decision, the run lists %v", early)
	}
	r.elect()
	r.disks[2].wipe()
	r.disks[3].wipe()
	r.pass(time.Minute)
	r.must(r.EndRecoveryHold("op", r.clock)) // the new leader has found empty disks in two racks
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
	r.drain(0, 1)
	r.wantGone(0, ids.Range{End: 40})
	if got := fmt.Sprint(r.Runs()[0].MaskExceptions); got != "[{[1] [[10,40)]}]" || len(r.fills.Get(1).Unclosed) > 0 {
		t.Errorf("the run lists %s, and the ledger keeps %v", got, r.fills.Get(1).Unclosed)
	}
}
