package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
)

var (
	errUnmirrored  = rpc.ErrNotReady.With("the newest records are not on stores in two racks yet; `kestrel status` names the stores that do not answer")
	errUnconfirmed = rpc.ErrNotReady.With("the command cannot be confirmed while stores in two racks do not answer; " +
		"`kestrel status` names them").InDoubt()
)

// answers holds back each reply to a user or node until the commits on which it rests are safe.
type answers struct {
	*txn
	commits    *commitlog.Log
	fills      *fills
	staleCheck *staleCheck

	// These fields describe the answer that is being made.
	needed     uint64 // the commit that must be safe first
	refusal    error
	confirming bool // it is a command's, which may not succeed before its commit is safe
}

// Answer runs the ledger calls that make up one reply to a user or a node. The reply may be sent only if refusal is
// nil, and only once Mirrored allows it for the commit number returned.
func (an *answers) Answer(now time.Time, calls func()) (needed uint64, refusal error) {
	an.now, an.needed, an.refusal, an.confirming = now, 0, nil, false
	calls()
	return an.needed, an.refusal
}

// confirm makes a command's reply wait until all changes so far are safe. It does so even if the command changed
// nothing, because the command may be a repeat whose first try is not safe yet, or was applied to a ledger that has
// since proved stale.
func (an *answers) confirm() {
	an.confirming = true
	if an.await(an.commits.Next(), false); an.commits.Stalled(an.now) && an.refusal == nil {
		an.refusal = errUnconfirmed
	}
}

// refuseInDoubt refuses a change while the ledger may be stale, since a recovery would undo it.
func (an *answers) refuseInDoubt() error {
	err := cmp.Or(an.staleError(), an.uncheckedError())
	an.refusal = cmp.Or(err, an.refusal)
	return err
}

// beginChange must be called before an operator's change. If it fails, the change must not be made.
func (an *answers) beginChange() error {
	an.confirm()
	return an.refuseInDoubt()
}

// announce must be called before a change on which decisions will rest: a new run, menu, mask or move. No node obeys
// such a change until it is safe. So it is refused while the mirrors are stalled, since it would otherwise take effect
// at a time that nobody chose.
func (an *answers) announce(run uint64) error {
	if err := an.refuseUnsafeChange(); err != nil {
		return err
	}
	an.confirming = true
	an.commits.Announce(run)
	return nil
}

// refuseUnsafeChange refuses a change in advance if its commit could not become safe now.
func (an *answers) refuseUnsafeChange() error {
	if err := an.refuseInDoubt(); err != nil {
		return err
	} else if an.commits.Stalled(an.now) {
		an.refusal = errUnmirrored
		return errUnmirrored
	}
	return nil
}

func (an *answers) staleError() error {
	if an.commits.Stale == "" {
		return nil
	}
	return rpc.ErrConflict.With("control's ledger is older than the stores (%s); run `kestrel recover`", an.commits.Stale)
}

// Unchecked says why the ledger cannot tell whether it is current, and what the operator should do. Both are empty if
// it can tell.
func (an *answers) Unchecked() (reason, action string) {
	switch unheard := an.staleCheck.unchecked(); {
	case len(unheard) == 0:
		return "", ""
	case an.commits.New:
		return fmt.Sprintf("control's ledger is empty, and it cannot tell whether the site is new until %v answer", unheard),
			"Start them. Only if they have never held data, `kestrel run start --new-site` begins without them, on two racks."
	default:
		return fmt.Sprintf("control cannot tell whether its ledger is current until more stores answer; it waits for %v", unheard),
			"Start them. Only if their disks are destroyed, go on with `kestrel recover --lose-data`."
	}
}

// AwaitsStores reports whether silent stores may have commits that the ledger lacks. A stale ledger's records of silence
// excuse none.
func (an *answers) AwaitsStores() bool {
	if an.commits.Current() {
		return false
	}
	missing, _ := an.staleCheck.unheard(an.staleCheck.reports, an.commits.Stale != "")
	return len(missing) > 0
}

func (an *answers) uncheckedError() error {
	if reason, action := an.Unchecked(); reason != "" {
		return rpc.ErrNotReady.With("%s. %s", reason, action)
	}
	return nil
}

// Mirrored reports whether an answer that needs the given commit may be sent now. If not, wait says whether that commit
// is still likely to become safe; otherwise the answer must be made afresh.
func (an *answers) Mirrored(needed uint64, now time.Time) (give, wait bool) {
	return needed <= an.commits.Safe().Seq, an.commits.Stale == "" && !an.commits.Stalled(now)
}

// HeldUp says that the leader itself could not serve the stores for a while, which is no sign that their mirrors have stalled.
func (an *answers) HeldUp(d time.Duration, now time.Time) {
	an.commits.HeldUp(d, now)
}

// Stale says why the ledger must be recovered, or is empty.
func (an *answers) Stale() string { return an.commits.Stale }

// await makes the answer wait until the ledger is current and commit seq is safe. If the mirrors
// have stalled, a vital answer is refused, and any other is given without waiting.
func (an *answers) await(seq uint64, vital bool) {
	switch {
	case an.commits.Stale != "":
		an.refusal = an.staleError()
	case !an.commits.Stalled(an.now) && !an.commits.Current():
		an.needed = max(an.needed, seq, an.commits.At.Seq+1)
	case !an.commits.Stalled(an.now):
		an.needed = max(an.needed, seq)
	case vital && seq > an.commits.Safe().Seq:
		an.refusal = errUnmirrored
	}
}

// awaitAll makes the answer wait for all changes so far, unless the mirrors have stalled.
func (an *answers) awaitAll() { an.await(an.commits.Next(), false) }

// awaitChanges makes the answer wait until no recovery could take back any change so far. It causes no commit.
func (an *answers) awaitChanges() {
	an.requireCurrent()
	if len(an.dirty) > 0 || an.commits.Due() {
		an.awaitAll()
	} else {
		an.await(an.commits.At.Seq, false)
	}
}

// ProbeMirrors makes a commit, and has the answer wait until that is safe or the mirrors have stalled. Either way, a
// change that follows is not kept waiting by mirrors that are being written afresh.
func (an *answers) ProbeMirrors() { an.awaitAll() }

// awaitAnnouncements makes the answer wait until every new run, menu, mask and move is safe.
func (an *answers) awaitAnnouncements(vital bool) {
	seq, _ := an.commits.UnsafeIn(0)
	an.await(seq, vital)
}

// requireCurrent refuses an answer about runs for as long as the ledger may be stale.
func (an *answers) requireCurrent() { an.refusal = cmp.Or(an.uncheckedError(), an.refusal) }

// awaitRuns makes the answer wait until the numbers of the runs up to this one are safe.
func (an *answers) awaitRuns(number ids.Run) {
	vital := number > lastNumber(an.fills.announced())
	an.awaitAnnouncements(vital)
	if seq, _ := an.commits.UnsafeIn(commitlog.Labels); vital {
		an.await(seq, true)
	}
}

// confirmRun makes a command's reply wait until the run that it began or ended is safe. If the mirrors are stalled, the
// command is already on record, so the reply says that its outcome is unconfirmed.
func (an *answers) confirmRun(number ids.Run) {
	if an.awaitRuns(number); errors.Is(an.refusal, errUnmirrored) {
		an.refusal = errUnconfirmed
	}
}

// findRun returns the run that a user names. Number 0 is the current one.
func (an *answers) findRun(number ids.Run) (*run, error) {
	if r := currentOf(an.fills.runs); number == 0 && r != nil {
		number = r.Number
	}
	an.awaitRuns(number)
	if r := an.fills.run(number); r != nil {
		return r, nil
	}
	if an.requireCurrent(); len(an.fills.runs) == 0 {
		return nil, rpc.ErrNotFound.With("there has been no run yet")
	}
	return nil, rpc.ErrNotFound.With("there is no run %d; the newest is %d", number, lastNumber(an.fills.runs))
}

// findRunOrNext is findRun for a command that may also name any number that a run may still get. For such a number it
// returns no run.
func (an *answers) findRunOrNext(number ids.Run) (ids.Run, *run, error) {
	if number >= an.fills.nextNumber() {
		_, err := an.fills.unusedBefore(number)
		return number, nil, err
	}
	r, err := an.findRun(number)
	if err != nil {
		return 0, nil, err
	}
	return r.Number, r, nil
}

// findFill returns the fill that a node names. It waits until the fill is safe, but not for later runs in that fill, of
// which nodes know nothing.
func (an *answers) findFill(number ids.Fill) (*fill, error) {
	seq, firstUnsafe := an.commits.UnsafeIn(0)
	an.await(seq, uint64(number) >= firstUnsafe)
	if f := an.fills.get(number); f != nil {
		return f, nil
	}
	an.requireCurrent()
	return nil, rpc.ErrNotFound.With("no fill began with run %d", number)
}
