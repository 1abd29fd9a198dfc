package bulletin

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// History is the stored list of who changed what.
type History struct {
	*persist.Txn
	Fills   *timeline.Fills
	answers *Answers
	// Skipped is told how many run numbers are about to be passed over.
	Skipped func(ids.Run)

	Entries  []model.Change
	Facts    []timeline.Fact // those of the entries that the ledger goes by
	Commands []Obeyed        // the latest, oldest first

	// mayLackCommits is what the first entriesRead entries say to MayLackCommits.
	mayLackCommits bool
	entriesRead    int
}

func NewHistory(tx *persist.Txn, fills *timeline.Fills, answers *Answers) *History {
	return &History{Txn: tx, Fills: fills, answers: answers}
}

func (hi *History) Record(who, action, detail string) {
	change := model.Change{Seq: uint64(len(hi.Entries)) + 1, Time: hi.Now.UTC(), Who: who, Action: action, Detail: detail}
	if r := timeline.CurrentOf(hi.Fills.Runs); r != nil {
		change.Run = r.Number
	}
	hi.Entries = append(hi.Entries, change)
	hi.Dirty[persist.NumberedKey(persist.ChangePrefix, change.Seq)] = change
	hi.answers.AwaitAll()
}

// Amend replaces the detail of an entry.
func (hi *History) Amend(seq uint64, detail string) {
	hi.Entries = slices.Clone(hi.Entries) // replies that are being sent may share the old slice
	hi.Entries[seq-1].Detail = detail
	hi.Dirty[persist.NumberedKey(persist.ChangePrefix, seq)] = hi.Entries[seq-1]
}

// RecordOnce records something that the ledger has noticed, unless the history has it already.
func (hi *History) RecordOnce(action, detail string) {
	if !hi.Has("ledger", action, detail) {
		hi.Record("ledger", action, detail)
	}
}

func (hi *History) Has(who, action, detail string) bool {
	for _, c := range slices.Backward(hi.Entries) {
		if c.Action == action && c.Who == who && c.Detail == detail {
			return true
		}
	}
	return false
}

// History returns a page of the changes whose Seq is above after.
func (hi *History) History(after uint64) []model.Change {
	rest := hi.Entries[min(after, uint64(len(hi.Entries))):]
	return slices.Clip(rest[:min(len(rest), userapi.MaxHistoryPage)])
}

// SafeHistory is History for users. Its answer waits until no recovery could take an entry back.
func (hi *History) SafeHistory(after uint64) []model.Change {
	hi.answers.AwaitChanges()
	return hi.History(after)
}

// HistoryLen is the Seq of the last change.
func (hi *History) HistoryLen() uint64 { return uint64(len(hi.Entries)) }
