package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOpenBugCountsThatGrowAfterTheirRunHasEndedAreNotChecked(t *testing.T) {
	r := newRig(t)
	checked := func() (asked bool) {
		r.pass(2, nil)
		r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { asked = true; return nil, nil }, r.now)
		return asked
	}
	if !checked() {
		t.Fatal("the histograms of a run that is being taken are not checked")
	}
	r.run().Ended, r.ledger.Status.Backlog.Segments = true, 100
	openbug.Expect(t, !checked(), "a histogram of stage two has no alarm while stage two works on a run that has ended")
}
