package ledger

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// history is the stored list of who changed what.
type history struct {
	*txn
	fills   *fills
	answers *answers
	// skipped is told how many run numbers are about to be passed over.
	skipped func(ids.Run)

	entries  []model.Change
	facts    []fact   // those of the entries that the ledger goes by
	commands []obeyed // the latest, oldest first
}

func (hi *history) record(who, action, detail string) {
	change := model.Change{Seq: uint64(len(hi.entries)) + 1, Time: hi.now.UTC(), Who: who, Action: action, Detail: detail}
	if r := currentOf(hi.fills.runs); r != nil {
		change.Run = r.Number
	}
	hi.entries = append(hi.entries, change)
	hi.dirty[numberedKey(changePrefix, change.Seq)] = change
	hi.answers.awaitAll()
}

// amend replaces the detail of an entry.
func (hi *history) amend(seq uint64, detail string) {
	hi.entries = slices.Clone(hi.entries) // replies that are being sent may share the old slice
	hi.entries[seq-1].Detail = detail
	hi.dirty[numberedKey(changePrefix, seq)] = hi.entries[seq-1]
}

// recordOnce records something that the ledger has noticed, unless the history has it already.
func (hi *history) recordOnce(action, detail string) {
	if !hi.has("ledger", action, detail) {
		hi.record("ledger", action, detail)
	}
}

func (hi *history) has(who, action, detail string) bool {
	for _, c := range slices.Backward(hi.entries) {
		if c.Action == action && c.Who == who && c.Detail == detail {
			return true
		}
	}
	return false
}

// History returns a page of the changes whose Seq is above after.
func (hi *history) History(after uint64) []model.Change {
	rest := hi.entries[min(after, uint64(len(hi.entries))):]
	return slices.Clip(rest[:min(len(rest), userapi.MaxHistoryPage)])
}

// SafeHistory is History for users. Its answer waits until no recovery could take an entry back.
func (hi *history) SafeHistory(after uint64) []model.Change {
	hi.answers.awaitChanges()
	return hi.History(after)
}

// HistoryLen is the Seq of the last change.
func (hi *history) HistoryLen() uint64 { return uint64(len(hi.entries)) }
