package ledger

import (
	"cmp"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

var (
	errUnmirrored  = api.ErrNotReady.With("the newest records are not on stores in two racks yet; `kestrel status` names the stores that do not answer")
	errUnconfirmed = api.ErrNotReady.With("the command is recorded, but not on stores in two racks yet, so a recovery could undo it; " +
		"it holds only once a repeat succeeds")
)

// answers holds back what users and nodes are told until the commits behind it are safe.
type answers struct {
	*txn
	commits    *commits
	runs       *runs
	staleCheck *staleCheck

	// These belong to the answer that is being made.
	needed  uint64 // the commit that must be safe first
	refusal error
}

// Answer runs the calls that make up an answer to a user or a readout. That may be
// given only if there is no refusal, and once Mirrored allows it for the number returned.
func (an *answers) Answer(now time.Time, calls func()) (needed uint64, refusal error) {
	an.now, an.needed, an.refusal = now, 0, nil
	calls()
	return an.needed, an.refusal
}

// confirm makes a command's answer wait until all changes so far are safe. It does so even if the command
// changes nothing: that may be a repeat, whose first try is not safe yet, or changed a ledger that has since proved stale.
func (an *answers) confirm() {
	if an.await(an.commits.nextCommit(), false); an.commits.stalled(an.now) && an.refusal == nil {
		an.refusal = errUnconfirmed
	}
}

// refuseInDoubt refuses a change while the ledger may be stale, since a recovery would undo it.
func (an *answers) refuseInDoubt() error {
	err := cmp.Or(an.staleError(), an.uncheckedError())
	an.refusal = cmp.Or(err, an.refusal)
	return err
}

// beginChange comes before an operator's change, which must not be made if it fails.
func (an *answers) beginChange() error {
	an.confirm()
	return an.refuseInDoubt()
}

// announce is for a change on which decisions will rest: a run, menu, mask or move. No orders go out
// until it is safe, so it is refused while the mirrors have stalled. It would hold back a stop.
func (an *answers) announce(run uint64) error {
	if err := an.refuseInDoubt(); err != nil {
		return err
	} else if an.commits.stalled(an.now) {
		an.refusal = errUnmirrored
		return errUnmirrored
	}
	an.commits.announce(run)
	return nil
}

func (an *answers) staleError() error {
	if an.commits.Stale == "" {
		return nil
	}
	return api.ErrConflict.With("control's ledger is older than the stores (%s); run `kestrel recover`", an.commits.Stale)
}

// Unchecked says why the ledger cannot tell whether it is current, and what to do about that; or is empty.
func (an *answers) Unchecked() (reason, action string) {
	switch unheard := an.staleCheck.unchecked(); {
	case len(unheard) == 0:
		return "", ""
	case an.commits.New:
		return fmt.Sprintf("control's ledger is empty, and it cannot tell whether the site is new until %v answer", unheard),
			"Start them. If the site is new, and so no readout knows of a run, `kestrel run start --partial` begins without them, on two racks."
	default:
		return fmt.Sprintf("control cannot tell whether its ledger is current until more stores answer; it waits for %v", unheard),
			"Start them. Only if their disks are destroyed, go on with `kestrel recover --lose-data`."
	}
}

func (an *answers) uncheckedError() error {
	if reason, action := an.Unchecked(); reason != "" {
		return api.ErrNotReady.With("%s. %s", reason, action)
	}
	return nil
}

// Mirrored reports whether an answer may be given now. If not, it is either worth
// waiting for, or must be made afresh.
func (an *answers) Mirrored(needed uint64, now time.Time) (give, wait bool) {
	return needed <= an.commits.safe().Seq, an.commits.Stale == "" && !an.commits.stalled(now)
}

// Stale says why the ledger must be recovered, or is empty.
func (an *answers) Stale() string { return an.commits.Stale }

// await makes the answer wait until the ledger is current and commit seq is safe. If the mirrors
// have stalled, a vital answer is refused, and any other is given without waiting.
func (an *answers) await(seq uint64, vital bool) {
	switch {
	case an.commits.Stale != "":
		an.refusal = an.staleError()
	case !an.commits.stalled(an.now) && !an.commits.current():
		an.needed = max(an.needed, seq, an.commits.At.Seq+1)
	case !an.commits.stalled(an.now):
		an.needed = max(an.needed, seq)
	case vital && seq > an.commits.safe().Seq:
		an.refusal = errUnmirrored
	}
}

// awaitAll makes the answer wait for all changes so far, unless the mirrors have stalled.
func (an *answers) awaitAll() { an.await(an.commits.nextCommit(), false) }

// awaitAnnouncements makes the answer wait for all that has been announced.
func (an *answers) awaitAnnouncements(vital bool) {
	seq, _ := an.commits.unsafe(0)
	an.await(seq, vital)
}

// requireCurrent refuses an answer about runs for as long as the ledger may be stale.
func (an *answers) requireCurrent() { an.refusal = cmp.Or(an.uncheckedError(), an.refusal) }

func (an *answers) findRun(number uint32) (*run, error) {
	an.awaitAnnouncements(int(number) > len(an.runs.announced()))
	if r := an.runs.get(number); r != nil {
		return r, nil
	}
	if an.requireCurrent(); len(an.runs.list) == 0 {
		return nil, api.ErrNotFound.With("there has been no run yet")
	}
	return nil, api.ErrNotFound.With("there is no run %d; the newest is %d", number, len(an.runs.list))
}
