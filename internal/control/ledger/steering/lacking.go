package steering

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// NoteLacking records a readout in each run of which it says that it lacked events. An audit holds the verdicts against
// that word. The readout repeats it, so a block that the ledger does not have yet is noted later.
func (rc *RunControl) NoteLacking(beat *nodeapi.Heartbeat, now time.Time) {
	if rc.Now = now; beat.Node.Role != site.Readout || rc.answers.StaleError() != nil {
		return
	}
	for number, lacked := range beat.Lacked {
		f := rc.fills.Get(number)
		if f == nil {
			continue
		}
		for _, r := range f.Runs {
			if r.Drained() && r.Totals.Incomplete == 0 { // as when a readout with an old disk is asked again
				continue
			}
			if at, noted := slices.BinarySearch(r.Lacking, beat.Node.Index); !noted && !r.Span().Empty() && lacked.Overlaps(r.Span()) {
				r.Lacking = slices.Insert(slices.Clone(r.Lacking), at, beat.Node.Index)
				rc.fills.SaveRun(r)
			}
		}
	}
}
