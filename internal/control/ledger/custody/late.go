package custody

// IDs can turn up after their fill has finished: a readout that was cut off took them past the stop,
// or one with an old disk took the fill up again. A finished run never grows, so the ledger opens
// a further run of that fill for them, a late run, which ends once no more of them come.
//
// The first such IDs may be marked as part of the fill's last block, which is closed. So a late run
// has blocks of its own, after all others, and the sheets' block numbers are shifted to reach them.

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
)

// takeLate notes that a segment has won IDs past the known blocks. If the fill is finished, that opens a late run.
func (bl *Blocks) takeLate(f *timeline.Fill) {
	if f.LateHeard = bl.Now; !f.Final() {
		return
	}
	r := bl.tasks.Gates.BeginUnasked(f.FurtherRun())
	f.EndsAtBoundary = false
	f.ReopenEnd()
	bl.fills.Save(f)
	bl.History.Record("ledger", "run opened", fmt.Sprintf("run %d, for IDs from %d on, which turned up after the fill of run %d had finished", r.Number, f.Span().End, f.Number))
}

// LateNews is how long a late run is announced after it has drained. The history keeps its opening for good.
const LateNews = 10 * time.Minute
