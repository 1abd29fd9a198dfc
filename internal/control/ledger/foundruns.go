package ledger

// A disk may return after a recovery has gone on without it, with a mirror that has lost runs. The leader reads such
// mirrors, the newest first, before it lets the stores overwrite them. It takes the lost fills back (foundfills.go), and
// stores the records as a recovery's are stored, which ends its term.
//
// A fill that had drained can come from any mirror. One that had not is taken only from the last mirror of its history,
// since a later one may have decisions that users have seen. Until that is certain, the returned mirrors stay as they are.
// If the wait is given up, the fill comes back on hold (gating/recoveryhold.go).

import (
	"cmp"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// returnedMirror is a store's mirror from before the last recovery that lost commits.
type returnedMirror struct {
	boot   uint64
	at     mirrorwire.Position
	mark   mirrorwire.Position // the last commit that the store knew to be safe
	reader *mirror.Reader
	whole  bool
	done   bool // it has nothing more to give
	failed bool // its fills could not be taken, so it is kept for as long as the site can spare it

	// waits is set once the mirror has turned out to have a fill that cannot be taken yet. It reports whether that still holds.
	waits func() bool
	// vouched means that an operator has said that no later mirror will return.
	vouched bool
}

// readReturned returns the orders by which a returned mirror is read. While held is true, the store must get no others.
func (r *recovery) readReturned(st *tracker.Store, sync nodeapi.StoreSync) (_ mirrorwire.Orders, held bool) {
	at, m := sync.Mirror.Copy, r.returned[st]
	if (m == nil || m.boot != sync.Boot) && (r.isReturned(at) || r.isReturned(sync.Mirror.Mark)) {
		if r.returned == nil {
			r.returned = map[*tracker.Store]*returnedMirror{}
		}
		m = &returnedMirror{boot: sync.Boot, at: at, mark: sync.Mirror.Mark}
		r.returned[st], r.lastReturn = m, r.Now
		r.recordReturn(st, m.mark)
	}
	if !r.isReturned(at) { // only one store in each rack has the mirror
		if m != nil && !m.whole {
			m.done, m.reader = true, nil
		}
		return mirrorwire.Orders{}, false
	}
	switch piece := sync.Mirror.Piece; {
	case st != r.newestReturned():
		m.reader, m.whole, m.waits = nil, false, nil
		return mirrorwire.Orders{}, false
	case m.reader == nil:
		m.reader = &mirror.Reader{Records: map[string][]byte{}}
	case !m.whole && piece != nil && piece.Offset == m.reader.Bytes:
		if m.reader.Take(piece.Data); len(piece.Data) == 0 || m.reader.Err != nil {
			m.whole = true
		}
	}
	if m.whole {
		return mirrorwire.Orders{}, m.waits == nil
	}
	return mirrorwire.Orders{Read: new(m.reader.Bytes)}, true
}

// recordReturn stores the mark with which a store has come back. The store's own is about to be overwritten, and a later
// leader would then take the store for one that is still away.
func (r *recovery) recordReturn(st *tracker.Store, mark mirrorwire.Position) {
	if r.Head.WentOnFrom.Era != 0 && r.isReturned(mark) && mark.Compare(mirrorwire.Later(r.Head.WentOnFrom, st.CameBackWith)) > 0 {
		st.CameBackWith = mark
		r.members.Save(st.NodeEntry)
	}
}

// beginRecordOfReturns is called as a recovery goes on without the commits after the ledger's last.
func (r *recovery) beginRecordOfReturns() {
	r.Head.WentOnFrom = r.commits.At
	for _, st := range r.members.Stores {
		if st.CameBackWith.Era != 0 {
			st.CameBackWith = mirrorwire.Position{}
			r.members.Save(st.NodeEntry)
		}
	}
}

// isReturned reports whether a mirror at this position may have runs that a recovery has lost, more of the run before
// those, or decisions on blocks that are still open.
func (r *recovery) isReturned(at mirrorwire.Position) bool {
	return r.commits.Lossy && at.Era != 0 && at.Era < r.commits.Lineage.Since &&
		(r.fills.MayLackUpTo(at.Run+1) || r.history.OwesSkip() || slices.ContainsFunc(r.fills.List, func(f *timeline.Fill) bool { return f.FirstOpen < f.DoubtedBefore && !f.Drained() }))
}

// newestReturned returns the store whose returned mirror is to be dealt with first, or nil.
func (r *recovery) newestReturned() (newest *tracker.Store) {
	for st, m := range r.returned {
		if !m.done && (st.Live || m.whole) && (newest == nil || cmp.Or(m.at.Compare(r.returned[newest].at), newest.Node.Index-st.Node.Index) > 0) {
			newest = st
		}
	}
	return newest
}

// keepsMirror reports whether a store's mirror, which is at this position, must not be overwritten yet.
func (r *recovery) keepsMirror(st *tracker.Store, at mirrorwire.Position) bool {
	m, newest := r.returned[st], r.returned[r.newestReturned()]
	if m == nil || m.done && !m.failed || !r.isReturned(at) {
		return false
	}
	return !m.done && (newest == nil || newest.waits == nil) || !r.needsReturnedStores()
}

func (r *recovery) disksAreReturning() bool { return r.Now.Sub(r.lastReturn) < bulletin.ReturnsWithin }

// needsReturnedStores reports whether no commit can become safe unless the returned stores mirror it.
func (r *recovery) needsReturnedStores() bool {
	others := r.members.Racks(func(st *tracker.Store) bool {
		m := r.returned[st]
		return st.TakesWrites() && (m == nil || m.done && !m.failed)
	})
	return !r.disksAreReturning() && others < r.members.MirrorRacks() && r.members.Racks((*tracker.Store).TakesWrites) >= r.members.MirrorRacks()
}

// isLast reports whether the disks show that a history has no later mirror. Each of its safe commits was in two racks, so
// one rack of its stores may stay away. A store that runs on the disk with which the recovery went on counts as back if
// the mirror has that disk as silent, which explains why it lacks those commits. Otherwise it may be an old disk, and
// counts only if strict is not set.
func (r *recovery) isLast(m *returnedMirror, found *roster.Members, strict bool) bool {
	away := found.Racks(func(st *tracker.Store) bool {
		own := r.members.ByName[st.Node.Name()]
		runs := own != nil && own.Store.Live && own.Store.Begun
		back := own != nil && r.hasReturned(own.Store) || runs && (!strict || st.Silent && st.Disk == own.Disk)
		return st.Standing == model.Present && st.Boot != 0 && !back
	})
	behind := slices.ContainsFunc(r.members.Stores, func(st *tracker.Store) bool {
		return st.CameBackWith.Compare(m.at) > 0 || r.returned[st] != nil && r.returned[st].mark.Compare(m.at) > 0
	})
	return away < 2 && !behind
}

func (r *recovery) hasReturned(st *tracker.Store) bool {
	knew := st.CameBackWith
	if m := r.returned[st]; m != nil {
		knew = mirrorwire.Later(knew, mirrorwire.Later(m.at, m.mark))
	}
	return knew.Compare(r.exhausted) > 0
}

// vouchForReturned takes an operator's word that no further disk will return.
func (r *recovery) vouchForReturned(who string) {
	before := r.dueMirror()
	for _, m := range r.returned {
		m.vouched = true
	}
	if r.dueMirror() != before {
		r.history.Record(who, bulletin.RecoverAction, "takes lost runs back without waiting for further disks")
		r.history.RecordLostCommits()
	}
}

// dueMirror returns the store whose mirror has been read and may have something to give now, or nil.
func (r *recovery) dueMirror() *tracker.Store {
	st := r.newestReturned()
	if m := r.returned[st]; m == nil || !m.whole || m.waits != nil && m.waits() || r.records != nil || !r.commits.Current() {
		return nil
	}
	return st
}

// takingBack reports whether a returned mirror may be about to change the list of runs.
func (r *recovery) takingBack() bool {
	m := r.returned[r.newestReturned()]
	return r.records != nil || r.dueMirror() != nil || m != nil && !m.whole
}

// askToTakeBack causes a commit if takeBackRuns has work.
func (r *recovery) askToTakeBack() {
	if r.dueMirror() != nil {
		r.commits.Next()
	}
}

// takeBackRuns deals with a returned mirror that has been read. The ledger must have no unsaved changes.
func (r *recovery) takeBackRuns() {
	st := r.dueMirror()
	if st == nil {
		return
	}
	m := r.returned[st]
	if m.waits = nil; m.reader.At.Era != 0 && m.reader.At.Compare(m.at) < 0 { // its end is damaged
		if m.at = m.reader.At; st != r.newestReturned() {
			return
		}
	}
	if err := r.takeFrom(m, st.Node.Name()); err != nil {
		m.failed = true
		r.history.RecordOnce("mirror unreadable", fmt.Sprintf("%s: no lost run can be taken back from it: %v", st.Node.Name(), err))
	}
	if m.waits == nil && r.records == nil {
		read := m.reader.At.Era != 0
		m.done, m.reader = true, nil
		if !m.failed && read {
			r.exhausted = mirrorwire.Later(r.exhausted, m.at)
		}
	}
}

// takeFrom takes back those of a mirror's lost fills that can be taken now, and notes what the others wait for.
func (r *recovery) takeFrom(m *returnedMirror, store string) error {
	if m.reader.At.Era == 0 {
		return nil
	}
	found, err := Open(r.config, m.reader.Records, r.Now)
	if err != nil || found.txn.Head.ID != r.Head.ID {
		return err
	}
	obstacle := func(f *timeline.Fill) string {
		switch whole := r.fills.HasPlaceFor(f); {
		case f.Number > r.fills.NewestNumber() && len(r.fills.Open()) > 0: // the readouts would end the open fill for a later one
			return "the present fill has ended"
		case (!whole || !f.Drained()) && !r.isLast(m, found.members, whole) && !m.vouched && !r.needsReturnedStores():
			return "no other disk can have later records of it; if all disks are back, or no more will return, give `kestrel recover --lose-data` again"
		}
		return ""
	}
	var taken, waiting []*timeline.Fill
	for _, f := range found.fills.List {
		switch {
		case f.Lost() || !r.fills.HasPlaceFor(f) && len(r.toAdmit(found, f))+len(r.resultsToAdmit(f)) == 0:
		case obstacle(f) == "":
			taken = append(taken, f)
		default:
			waiting = append(waiting, f)
		}
	}
	// The end of the term forgets which disks are back, so the fills that could be taken wait a moment for the others.
	waits := func() bool {
		return (len(taken) == 0 || r.disksAreReturning()) && !slices.ContainsFunc(waiting, func(f *timeline.Fill) bool { return obstacle(f) == "" })
	}
	if len(waiting) > 0 && waits() {
		m.waits = waits
		r.history.RecordFactOnce(bulletin.RunAwaitedAction, timeline.Subject{Run: waiting[0].Number.FirstRun()},
			fmt.Sprintf("what was lost of run %d is on a disk that has returned, and is taken back once %s", waiting[0].Number, obstacle(waiting[0])))
	} else if len(taken) > 0 {
		r.records, err = r.withFills(m.reader.Records, found, taken, store, r.isLast(m, found.members, true))
	}
	if r.records == nil {
		noteOutcomesIn(r.history, found, r.transfers, nil)
		holdDecided(r.gates, found)
	}
	return err
}
