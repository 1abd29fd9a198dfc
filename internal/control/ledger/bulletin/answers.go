package bulletin

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
)

var (
	ErrUnmirrored  = rpc.ErrNotReady.With("the newest records are not on stores in two racks yet; `kestrel status` names the stores that do not answer")
	ErrUnconfirmed = rpc.ErrNotReady.With("the command cannot be confirmed while stores in two racks do not answer; " +
		"`kestrel status` names them").InDoubt()
)

// Answers holds back each reply to a user or node until the commits on which it rests are safe.
type Answers struct {
	*persist.Txn
	Commits    *commitlog.Log
	fills      *timeline.Fills
	staleCheck *roster.StaleCheck

	// These fields describe the answer that is being made.
	needed     uint64 // the commit that must be safe first
	Refusal    error
	Confirming bool // it is a command's, which may not succeed before its commit is safe
}

func NewAnswers(tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, staleCheck *roster.StaleCheck) *Answers {
	return &Answers{Txn: tx, Commits: commits, fills: fills, staleCheck: staleCheck}
}

// Answer runs the ledger calls that make up one reply to a user or a node. The reply may be sent only if refusal is
// nil, and only once Mirrored allows it for the commit number returned.
func (an *Answers) Answer(now time.Time, calls func()) (needed uint64, refusal error) {
	an.Now, an.needed, an.Refusal, an.Confirming = now, 0, nil, false
	calls()
	return an.needed, an.Refusal
}

// Confirm makes a command's reply wait until all changes so far are safe. It does so even if the command changed
// nothing, because the command may be a repeat whose first try is not safe yet, or was applied to a ledger that has
// since proved stale.
func (an *Answers) Confirm() {
	an.Confirming = true
	if an.Await(an.Commits.Next(), false); an.Commits.Stalled(an.Now) && an.Refusal == nil {
		an.Refusal = ErrUnconfirmed
	}
}

// RefuseInDoubt refuses a change while the ledger may be stale, since a recovery would undo it.
func (an *Answers) RefuseInDoubt() error {
	err := cmp.Or(an.StaleError(), an.UncheckedError())
	an.Refusal = cmp.Or(err, an.Refusal)
	return err
}

// BeginChange must be called before an operator's change. If it fails, the change must not be made.
func (an *Answers) BeginChange() error {
	an.Confirm()
	return an.RefuseInDoubt()
}

// Announce must be called before a change on which decisions will rest: a new run, menu, mask or move. No node obeys
// such a change until it is safe. So it is refused while the mirrors are stalled, since it would otherwise take effect
// at a time that nobody chose.
func (an *Answers) Announce(run uint64) error {
	if err := an.RefuseUnsafeChange(); err != nil {
		return err
	}
	an.Confirming = true
	an.Commits.Announce(run)
	return nil
}

// RefuseUnsafeChange refuses a change in advance if its commit could not become safe now.
func (an *Answers) RefuseUnsafeChange() error {
	if err := an.RefuseInDoubt(); err != nil {
		return err
	} else if an.Commits.Stalled(an.Now) {
		an.Refusal = ErrUnmirrored
		return ErrUnmirrored
	}
	return nil
}

func (an *Answers) StaleError() error {
	if an.Commits.Stale == "" {
		return nil
	}
	return rpc.ErrConflict.With("control's ledger is older than the stores (%s); run `kestrel recover`", an.Commits.Stale)
}

// Unchecked says why the ledger cannot tell whether it is current, and what the operator should do. Both are empty if
// it can tell.
func (an *Answers) Unchecked() (reason, action string) {
	switch unheard := an.staleCheck.Unchecked(); {
	case len(unheard) == 0:
		return "", ""
	case an.Commits.New:
		return fmt.Sprintf("control's ledger is empty, and it cannot tell whether the site is new until %v answer", unheard),
			"Start them. Only if they have never held data, `kestrel run start --new-site` begins without them, on two racks."
	default:
		return fmt.Sprintf("control cannot tell whether its ledger is current until more stores answer; it waits for %v", unheard),
			"Start them. Only if their disks are destroyed, go on with `kestrel recover --lose-data`."
	}
}

// AwaitsStores reports whether silent stores may have commits that the ledger lacks. A stale ledger's records of silence
// excuse none.
func (an *Answers) AwaitsStores() bool {
	if an.Commits.Current() {
		return false
	}
	missing, _ := an.staleCheck.Unheard(an.staleCheck.Reports, an.Commits.Stale != "")
	return len(missing) > 0
}

func (an *Answers) UncheckedError() error {
	if reason, action := an.Unchecked(); reason != "" {
		return rpc.ErrNotReady.With("%s. %s", reason, action)
	}
	return nil
}

// Mirrored reports whether an answer that needs the given commit may be sent now. If not, wait says whether that commit
// is still likely to become safe; otherwise the answer must be made afresh.
func (an *Answers) Mirrored(needed uint64, now time.Time) (give, wait bool) {
	return needed <= an.Commits.Safe().Seq, an.Commits.Stale == "" && !an.Commits.Stalled(now)
}

// HeldUp says that the leader itself could not serve the stores for a while, which is no sign that their mirrors have stalled.
func (an *Answers) HeldUp(d time.Duration, now time.Time) {
	an.Commits.HeldUp(d, now)
}

// Stale says why the ledger must be recovered, or is empty.
func (an *Answers) Stale() string { return an.Commits.Stale }

// Await makes the answer wait until the ledger is current and commit seq is safe. If the mirrors
// have stalled, a vital answer is refused, and any other is given without waiting.
func (an *Answers) Await(seq uint64, vital bool) {
	switch {
	case an.Commits.Stale != "":
		an.Refusal = an.StaleError()
	case !an.Commits.Stalled(an.Now) && !an.Commits.Current():
		an.needed = max(an.needed, seq, an.Commits.At.Seq+1)
	case !an.Commits.Stalled(an.Now):
		an.needed = max(an.needed, seq)
	case vital && seq > an.Commits.Safe().Seq:
		an.Refusal = ErrUnmirrored
	}
}

// AwaitAll makes the answer wait for all changes so far, unless the mirrors have stalled.
func (an *Answers) AwaitAll() { an.Await(an.Commits.Next(), false) }

// AwaitChanges makes the answer wait until no recovery could take back any change so far. It causes no commit.
func (an *Answers) AwaitChanges() {
	an.RequireCurrent()
	if len(an.Dirty) > 0 || an.Commits.Due() {
		an.AwaitAll()
	} else {
		an.Await(an.Commits.At.Seq, false)
	}
}

// ProbeMirrors makes a commit, and has the answer wait until that is safe or the mirrors have stalled. Either way, a
// change that follows is not kept waiting by mirrors that are being written afresh.
func (an *Answers) ProbeMirrors() { an.AwaitAll() }

// AwaitAnnouncements makes the answer wait until every new run, menu, mask and move is safe.
func (an *Answers) AwaitAnnouncements(vital bool) {
	seq, _ := an.Commits.UnsafeIn(0)
	an.Await(seq, vital)
}

// RequireCurrent refuses an answer about runs for as long as the ledger may be stale.
func (an *Answers) RequireCurrent() { an.Refusal = cmp.Or(an.UncheckedError(), an.Refusal) }

// AwaitRuns makes the answer wait until the numbers of the runs up to this one are safe.
func (an *Answers) AwaitRuns(number ids.Run) {
	vital := number > timeline.LastNumber(an.fills.Announced())
	an.AwaitAnnouncements(vital)
	if seq, _ := an.Commits.UnsafeIn(commitlog.Labels); vital {
		an.Await(seq, true)
	}
}

// ConfirmRun makes a command's reply wait until the run that it began or ended is safe. If the mirrors are stalled, the
// command is already on record, so the reply says that its outcome is unconfirmed.
func (an *Answers) ConfirmRun(number ids.Run) {
	if an.AwaitRuns(number); errors.Is(an.Refusal, ErrUnmirrored) {
		an.Refusal = ErrUnconfirmed
	}
}

// FindRun returns the run that a user names. Number 0 is the current one.
func (an *Answers) FindRun(number ids.Run) (*timeline.Run, error) {
	if r := timeline.CurrentOf(an.fills.Runs); number == 0 && r != nil {
		number = r.Number
	}
	an.AwaitRuns(number)
	if r := an.fills.Run(number); r != nil {
		return r, nil
	}
	if an.RequireCurrent(); len(an.fills.Runs) == 0 {
		return nil, rpc.ErrNotFound.With("there has been no run yet")
	}
	return nil, rpc.ErrNotFound.With("there is no run %d; the newest is %d", number, timeline.LastNumber(an.fills.Runs))
}

// FindRunOrNext is findRun for a command that may also name any number that a run may still get. For such a number it
// returns no run.
func (an *Answers) FindRunOrNext(number ids.Run) (ids.Run, *timeline.Run, error) {
	if number >= an.fills.NextNumber() {
		_, err := an.fills.UnusedBefore(number)
		return number, nil, err
	}
	r, err := an.FindRun(number)
	if err != nil {
		return 0, nil, err
	}
	return r.Number, r, nil
}

// FindFill returns the fill that a node names. It waits until the fill is safe, but not for later runs in that fill, of
// which nodes know nothing.
func (an *Answers) FindFill(number ids.Fill) (*timeline.Fill, error) {
	seq, firstUnsafe := an.Commits.UnsafeIn(0)
	an.Await(seq, uint64(number) >= firstUnsafe)
	if f := an.fills.Get(number); f != nil {
		return f, nil
	}
	an.RequireCurrent()
	return nil, rpc.ErrNotFound.With("no fill began with run %d", number)
}
