package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/mirror"
)

// recovery is the rebuilding of a stale ledger. It reads the newest mirror, and takes
// that for the ledger if it passes the check that any new leader must pass.
type recovery struct {
	who      string
	loseData bool
	readable map[int]mirror.Position // how far mirrors could really be read, by store
	lacking  map[*store][]string     // the stores that know of commits which a mirror lacks

	from    *store
	reader  mirror.Reader
	found   *Ledger // once the mirror is read
	awaited []string
	failure error
	records map[string][]byte // to take the place of the stored ones
}

// Recover starts or continues a recovery, if the ledger is stale. When Recovered has
// records, the owner must store them and open the ledger anew.
func (l *Ledger) Recover(who string, request api.Recover, now time.Time) (api.Recovery, error) {
	l.now = now
	m := &l.mirror
	if m.Stale == "" {
		if request.LoseData { // a ledger that cannot tell whether it is stale is taken to be current
			for _, name := range l.unchecked() {
				l.members[name].Silent = true
				l.record(who, "recover", "goes on without a word from "+name)
			}
		}
		racks := map[int]bool{}
		for _, st := range l.stores {
			if st.takesWrites() {
				racks[st.Node.Rack] = true
			}
		}
		done := m.established() || m.current() && len(racks) < l.mirrorRacks() // then there is no more to wait for
		return api.Recovery{Done: done, Awaited: l.unchecked(), Runs: len(l.runs)}, nil
	}
	if l.recovery == nil {
		l.recovery = &recovery{readable: map[int]mirror.Position{}, lacking: map[*store][]string{}}
	}
	r := l.recovery
	r.who, r.loseData = who, request.LoseData
	l.advanceRecovery()
	progress := api.Recovery{Stale: true, Awaited: r.awaited, Bytes: r.reader.Bytes}
	if r.from != nil {
		progress.From = r.from.Node.Name()
	}
	return progress, r.failure
}

// Recovered is the records that must replace all the ledger's, or nil.
func (l *Ledger) Recovered() map[string][]byte {
	if l.recovery == nil {
		return nil
	}
	return l.recovery.records
}

// unchecked names the stores that a new leader has long been waiting for.
func (l *Ledger) unchecked() []string {
	if m := &l.mirror; m.current() || m.Stale != "" || !m.stalled(l.now) {
		return nil
	}
	return namesOf(l.unheard(l.mirror.reports))
}

func namesOf(stores []*store) (names []string) {
	for _, st := range stores {
		names = append(names, st.Node.Name())
	}
	return names
}

// ownReports is the word of the stores that belong to the ledger that most do, or to none.
func (l *Ledger) ownReports() map[int]storeWord {
	stores := map[string]int{}
	for _, word := range l.mirror.reports {
		if word.ledger != "" {
			stores[word.ledger]++
		}
	}
	own := ""
	for _, id := range slices.Sorted(maps.Keys(stores)) {
		if stores[id] > stores[own] {
			own = id
		}
	}
	reports := maps.Clone(l.mirror.reports)
	maps.DeleteFunc(reports, func(_ int, word storeWord) bool { return word.ledger != "" && word.ledger != own })
	for index, at := range l.recovery.readable {
		if word, ok := reports[index]; ok {
			word.Copy = at
			reports[index] = word
		}
	}
	return reports
}

func (l *Ledger) advanceRecovery() {
	r := l.recovery
	if r.records != nil {
		return
	}
	r.awaited, r.failure = nil, nil
	reports := l.ownReports()
	usable := func(st *store) bool {
		return st != nil && reports[st.Node.Index].Copy.Era != 0 && (st.live || st == r.from && r.found != nil) && (r.lacking[st] == nil || r.loseData)
	}
	var best *store
	var unanswered []*store
	for _, st := range slices.Concat([]*store{r.from}, l.stores) {
		if usable(st) && (best == nil || reports[st.Node.Index].Copy.Compare(reports[best.Node.Index].Copy) > 0) {
			best = st
		}
	}
	for _, st := range l.stores {
		if _, answered := l.mirror.reports[st.Node.Index]; (!answered || !st.live) && st.Standing != api.Absent {
			unanswered = append(unanswered, st)
		}
	}
	if best != r.from {
		r.from, r.reader, r.found = best, mirror.Reader{Records: map[string][]byte{}}, nil
	}
	switch {
	case r.found != nil:
		l.concludeRecovery(reports)
	case best != nil:
	case len(unanswered) > 0 && (!r.loseData || slices.ContainsFunc(unanswered, func(st *store) bool { return st.live })):
		r.awaited = namesOf(unanswered)
	case l.mirror.New && len(unanswered) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(l.mirror.reports)), storeWord.knowsLedger):
		r.records = map[string][]byte{} // the only mirror of a site's first commits is lost, and none of them was safe
	case len(r.lacking) > 0:
		later := slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(r.lacking))...))))
		r.failure = api.ErrConflict.With("%v know of commits that are in no mirror that can be read; "+
			"bring back the stores' disks, or go on without those commits with --lose-data", later)
	default:
		r.failure = api.ErrConflict.With("no store has a mirror of the ledger that can be read; restore control's disks from a backup")
	}
}

// serveRecovery takes a piece of a store's mirror, and asks for the next.
func (l *Ledger) serveRecovery(st *store, piece *mirror.Piece) mirror.Orders {
	r := l.recovery
	if r == nil || r.from != st || r.found != nil {
		return mirror.Orders{}
	}
	if piece != nil && piece.Offset == r.reader.Bytes {
		if r.reader.Take(piece.Data); len(piece.Data) == 0 || r.reader.Err != nil {
			l.openMirror()
			l.advanceRecovery()
			return mirror.Orders{}
		}
	}
	return mirror.Orders{Read: new(r.reader.Bytes)}
}

func (l *Ledger) openMirror() {
	r := l.recovery
	found, err := Open(l.config, r.reader.Records, l.now)
	if r.found, r.readable[r.from.Node.Index] = found, r.reader.At; err != nil || r.reader.At.Era == 0 {
		l.record("ledger", "mirror unreadable", fmt.Sprintf("%s: %v", r.from.Node.Name(), cmp.Or(err, r.reader.Err)))
		r.readable[r.from.Node.Index], r.from, r.found = mirror.Position{}, nil, nil
	}
}

// concludeRecovery adopts the ledger that was found, unless a later one may exist.
func (l *Ledger) concludeRecovery(reports map[int]storeWord) {
	r := l.recovery
	found, newest := r.found, r.found.mirror.At
	var later []string
	for _, st := range l.stores {
		word := reports[st.Node.Index]
		for _, p := range [...]mirror.Position{word.Mark, word.Copy} {
			newest.Era, newest.Term, newest.Run = max(newest.Era, p.Era), max(newest.Term, p.Term), max(newest.Run, p.Run)
		}
		if !found.hasMark(word) {
			later = append(later, st.Node.Name())
		}
	}
	for _, st := range found.stores { // the ledger that listens knows who has had time to answer
		if at, known := l.storeIndex(st.Node.Index); known || l.mirror.stalled(l.now) {
			st.live = known && l.stores[at].live
		}
	}
	missing := found.unheard(reports)
	switch {
	case len(missing) > 0 && (!r.loseData || slices.ContainsFunc(missing, func(st *store) bool { return st.live })):
		r.awaited = namesOf(missing)
		return
	case len(later) > 0 && !r.loseData:
		r.lacking[r.from] = later
		l.advanceRecovery()
		return
	}
	for _, st := range missing {
		st.Silent = true
		found.saveMember(st.member)
	}
	found.now = l.now
	found.record(r.who, "recover", fmt.Sprintf("from the mirror on %s, at commit %d; %s", r.from.Node.Name(), found.mirror.At.Seq, l.mirror.Stale))
	found.goOnAfter(newest, len(later)+len(missing) > 0)
	puts, deletes := found.Changes()
	r.records = r.reader.Records
	Batch{puts, deletes}.Apply(r.records)
}

// goOnAfter makes a recovered ledger follow all that any store has heard of.
func (l *Ledger) goOnAfter(newest mirror.Position, lossy bool) {
	for uint32(len(l.runs)) < newest.Run {
		l.saveRun(l.addRun(runRecord{StartedBy: "unknown", Run: api.Run{Number: uint32(len(l.runs)) + 1, Ended: true}}))
		l.record("ledger", "run lost", fmt.Sprintf("run %d is in no mirror; its segments stay on the stores", len(l.runs)))
	}
	m := &l.mirror
	if m.At, m.New = m.lineage.Begin(newest, l.now), false; lossy {
		m.lineage.Since, m.Lossy = m.At.Era, true
	}
	l.dirty[lineageKey] = &m.lineage
	l.nextCommit()
	l.head.Term, l.head.OrdersSum = max(l.head.Term, newest.Term), 0 // nodes may have had later orders
	l.reviseOrders()
}

// Batch is one atomic change of the stored records.
type Batch struct {
	Puts    map[string][]byte
	Deletes []string
}

// Apply makes the change to records in memory.
func (b Batch) Apply(records map[string][]byte) {
	maps.Copy(records, b.Puts)
	for _, key := range b.Deletes {
		delete(records, key)
	}
}

// batchBytes keeps a batch well within what the quorum takes at once.
const batchBytes = 4 << 20

// batches cuts changes, in which nil deletes, into batches. Their keys are in order, which etcd stores fastest.
func batches(changes map[string][]byte) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		batch, size := Batch{Puts: map[string][]byte{}}, 0
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			if changes[key] == nil {
				batch.Deletes = append(batch.Deletes, key)
			} else {
				batch.Puts[key] = changes[key]
			}
			if size += len(key) + len(changes[key]); size >= batchBytes {
				if !yield(batch) {
					return
				}
				batch, size = Batch{Puts: map[string][]byte{}}, 0
			}
		}
		if size > 0 {
			yield(batch)
		}
	}
}

// Replace gives the batches that turn the stored records into the recovered ones.
// Until the last is stored, the ledger opens as a stale one with no records.
func Replace(stored, recovered map[string][]byte) []Batch {
	changes := map[string][]byte{}
	for key := range stored {
		if recovered[key] == nil && key != replacingKey {
			changes[key] = nil
		}
	}
	for key, value := range recovered {
		if !bytes.Equal(stored[key], value) {
			changes[key] = value
		}
	}
	begin := Batch{Puts: map[string][]byte{replacingKey: seal(replacingKey, nil)}}
	return append(slices.AppendSeq([]Batch{begin}, batches(changes)), Batch{Deletes: []string{replacingKey}})
}
