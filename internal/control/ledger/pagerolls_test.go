package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/store/pagelists"
)

// Every eighth segment also has some IDs that the one before it has won.
func TestEveryIntactSegmentIsJudgedHoweverManyOthersOfItsPageAreDestroyed(t *testing.T) {
	const segments, each = 1000, blockIDs / 10
	for _, recovered := range []bool{false, true} {
		r := newRig(t, 2)
		r.config.PageSegments, r.tooLargeToCheck = 200, true
		r.elect()
		for i := range uint64(segments) {
			r.park(span(i*each-i%8/7, (i+1)*each), 0, 1)
			r.pass(TickPeriod)
		}
		r.cut(segments*each/blockIDs, true)
		if r.pass(15 * time.Second); recovered {
			r.restore(nil)
			r.recover()
			r.pass(15 * time.Second)
		}
		r.elect()
		lost := r.pages.List[len(r.pages.List)-2]
		listed := slices.Clone(r.disks[0].lists.Recall(lost.File.Name).Segments)
		var dead uint64
		for _, id := range listed {
			if id.Name%2 == 1 { // among them are the rivals of the segments that have lost an ID
				dead += each
				delete(r.disks[0].files, id)
				delete(r.disks[1].files, id)
			}
		}
		for _, d := range r.disks {
			d.lists = pagelists.Lists{}
		}
		r.destroyPages(lost)
		for range 20 {
			r.pass(time.Second)
			r.drain(4, 5)
		}
		r.must(r.CheckInvariants())
		if left, totals := r.disks[0].count(segment.Buffer), r.Runs()[0].Totals; dead == 0 || left > 0 || totals.Rejected != segments*each-dead {
			t.Errorf("%d segments are not judged, and the run has %+v although only %d events are destroyed", left, totals, dead)
		}
		if rolls := r.storedKeys(catalog.RollPrefix); len(rolls) > len(r.pages.List) {
			t.Errorf("%d pages are left, with the rolls %v", len(r.pages.List), rolls)
		}
	}
}
