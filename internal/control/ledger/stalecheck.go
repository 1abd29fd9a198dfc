package ledger

import (
	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
)

// storeReport is a store's report of the ledger that it last knew.
type storeReport struct {
	mirrorwire.Report
	ledger string
	disk   string
	boot   uint64
}

func (w storeReport) knowsLedger() bool { return w.ledger != "" || w.Mark.Era != 0 || w.Copy.Era != 0 }

// staleCheck compares a new leader's ledger with what the stores know, since control's disks may be old or empty.
type staleCheck struct {
	*txn
	commits *commitlog.Log
	members *members

	reports map[int]storeReport // by store; kept only until the ledger is current
}

// knowsOf reports whether the ledger has every commit that a store knows of. Until the ledger is current, that includes
// commits in the store's mirror beyond the last one marked safe, since they may have become safe before the store was
// told.
func (sc *staleCheck) knowsOf(word storeReport) bool {
	return sc.hasMark(word) && (sc.commits.Current() || word.Copy.Compare(sc.commits.At) <= 0)
}

func (sc *staleCheck) hasMark(word storeReport) bool {
	return (word.ledger == "" || word.ledger == sc.head.ID) && sc.commits.Lineage.Contains(sc.commits.At, word.Mark)
}

// unheard lists the stores that must answer before the ledger counts as current, and the blank ones that may have had a
// later commit. fromMirror means that the ledger has been read from a store's mirror.
func (sc *staleCheck) unheard(reports map[int]storeReport, fromMirror bool) (missing, blank []*store) {
	stores := func(indexes []int) (list []*store) {
		for _, index := range indexes {
			list = append(list, sc.members.storeAt(index))
		}
		return list
	}
	silent, empty := sc.commits.Unheard(sc.witnesses(reports), fromMirror)
	return stores(silent), stores(empty)
}

// witnesses describes every store, with its report if it has made one.
func (sc *staleCheck) witnesses(reports map[int]storeReport) []commitlog.Witness {
	list := make([]commitlog.Witness, len(sc.members.stores))
	for i, st := range sc.members.stores {
		word, answered := reports[st.Node.Index]
		list[i] = commitlog.Witness{
			Store: st.Node.Index, Rack: st.Node.Rack, Present: st.Standing == model.Present, WrittenOff: st.Standing == model.Absent,
			Emptied: st.Emptied, RecordedSilent: st.Silent, NeverCalled: st.Boot == 0,
			Live: st.live, Answered: answered, Restarted: word.boot != st.Boot, Mirror: word.Report,
			StillUntied: st.Untied && word.disk != "" && word.disk == st.Disk,
		}
	}
	return list
}

// unchecked names the stores that a new leader has long been waiting for.
func (sc *staleCheck) unchecked() []string {
	if sc.commits.Current() || sc.commits.Stale != "" || !sc.commits.Stalled(sc.now) {
		return nil
	}
	missing, _ := sc.unheard(sc.reports, false)
	return namesOf(missing)
}

// note takes a store's report.
func (sc *staleCheck) note(st *store, word storeReport) {
	word.Piece = nil
	sc.reports[st.Node.Index] = word
}

// passed drops the stores' reports, once the ledger is known to be current.
func (sc *staleCheck) passed() { sc.reports = map[int]storeReport{} }
