package custody

// A *lost run* is one whose records `recover --lose-data` went on without (ledger/knownruns.go). The ledger knows nothing of
// such a run but its number, so it must never pass for a run that had no events. This file tells users of lost runs.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// noteLostFiles records, once for each lost fill, that the stores have parked events of it.
func (dl *Deletions) noteLostFiles(fill ids.Fill) {
	detail := fmt.Sprintf("the stores have events of the lost run %d, which are kept but cannot be decided", fill)
	dl.history.RecordFactOnce(bulletin.LostFilesAction, timeline.Subject{Run: fill.FirstRun()}, detail)
}

// KeepIfOfLostFill reports whether a buffer segment is of a fill that a recovery has lost, and keeps it if so. That goes
// on record, since nothing in the segment tells it from those of another fill of that number.
func (dl *Deletions) KeepIfOfLostFill(st *tracker.Store, o nodeapi.Offer) bool {
	lost := func(p model.Part) bool {
		f := dl.fills.Get(p.Fill)
		return st.LostFrom > 0 && p.Fill >= st.LostFrom || f == nil && (dl.commits.Lossy || dl.fills.IsSkipped(p.Fill)) || f != nil && f.Lost()
	}
	if !dl.ForGood[o.Segment] && !slices.ContainsFunc(o.Parts, lost) {
		return false
	}
	if len(o.Parts) > 0 && !slices.ContainsFunc(o.Parts, func(p model.Part) bool { return !dl.history.WasTakenBack(p.Fill) }) {
		if dl.ForGood[o.Segment] {
			delete(dl.ForGood, o.Segment)
			dl.Dirty[persist.LostPrefix+o.Segment.String()] = nil
		}
		return false
	}
	if at := slices.IndexFunc(o.Parts, lost); at >= 0 && !dl.ForGood[o.Segment] {
		dl.noteLostFiles(o.Parts[at].Fill)
	}
	dl.keepForGood(o.Segment, st)
	return true
}
