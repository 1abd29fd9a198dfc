package term

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

var start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// newTerm has made its first commit. Its stores never call.
func newTerm(t *testing.T) *Term {
	t.Helper()
	lg, err := ledger.Open(ledger.Config{Nodes: []site.Node{{Role: site.Store}, {Role: site.Store, Index: 1, Rack: 1}}}, nil, start)
	if err != nil {
		t.Fatal(err)
	}
	term := &Term{Ledger: lg}
	term.commitAll(start)
	return term
}

func (t *Term) commitAll(now time.Time) {
	for t.CommitDue() {
		t.BeginCommit()
		t.EndCommit(now, true)
	}
}

// question is a call, and what has come of it.
type question struct {
	runs, answers int
	err           error
	withdraw      func()
}

func (t *Term) ask(wait Wait, fn func(*ledger.Ledger, time.Time) error) *question {
	q := &question{}
	q.withdraw = Ask(t, start, wait, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		q.runs++
		return rpc.None{}, fn(lg, now)
	}, func(_ rpc.None, err error) { q.answers, q.err = q.answers+1, err })
	return q
}

func hold(lg *ledger.Ledger, now time.Time) error { lg.HoldStageTwo("op", true, now); return nil }

func TestACallWaitsForACommitThatBeganAfterIt(t *testing.T) {
	term := newTerm(t)
	first := term.ask(Committed, hold)
	term.BeginCommit()
	second := term.ask(Committed, hold)
	if term.Tick(start); first.answers > 0 || term.CommitDue() {
		t.Fatalf("during the commit, the first call is %+v, and another commit is due: %v", first, term.CommitDue())
	}
	if term.EndCommit(start, true); first.answers != 1 || first.err != nil || second.answers > 0 {
		t.Fatalf("after one commit the calls are %+v and %+v", first, second)
	}
	if term.commitAll(start); second.answers != 1 || second.err != nil {
		t.Errorf("after two, the second is %+v", second)
	}
}

func TestACommitInDoubtEndsTheTermAndEveryCall(t *testing.T) {
	term := newTerm(t)
	held := term.ask(Mirrored, hold)
	term.commitAll(start)
	committing := term.ask(Committed, hold)
	term.BeginCommit()
	next := term.ask(Committed, hold)
	term.EndCommit(start, false)
	late := term.ask(Committed, hold)
	for _, q := range []*question{held, committing, next, late} {
		if q.answers != 1 || !errors.Is(q.err, rpc.ErrNotLeader) {
			t.Errorf("a call is %+v", q)
		}
	}
	if late.runs > 0 || term.CommitDue() {
		t.Error("the term goes on")
	}
}

func TestAnAnswerIsMadeAfreshOnceTheMirrorsStallUnlessItIsWithdrawn(t *testing.T) {
	term := newTerm(t)
	kept, withdrawn := term.ask(Mirrored, hold), term.ask(Mirrored, hold)
	if term.commitAll(start); kept.answers > 0 {
		t.Fatalf("with no mirror, the call is %+v", kept)
	}
	withdrawn.withdraw()
	if term.commitAll(term.pass(start, time.Minute)); kept.runs != 2 || !errors.Is(kept.err, rpc.ErrNotReady) || withdrawn.runs != 1 {
		t.Errorf("the calls are %+v and %+v", kept, withdrawn)
	}
}

func TestACallThatCannotBeAnsweredYetIsRunAgain(t *testing.T) {
	term, err := newTerm(t), ledger.ErrAgain
	q := term.ask(Committed, func(*ledger.Ledger, time.Time) error { return err })
	term.Tick(start)
	if term.commitAll(start); q.answers > 0 {
		t.Fatalf("the call is %+v", q)
	}
	err = nil
	term.Tick(start)
	if term.commitAll(start); q.answers != 1 || q.err != nil {
		t.Errorf("in the end the call is %+v", q)
	}
}
