package ledger

// Control's disks may be lost or old, so nothing rests on them alone. Every commit
// also goes to the stores (package mirror), and three rules follow:
//
//   - A new leader does nothing with the stores until their marks show that it is not stale.
//   - A decision, a run's number or a menu is told only once it is safe in the mirrors.
//   - A segment is deleted only once the commit that replaced it is safe.

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/mirror"
)

const (
	// mirrorPatience is how long answers wait for mirrors that make no progress.
	mirrorPatience = 3 * time.Second
	// maxUnsafe is how many changes are told apart while they wait.
	maxUnsafe = 64
	// snapshotRecords makes a frame of about 4 MB.
	snapshotRecords = 32_768
)

// mirroring is how far the ledger is on the stores.
type mirroring struct {
	mirrorRecord
	lineage mirror.Lineage
	sender  *mirror.Sender    // nil until the ledger is known to be current
	records map[string][]byte // as stored, but for the segments', which are too many to keep twice
	reports map[int]storeWord // by store; kept only while there is no sender
	used    bool              // a readout has spoken of a run that the ledger lacks
	moved   time.Time         // when the mirrors last advanced, or had all

	// These gather what the answer in the making rests on.
	needed  uint64
	refusal error
}

type mirrorRecord struct {
	At     mirror.Position `json:"at"`
	Unsafe []unsafeChange  `json:"unsafe,omitempty"`
	New    bool            `json:"new,omitempty"`   // none of its commits has been safe, so no store is tied to it
	Lossy  bool            `json:"lossy,omitempty"` // a recovery has gone on without some commits
	Stale  string          `json:"stale,omitempty"` // why the ledger must be recovered
}

// unsafeChange is a commit that may not be told yet. It changed decisions of a run
// from a block on, or if Run is 0 it added a menu, or the run whose number is in Block.
type unsafeChange struct {
	Seq   uint64 `json:"seq"`
	Run   uint32 `json:"run,omitempty"`
	Block uint64 `json:"block,omitempty"`
}

// storeWord is what a store has said of the ledger that it knew.
type storeWord struct {
	mirror.Report
	ledger string
	boot   uint64
}

func (w storeWord) knowsLedger() bool { return w.ledger != "" || w.Mark.Era != 0 || w.Copy.Era != 0 }

// current reports whether the ledger may act on the stores.
func (m *mirroring) current() bool { return m.sender != nil }

func (m *mirroring) safe() mirror.Position {
	if m.sender == nil {
		return mirror.Position{}
	}
	return m.sender.Safe()
}

// established reports whether this leader's term is safe, so that no other can
// give a segment one of its serial numbers for a name.
func (m *mirroring) established() bool { return m.safe().Era != 0 }

func (m *mirroring) stalled(now time.Time) bool { return now.Sub(m.moved) > mirrorPatience }

// nextCommit returns the number of the commit that will have all changes so far.
func (l *Ledger) nextCommit() uint64 {
	l.dirty[mirrorKey] = &l.mirror.mirrorRecord
	return l.mirror.At.Seq + 1
}

// noteDecision holds back answers on a run from a block on, until the next commit is safe.
func (l *Ledger) noteDecision(k blockKey) {
	m, change := &l.mirror, unsafeChange{l.nextCommit(), k.run(), k.block()}
	for i := len(m.Unsafe) - 1; i >= 0 && (m.Unsafe[i].Seq == change.Seq || len(m.Unsafe) >= maxUnsafe); i-- {
		if m.Unsafe[i].Run == change.Run {
			m.Unsafe[i] = unsafeChange{change.Seq, change.Run, min(m.Unsafe[i].Block, change.Block)}
			return
		}
	}
	m.Unsafe = append(m.Unsafe, change)
}

// announce holds back a new run, or with noRun a new menu, from users and nodes until it is safe.
func (l *Ledger) announce(run uint64) { l.noteDecision(blockKey{0, run}) }

const noRun = math.MaxUint64

// restOnAnnouncements makes the answer wait for any new run or menu.
func (l *Ledger) restOnAnnouncements(vital bool) {
	seq, _ := l.mirror.unsafe(0)
	l.restOn(seq, vital)
}

// announcedRuns is the runs whose numbers may be told now.
func (l *Ledger) announcedRuns() []*run {
	if seq, first := l.mirror.unsafe(0); seq != 0 && first != noRun {
		return l.runs[:first-1]
	}
	return l.runs
}

// unsafe returns the last unsafe commit that changed a run, and the first block that any did.
func (m *mirroring) unsafe(run uint32) (seq, block uint64) {
	for _, c := range m.Unsafe {
		if c.Run == run {
			if seq == 0 || c.Block < block {
				block = c.Block
			}
			seq = c.Seq
		}
	}
	return seq, block
}

// restOn makes the answer wait until the ledger is current and a commit is safe. If
// the mirrors have stalled, the answer is refused if that is vital, and else given.
func (l *Ledger) restOn(seq uint64, vital bool) {
	m := &l.mirror
	switch {
	case m.Stale != "":
		m.refusal = api.ErrConflict.With("control's ledger is older than the stores (%s); run `kestrel recover`", m.Stale)
	case !m.stalled(l.now) && !m.current():
		m.needed = max(m.needed, seq, m.At.Seq+1)
	case !m.stalled(l.now):
		m.needed = max(m.needed, seq)
	case vital && seq > m.safe().Seq:
		m.refusal = errUnmirrored
	}
}

// restOnAll makes the answer wait for all changes so far. A command needs it even if it changes
// nothing: it may be a repeat, whose first try changed a ledger that has since proved stale.
func (l *Ledger) restOnAll() { l.restOn(l.nextCommit(), false) }

// restOnCheck refuses an answer about runs for as long as the ledger may be stale.
func (l *Ledger) restOnCheck() {
	if unheard := l.unchecked(); len(unheard) > 0 {
		l.mirror.refusal = api.ErrNotReady.With("control cannot tell whether its ledger is current until more stores answer; it waits for %v", unheard)
	}
}

// Change applies an operator's change, unless the ledger may be stale: a recovery would then undo
// it. The answer waits until the change is safe, or the mirrors have stalled.
func (l *Ledger) Change(apply func()) {
	l.restOn(0, false)
	if l.restOnCheck(); l.mirror.refusal == nil {
		apply()
		l.restOnAll()
	}
}

var errUnmirrored = api.ErrNotReady.With("the newest records are not on stores in two racks yet; `kestrel status` names the stores that do not answer")

// Answer runs the calls that make up an answer to a user or a readout. That may be
// given only if there is no refusal, and once Mirrored allows it for the number returned.
func (l *Ledger) Answer(now time.Time, calls func()) (needed uint64, refusal error) {
	l.now, l.mirror.needed, l.mirror.refusal = now, 0, nil
	calls()
	return l.mirror.needed, l.mirror.refusal
}

// Mirrored reports whether an answer may be given now. If not, it is either worth
// waiting for, or must be made afresh.
func (l *Ledger) Mirrored(needed uint64, now time.Time) (give, wait bool) {
	m := &l.mirror
	return needed <= m.safe().Seq, m.Stale == "" && !m.stalled(now)
}

// MayOrder reports whether Orders may be given to the nodes. A leader that cannot learn
// whether it is stale gives them in the end, so that the beam can still be stopped.
func (l *Ledger) MayOrder() bool {
	m := &l.mirror
	announced, _ := m.unsafe(0)
	return m.Stale == "" && announced == 0 && (m.current() || m.stalled(l.now))
}

// Stale says why the ledger must be recovered, or is empty.
func (l *Ledger) Stale() string { return l.mirror.Stale }

// knowsOf reports whether a store has heard of nothing that the ledger lacks. Commits
// that are not marked as safe count only at first: by then they may have become so.
func (l *Ledger) knowsOf(word storeWord) bool {
	m := &l.mirror
	return l.hasMark(word) && (m.current() || word.Copy.Compare(m.At) <= 0)
}

func (l *Ledger) hasMark(word storeWord) bool {
	return (word.ledger == "" || word.ledger == l.head.ID) && l.mirror.lineage.Contains(l.mirror.At, word.Mark)
}

// hearMirror takes a store's word on the mirror, and reports whether the ledger is current.
func (l *Ledger) hearMirror(st *store, sync api.StoreSync) bool {
	m, word := &l.mirror, storeWord{sync.Mirror, sync.Ledger, sync.Boot}
	if m.Stale == "" && !l.knowsOf(word) {
		known := mirror.Later(word.Mark, word.Copy)
		reason := fmt.Sprintf("%s knows of commit %d in run %d, and the ledger ends at commit %d in run %d", st.Node.Name(), known.Seq, known.Run, m.At.Seq, len(l.runs))
		l.record("ledger", "ledger stale", reason)
		l.nextCommit()
		m.Stale, m.sender = reason, nil
	}
	if !m.current() {
		word.Piece = nil
		m.reports[st.Node.Index] = word
		l.checkCurrent()
	}
	return m.current()
}

// checkCurrent begins the leader's era if the stores that have answered show that it may.
func (l *Ledger) checkCurrent() {
	m := &l.mirror
	if m.current() || m.Stale != "" {
		return
	}
	if missing := l.unheard(m.reports); len(missing) > 0 {
		if slices.ContainsFunc(missing, func(st *store) bool { return st.live }) {
			m.moved = l.now // answers wait for as long as stores are given to call
		}
		return
	}
	m.At = m.lineage.Begin(m.At, l.now)
	// A leader that was lost with control's disks may have had this term, and told the stores its first serials.
	l.serial += uint64(m.At.Era) % (1 << (termShift - 2))
	m.sender, m.reports, m.moved = mirror.NewSender(m.At, l.snapshot), map[int]storeWord{}, l.now
	l.dirty[lineageKey] = &m.lineage
	l.nextCommit()
}

// unheard lists the stores that must answer before the ledger counts as current.
//
// Any later safe commit is in two racks, so one rack may be silent or have lost its
// disks. A store that the ledger has recorded as silent was sent nothing. One that
// has restarted may have an old disk, so the others are then given time to answer.
func (l *Ledger) unheard(reports map[int]storeWord) (missing []*store) {
	doubtful, heard, restarted := map[int]bool{}, map[int]bool{}, false
	for _, st := range l.stores {
		switch word, answered := reports[st.Node.Index]; {
		case st.Standing == api.Absent && !st.Silent: // written off since the last leader that was current
			doubtful[st.Node.Rack] = true
		case st.Standing == api.Absent || st.Emptied:
		case answered:
			heard[st.Node.Rack], restarted = true, restarted || word.boot != st.Boot
			if word.Mark.Era == 0 && word.Copy.Era == 0 && l.mirror.At.Era != 0 && !l.mirror.New {
				doubtful[st.Node.Rack] = true
			}
		case !st.Silent:
			missing, doubtful[st.Node.Rack] = append(missing, st), true
		}
	}
	enough := len(doubtful) <= 1
	if l.mirror.New { // it knows of no silent store, and a site that is new too must be able to start without some
		enough = len(heard) >= 2 && !l.mirror.used
	}
	if enough && !((restarted || l.mirror.New) && slices.ContainsFunc(missing, func(st *store) bool { return st.live })) {
		return nil
	}
	return missing
}

// mirrorRacks is how many racks make a commit safe: two, unless the others are written off.
func (l *Ledger) mirrorRacks() int { return min(l.racksWithout(nil), 2) }

// serveMirror gives a store its frames, and takes note of what has become safe.
func (l *Ledger) serveMirror(st *store, report mirror.Report) mirror.Orders {
	m := &l.mirror
	before := m.safe()
	if st.Standing != api.Present {
		return mirror.Orders{Mark: before}
	}
	orders := m.sender.Serve(st.Node.Index, st.Node.Rack, report, l.mirrorRacks(), l.now)
	if orders.Mark != before {
		if m.moved = l.now; m.New {
			m.New = false
			l.nextCommit()
		}
		unsafe := len(m.Unsafe)
		m.Unsafe = slices.DeleteFunc(m.Unsafe, func(c unsafeChange) bool { return c.Seq <= orders.Mark.Seq })
		if unsafe > 0 && len(m.Unsafe) == 0 {
			l.nextCommit() // or the next leader would hold those answers back until it has mirrors
		}
	}
	return orders
}

// dropMirror stops counting on a store's mirror.
func (l *Ledger) dropMirror(st *store) {
	if l.mirror.current() {
		l.mirror.sender.Drop(st.Node.Index)
	}
}

// mirrorIsThin reports whether the loss of one more rack could take safe commits with it.
func (l *Ledger) mirrorIsThin() bool {
	m := &l.mirror
	return m.established() && m.sender.Racks() < l.mirrorRacks() || !m.established() && m.stalled(l.now)
}

func (m *mirroring) tick(now time.Time) {
	if m.current() && m.safe().Seq == m.At.Seq && m.established() {
		m.moved = now
	}
}

// numberCommit gives the coming commit its position.
func (l *Ledger) numberCommit() {
	if m := &l.mirror; m.current() && len(l.dirty) > 0 {
		m.At.Seq, m.At.Term, m.At.Run = l.nextCommit(), l.head.Term, uint32(len(l.runs))
	}
}

func (m *mirroring) commit(puts map[string][]byte, deletes []string) {
	for _, key := range deletes {
		delete(m.records, key)
	}
	m.keep(puts)
	if m.current() && len(puts) > 0 {
		m.sender.Commit(m.At, puts, deletes)
	}
}

func (m *mirroring) keep(records map[string][]byte) {
	for key, value := range records {
		if key < ColdPrefix && !strings.HasPrefix(key, segmentPrefix) {
			m.records[key] = value
		}
	}
}

// snapshot goes through what is stored, a little at a time. It starts at once, however large the backlog.
func (l *Ledger) snapshot() mirror.Snapshot {
	// Unlike iter.Pull, these need not be stopped. The maps may change between their steps.
	records, segments := reflect.ValueOf(l.mirror.records).MapRange(), reflect.ValueOf(l.segments).MapRange()
	return func(put func(string, []byte)) bool {
		const weight = 8 // of a block's record against a segment's
		for left := snapshotRecords; left > 0; left-- {
			switch {
			case records != nil && records.Next():
				put(records.Key().String(), records.Value().Bytes())
				left -= weight
			case records != nil:
				records = nil
			case !segments.Next():
				return false
			default:
				if s := segments.Value().Interface().(*seg); s.offer == nil {
					put(segmentKey(s.id), seal(segmentKey(s.id), s.appendRecord(nil)))
				}
			}
		}
		return true
	}
}
