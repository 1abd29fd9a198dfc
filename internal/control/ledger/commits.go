package ledger

// Control's disks may be lost or old, so they are never the only copy. Every commit
// also goes to the stores (package mirror), and three rules follow:
//
//   - A new leader does nothing with the stores until their marks show that it is not stale.
//   - A decision, a run's number, a menu or a mask is told only once it is safe in the mirrors.
//   - A segment is deleted only once the commit that replaced it is safe.

import (
	"math"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/mirror"
)

const (
	// mirrorPatience is how long answers wait for mirrors that make no progress.
	mirrorPatience = 3 * time.Second
	// maxUnsafe bounds the list of unsafe changes. Beyond it, those of one run are merged.
	maxUnsafe = 64
)

type mirrorRecord struct {
	At     mirror.Position `json:"at"`
	Unsafe []unsafeChange  `json:"unsafe,omitempty"`
	New    bool            `json:"new,omitempty"`   // none of its commits has been safe, so no store is tied to it
	Lossy  bool            `json:"lossy,omitempty"` // a recovery has gone on without some commits
	Stale  string          `json:"stale,omitempty"` // why the ledger must be recovered
}

// unsafeChange is a commit that may not be told yet. It changed decisions of a run
// from a block on, or if Run is 0 it made an announcement: of the run whose number is in Block, or of none.
type unsafeChange struct {
	Seq   uint64 `json:"seq"`
	Run   uint32 `json:"run,omitempty"`
	Block uint64 `json:"block,omitempty"`
}

const noRun = math.MaxUint64

// commits numbers the ledger's commits, and knows which are safe: in the mirrors of stores in two racks.
type commits struct {
	*txn

	mirrorRecord
	lineage mirror.Lineage
	sender  *mirror.Sender    // nil until the ledger is known to be current
	records map[string][]byte // as stored, but for the segments', which are too many to keep twice
	moved   time.Time         // when the mirrors last advanced, or had all commits
}

// current reports whether the ledger may act on the stores.
func (cm *commits) current() bool { return cm.sender != nil }

func (cm *commits) safe() mirror.Position {
	if cm.sender == nil {
		return mirror.Position{}
	}
	return cm.sender.Safe()
}

// established reports whether this leader's term is safe. Only then may its serial numbers
// name segments, since no later leader can use the same ones.
func (cm *commits) established() bool { return cm.safe().Era != 0 }

func (cm *commits) stalled(now time.Time) bool { return now.Sub(cm.moved) > mirrorPatience }

// nextCommit returns the number of the commit that will have all changes so far.
func (cm *commits) nextCommit() uint64 {
	cm.dirty[mirrorKey] = &cm.mirrorRecord
	return cm.At.Seq + 1
}

// noteDecision holds back answers on a run from a block on, until the next commit is safe.
func (cm *commits) noteDecision(k blockKey) {
	change := unsafeChange{cm.nextCommit(), k.run(), k.block()}
	for i := len(cm.Unsafe) - 1; i >= 0 && (cm.Unsafe[i].Seq == change.Seq || len(cm.Unsafe) >= maxUnsafe); i-- {
		if cm.Unsafe[i].Run == change.Run {
			cm.Unsafe[i] = unsafeChange{change.Seq, change.Run, min(cm.Unsafe[i].Block, change.Block)}
			return
		}
	}
	cm.Unsafe = append(cm.Unsafe, change)
}

// announce holds back a new run, or with noRun a menu, mask or move, from users and nodes until it is safe.
func (cm *commits) announce(run uint64) { cm.noteDecision(blockKey{0, run}) }

// unsafe returns the last unsafe commit that changed a run, and the first block that any did.
func (cm *commits) unsafe(run uint32) (seq, block uint64) {
	for _, c := range cm.Unsafe {
		if c.Run == run {
			if seq == 0 || c.Block < block {
				block = c.Block
			}
			seq = c.Seq
		}
	}
	return seq, block
}

// beginEra makes the ledger current, so that its commits go to the mirrors.
func (cm *commits) beginEra(snapshot func() mirror.Snapshot) {
	cm.At = cm.lineage.Begin(cm.At, cm.now)
	// A leader that was lost with control's disks may have had this term, and told the stores its first serials.
	cm.serial += uint64(cm.At.Era) % (1 << (termShift - 2))
	cm.sender, cm.moved = mirror.NewSender(cm.At, snapshot), cm.now
	cm.dirty[lineageKey] = &cm.lineage
	cm.nextCommit()
}

// resumeAfter places a recovered ledger after the newest commit that any store has heard of.
// tied means that some store knows a commit to have been safe, and lossy that the ledger may lack some.
func (cm *commits) resumeAfter(newest mirror.Position, tied, lossy bool) {
	if cm.At, cm.New = cm.lineage.Begin(newest, cm.now), cm.New && !tied && !lossy; lossy {
		cm.lineage.Since, cm.Lossy = cm.At.Era, true
	}
	cm.dirty[lineageKey] = &cm.lineage
	cm.nextCommit()
}

// markStale stops the ledger until it is recovered.
func (cm *commits) markStale(reason string) {
	cm.nextCommit()
	cm.Stale, cm.sender = reason, nil
}

// keepWaiting restarts the time after which the mirrors count as stalled.
func (cm *commits) keepWaiting() { cm.moved = cm.now }

// noteSafe records that the commits up to seq have become safe.
func (cm *commits) noteSafe(seq uint64) {
	if cm.moved = cm.now; cm.New {
		cm.New = false
		cm.nextCommit()
	}
	unsafe := len(cm.Unsafe)
	cm.Unsafe = slices.DeleteFunc(cm.Unsafe, func(c unsafeChange) bool { return c.Seq <= seq })
	if unsafe > 0 && len(cm.Unsafe) == 0 {
		cm.nextCommit() // store the empty list, or the next leader would hold those answers back again
	}
}

// dropMirror stops counting on a store's mirror.
func (cm *commits) dropMirror(st *store) {
	if cm.current() {
		cm.sender.Drop(st.Node.Index)
	}
}

func (cm *commits) tick(now time.Time) {
	if cm.current() && cm.safe().Seq == cm.At.Seq && cm.established() {
		cm.moved = now
	}
}

// number gives the coming commit its position.
func (cm *commits) number(runs int) {
	if cm.current() && len(cm.dirty) > 0 {
		cm.At.Seq, cm.At.Term, cm.At.Run = cm.nextCommit(), cm.head.Term, uint32(runs)
	}
}

func (cm *commits) commit(puts map[string][]byte, deletes []string) {
	for _, key := range deletes {
		delete(cm.records, key)
	}
	cm.keep(puts)
	if cm.current() && len(puts) > 0 {
		cm.sender.Commit(cm.At, puts, deletes)
	}
}

func (cm *commits) keep(records map[string][]byte) {
	for key, value := range records {
		if key < ColdPrefix && !strings.HasPrefix(key, segmentPrefix) {
			cm.records[key] = value
		}
	}
}
