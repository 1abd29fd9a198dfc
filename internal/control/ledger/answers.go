package ledger

import (
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

var errUnmirrored = api.ErrNotReady.With("the newest records are not on stores in two racks yet; `kestrel status` names the stores that do not answer")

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

// Change applies an operator's change, unless the ledger may be stale: a recovery would then undo
// it. The answer waits until the change is safe, or the mirrors have stalled.
func (an *answers) Change(apply func()) {
	an.await(0, false)
	if an.requireCurrent(); an.refusal == nil {
		apply()
		an.awaitAll()
	}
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
		an.refusal = api.ErrConflict.With("control's ledger is older than the stores (%s); run `kestrel recover`", an.commits.Stale)
	case !an.commits.stalled(an.now) && !an.commits.current():
		an.needed = max(an.needed, seq, an.commits.At.Seq+1)
	case !an.commits.stalled(an.now):
		an.needed = max(an.needed, seq)
	case vital && seq > an.commits.safe().Seq:
		an.refusal = errUnmirrored
	}
}

// awaitAll makes the answer wait for all changes so far. A command needs it even if it changes
// nothing: it may be a repeat, whose first try changed a ledger that has since proved stale.
func (an *answers) awaitAll() { an.await(an.commits.nextCommit(), false) }

// awaitAnnouncements makes the answer wait for any new run or menu.
func (an *answers) awaitAnnouncements(vital bool) {
	seq, _ := an.commits.unsafe(0)
	an.await(seq, vital)
}

// requireCurrent refuses an answer about runs for as long as the ledger may be stale.
func (an *answers) requireCurrent() {
	if unheard := an.staleCheck.unchecked(); len(unheard) > 0 {
		an.refusal = api.ErrNotReady.With("control cannot tell whether its ledger is current until more stores answer; it waits for %v. Start them, or write off with `kestrel node absent` any that is gone", unheard)
	}
}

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
