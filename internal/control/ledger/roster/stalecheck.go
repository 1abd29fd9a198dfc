package roster

import (
	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
)

// StoreReport is a store's report of the ledger that it last knew.
type StoreReport struct {
	mirrorwire.Report
	Ledger string
	Disk   string
	Boot   uint64
}

func (w StoreReport) KnowsLedger() bool { return w.Ledger != "" || w.Mark.Era != 0 || w.Copy.Era != 0 }

// StaleCheck compares a new leader's ledger with what the stores know, since control's disks may be old or empty.
type StaleCheck struct {
	*persist.Txn
	commits *commitlog.Log
	members *Members

	Reports map[int]StoreReport // by store; kept only until the ledger is current
}

func NewStaleCheck(tx *persist.Txn, commits *commitlog.Log, members *Members) *StaleCheck {
	return &StaleCheck{Txn: tx, commits: commits, members: members, Reports: map[int]StoreReport{}}
}

// KnowsOf reports whether the ledger has every commit that a store knows of. Until the ledger is current, that includes
// commits in the store's mirror beyond the last one marked safe, since they may have become safe before the store was
// told.
func (sc *StaleCheck) KnowsOf(word StoreReport) bool {
	return sc.HasMark(word) && (sc.commits.Current() || word.Copy.Compare(sc.commits.At) <= 0)
}

func (sc *StaleCheck) HasMark(word StoreReport) bool {
	return (word.Ledger == "" || word.Ledger == sc.Head.ID) && sc.commits.Lineage.Contains(sc.commits.At, word.Mark)
}

// Unheard lists the stores that must answer before the ledger counts as current, and the blank ones that may have had a
// later commit. fromMirror means that the ledger has been read from a store's mirror.
func (sc *StaleCheck) Unheard(reports map[int]StoreReport, fromMirror bool) (missing, blank []*tracker.Store) {
	stores := func(indexes []int) (list []*tracker.Store) {
		for _, index := range indexes {
			list = append(list, sc.members.StoreAt(index))
		}
		return list
	}
	silent, empty := sc.commits.Unheard(sc.Witnesses(reports), fromMirror)
	return stores(silent), stores(empty)
}

// Witnesses describes every store, with its report if it has made one.
func (sc *StaleCheck) Witnesses(reports map[int]StoreReport) []commitlog.Witness {
	list := make([]commitlog.Witness, len(sc.members.Stores))
	for i, st := range sc.members.Stores {
		word, answered := reports[st.Node.Index]
		list[i] = commitlog.Witness{
			Store: st.Node.Index, Rack: st.Node.Rack, Present: st.Standing == model.Present, WrittenOff: st.Standing == model.Absent,
			Emptied: st.Emptied, RecordedSilent: st.Silent, NeverCalled: st.Boot == 0 && !word.KnowsLedger(),
			Live: st.Live, Answered: answered, Restarted: word.Boot != st.Boot, Mirror: word.Report,
			StillBlank: st.HasNoMirror() && word.Disk != "" && word.Disk == st.Disk,
		}
	}
	return list
}

// Unchecked names the stores that a new leader has long been waiting for.
func (sc *StaleCheck) Unchecked() []string {
	if sc.commits.Current() || sc.commits.Stale != "" || !sc.commits.Stalled(sc.Now) {
		return nil
	}
	missing, _ := sc.Unheard(sc.Reports, false)
	return tracker.NamesOf(missing)
}

// Note takes a store's report.
func (sc *StaleCheck) Note(st *tracker.Store, word StoreReport) {
	word.Piece = nil
	sc.Reports[st.Node.Index] = word
}

// Passed drops the stores' reports, once the ledger is known to be current.
func (sc *StaleCheck) Passed() { sc.Reports = map[int]StoreReport{} }
