package ledger

import (
	"slices"

	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
)

// storeReport is a store's report of the ledger that it last knew.
type storeReport struct {
	mirrorwire.Report
	ledger string
	boot   uint64
}

func (w storeReport) knowsLedger() bool { return w.ledger != "" || w.Mark.Era != 0 || w.Copy.Era != 0 }

// staleCheck compares a new leader's ledger with what the stores know, since control's disks may be old or empty.
type staleCheck struct {
	*txn
	commits *commits
	members *members

	reports map[int]storeReport // by store; kept only until the ledger is current
}

// knowsOf reports whether the ledger has every commit that a store knows of. Until the ledger is current, that includes
// commits in the store's mirror beyond the last one marked safe, since they may have become safe before the store was
// told.
func (sc *staleCheck) knowsOf(word storeReport) bool {
	return sc.hasMark(word) && (sc.commits.current() || word.Copy.Compare(sc.commits.At) <= 0)
}

func (sc *staleCheck) hasMark(word storeReport) bool {
	return (word.ledger == "" || word.ledger == sc.head.ID) && sc.commits.lineage.Contains(sc.commits.At, word.Mark)
}

// unheard lists the stores that must answer before the ledger counts as current.
//
// Any later safe commit is in two racks, so one rack may be silent or may have lost its disks. A store that the ledger
// has recorded as silent is still given time to call, since it may have returned after the backup that this ledger came
// from. If a store has restarted, it may have an old disk, so all the others are given time to answer. On a new site
// all stores must answer, because a new site looks just like a used one whose only mirror is silent.
//
// An entry of the site file at which no store has ever run counts as one that is recorded as silent.
//
// A mirror may be of any age, so for a ledger that comes from one, no record of silence excuses a store.
func (sc *staleCheck) unheard(reports map[int]storeReport, fromMirror bool) (missing []*store) {
	doubtful, restarted := map[int]bool{}, false
	for _, st := range sc.members.stores {
		switch word, answered := reports[st.Node.Index]; {
		case st.Standing == model.Absent && !st.Silent: // written off since the last leader that was current
			doubtful[st.Node.Rack] = true
		case st.Standing == model.Absent || st.Emptied:
		case answered:
			restarted = restarted || word.boot != st.Boot
			if word.Mark.Era == 0 && word.Copy.Era == 0 && (sc.commits.At.Era != 0 || sc.commits.New) {
				doubtful[st.Node.Rack] = true
			}
		case sc.neverRan(st) && !st.live && !fromMirror:
		case !st.Silent || st.live || fromMirror:
			missing, doubtful[st.Node.Rack] = append(missing, st), true
		}
	}
	if len(doubtful) <= 1 && !((restarted || sc.commits.New) && slices.ContainsFunc(missing, func(st *store) bool { return st.live })) {
		return nil
	}
	return missing
}

// neverRan reports whether a ledger that has been in use has never heard from a store.
func (sc *staleCheck) neverRan(st *store) bool {
	return st.Boot == 0 && sc.commits.At.Era != 0 && !sc.commits.New
}

// unchecked names the stores that a new leader has long been waiting for.
func (sc *staleCheck) unchecked() []string {
	if sc.commits.current() || sc.commits.Stale != "" || !sc.commits.stalled(sc.now) {
		return nil
	}
	return namesOf(sc.unheard(sc.reports, false))
}

// note takes a store's report.
func (sc *staleCheck) note(st *store, word storeReport) {
	word.Piece = nil
	sc.reports[st.Node.Index] = word
}

// passed drops the stores' reports, once the ledger is known to be current.
func (sc *staleCheck) passed() { sc.reports = map[int]storeReport{} }
