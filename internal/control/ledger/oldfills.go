package ledger

// Before site version 2, `kestrel fill` did not mark its runs as rehearsals, nor its transfer policy as a rehearsal's. So
// nobody but the operator knows whether a run of the synthetic detector from that time belongs in long-term storage,
// or whether the policy beside it was meant to last. Until the policy has `from_run`, the site copies no such run, and frees
// nothing by itself.

import (
	"fmt"
	"strings"

	"valmont.example/kestrel/internal/proto/model"
)

func (f *fill) isRehearsal() bool { return strings.HasPrefix(f.Token, model.RehearsalToken) }

// inDoubt reports whether the policy covers a run that may be a rehearsal, without the operator having said that it should.
func (tr *transfers) inDoubt(r *run) bool {
	return tr.policy.FromRun == 0 && r.fill.Number.FirstRun() <= tr.lastUnmarked && !r.fill.External && !r.fill.isRehearsal() && tr.covers(r)
}

// doubt asks the operator about the newest run that is in doubt. It is empty if there is none.
func (tr *transfers) doubt() (question string) {
	for _, r := range tr.fills.runs {
		if tr.inDoubt(r) {
			question = fmt.Sprintf("run %d is of the synthetic detector, and too old to say whether it was a rehearsal, so the site copies no such run and frees nothing. "+
				"Check the destinations, and set `transfer.from_run` to %d to leave such runs out, or to 1 to copy them", r.Number, r.Number+1)
		}
	}
	return question
}
