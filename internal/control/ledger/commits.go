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

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
)

const (
	// mirrorPatience is how long answers wait for mirrors that make no progress.
	mirrorPatience = 3 * time.Second
	// maxUnsafe bounds the list of unsafe changes. Beyond it, the changes of one fill are merged into one entry.
	// Announcements are never merged.
	maxUnsafe = 64
)

type mirrorRecord struct {
	At     mirrorwire.Position `json:"at"`
	Unsafe []unsafeChange      `json:"unsafe,omitempty"`
	New    bool                `json:"new,omitempty"`   // no commit of this ledger has been safe yet, so no store is tied to it
	Lossy  bool                `json:"lossy,omitempty"` // a recovery has gone on without some commits
	Stale  string              `json:"stale,omitempty"` // why the ledger must be recovered
	Breaks []recoveryBreak     `json:"breaks,omitempty"`
}

// recoveryBreak is a recovery that went on without some commits. Those may have used the fill numbers from Fill on, in
// segments that were named in terms up to Term.
type recoveryBreak struct {
	Term uint64   `json:"term"`
	Fill ids.Fill `json:"run"`
}

// unsafeChange is a commit that users may not be shown yet. It changed the decisions of fill Fill, from Block on. If Fill
// is 0 the commit made an announcement, and Block is the number of the new run, or noRun.
type unsafeChange struct {
	Seq   uint64   `json:"seq"`
	Fill  ids.Fill `json:"run,omitempty"`
	Block uint64   `json:"block,omitempty"`
}

const (
	noRun = math.MaxUint64
	// labels is a special value of unsafeChange.Run. It marks a commit that began a further run of a fill, and Block
	// then holds that run's number.
	labels = math.MaxUint32
)

// commits numbers the ledger's commits, and knows which are safe: in the mirrors of stores in two racks.
type commits struct {
	*txn

	mirrorRecord
	lineage mirror.Lineage
	sender  *mirror.Sender    // nil until the ledger is known to be current
	records map[string][]byte // the stored records, except the segments', which are too many to keep twice
	moved   time.Time         // when the mirrors last advanced, or had all commits
}

// current reports whether the stores have confirmed that no later ledger exists. Until then the ledger gives them no
// orders.
func (cm *commits) current() bool { return cm.sender != nil }

func (cm *commits) safe() mirrorwire.Position {
	if cm.sender == nil {
		return mirrorwire.Position{}
	}
	return cm.sender.Safe()
}

// established reports whether a commit of this leader's term is safe. Only then may its serial numbers name segments,
// since only then can no later leader use the same numbers.
func (cm *commits) established() bool { return cm.safe().Era != 0 }

func (cm *commits) stalled(now time.Time) bool { return now.Sub(cm.moved) > mirrorPatience }

// nextCommit returns the number of the commit that will have all changes so far.
func (cm *commits) nextCommit() uint64 {
	cm.dirty[mirrorKey] = &cm.mirrorRecord
	return cm.At.Seq + 1
}

// noteDecision holds back answers about a fill, from the given block on, until the next commit is safe.
func (cm *commits) noteDecision(k blockKey) {
	change := unsafeChange{cm.nextCommit(), k.fill(), k.block()}
	for i := len(cm.Unsafe) - 1; i >= 0 && (cm.Unsafe[i].Seq == change.Seq || len(cm.Unsafe) >= maxUnsafe && change.Fill != 0); i-- {
		if cm.Unsafe[i].Fill == change.Fill {
			cm.Unsafe[i] = unsafeChange{change.Seq, change.Fill, min(cm.Unsafe[i].Block, change.Block)}
			return
		}
	}
	cm.Unsafe = append(cm.Unsafe, change)
}

// announce hides a new run from users and nodes until its commit is safe. With noRun it does the same for a menu, mask
// or move.
func (cm *commits) announce(run uint64) { cm.noteDecision(blockKey{0, run}) }

// unannounced reports whether a commit made an announcement that is not safe yet.
func (cm *commits) unannounced(seq uint64) bool {
	return slices.ContainsFunc(cm.Unsafe, func(c unsafeChange) bool { return c.Fill == 0 && c.Seq == seq })
}

// unsafe returns the last unsafe commit that changed a fill, and the first block that any unsafe commit changed.
func (cm *commits) unsafe(fill ids.Fill) (seq, block uint64) {
	for _, c := range cm.Unsafe {
		if c.Fill == fill {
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
	// A leader whose state was lost with control's disks may have had the same term, and named segments with its first
	// serials. The offset avoids those names.
	cm.serial += uint64(cm.At.Era) % (1 << (termShift - 2))
	cm.sender, cm.moved = mirror.NewSender(cm.At, snapshot), cm.now
	cm.dirty[lineageKey] = &cm.lineage
	cm.nextCommit()
}

// mayBeLostFill reports whether a segment may be of a fill that a recovery has lost, and not of the one that has its
// number now.
func (cm *commits) mayBeLostFill(name uint64, fill ids.Fill) bool {
	return slices.ContainsFunc(cm.Breaks, func(b recoveryBreak) bool { return name>>termShift <= b.Term && fill >= b.Fill })
}

// resumeAfter numbers a recovered ledger's commits after the newest one that any store has heard of. tied means that
// some store knows of a safe commit, and lossy that the recovered ledger may lack some commits.
func (cm *commits) resumeAfter(newest mirrorwire.Position, tied, lossy bool) {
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

// keepWaiting restarts the timeout after which the mirrors count as stalled.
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

// number assigns the next commit its position in the mirrors.
func (cm *commits) number(newest ids.Run) {
	if cm.current() && len(cm.dirty) > 0 {
		cm.At.Seq, cm.At.Term, cm.At.Run = cm.nextCommit(), cm.head.Term, newest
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
