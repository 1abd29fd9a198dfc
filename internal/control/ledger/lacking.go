package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// NoteLacking records a readout in each run of which it says that it lacked events. An audit holds the verdicts against
// that word. The readout repeats it, so a block that the ledger does not have yet is noted later.
func (rc *runControl) NoteLacking(beat *nodeapi.Heartbeat, now time.Time) {
	if rc.now = now; beat.Node.Role != site.Readout || rc.answers.staleError() != nil {
		return
	}
	for number, lacked := range beat.Lacked {
		f := rc.fills.get(number)
		if f == nil {
			continue
		}
		for _, r := range f.runs {
			if r.drained() && r.Totals.Incomplete == 0 { // as when a readout with an old disk is asked again
				continue
			}
			if at, noted := slices.BinarySearch(r.Lacking, beat.Node.Index); !noted && !r.span().Empty() && lacked.Overlaps(r.span()) {
				r.Lacking = slices.Insert(slices.Clone(r.Lacking), at, beat.Node.Index)
				rc.fills.saveRun(r)
			}
		}
	}
}
