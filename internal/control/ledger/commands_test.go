package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

func TestARepeatedStopDoesNotEndTheNextFill(t *testing.T) {
	r := newRig(t, 2)
	stop := func() model.Run {
		run, err := r.StopOnce("token", "op", userapi.StopRun{}, r.clock)
		r.must(err)
		return run
	}
	stop()
	r.end(0)
	r.elect()
	r.pass(2 * time.Second)
	r.start("two")
	r.pass(time.Second)
	if run := stop(); run.Number != 1 || r.Runs()[1].Stop {
		t.Errorf("the repeat is answered with run %d, and the runs are %+v", run.Number, r.Runs())
	}
}

func TestOfAStopOnlyTheRunsNumberIsRemembered(t *testing.T) {
	r := newRig(t, 2)
	run, err := r.StopOnce("token", "op", userapi.StopRun{}, r.clock)
	if r.must(err); !run.Stop || string(r.history.Commands[0].Reply) != "1" {
		t.Errorf("the reply is %+v, and the ledger keeps %s", run, r.history.Commands[0].Reply)
	}
}

func TestAStaleLedgerRecordsNoStopAndTellsNoHistory(t *testing.T) {
	r := newRig(t, 2)
	backup := r.backup()
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	r.Ledger, r.stored = nil, backup
	r.elect()
	r.pass(time.Second)
	before := r.HistoryLen()
	if _, err := r.StopRun("op", 0, r.clock); !errors.Is(err, rpc.ErrConflict) || r.HistoryLen() != before {
		t.Errorf("the stop gave %v, and the history has %+v", err, r.History(before))
	}
	if _, refusal := r.answer(func() { r.SafeHistory(0) }); !errors.Is(refusal, rpc.ErrConflict) {
		t.Errorf("asking for the history gave %v", refusal)
	}
}

func TestARepeatIsConfirmedOnlyIfTheCommandActedAndIsSafe(t *testing.T) {
	r := newRig(t, 2)
	r.PutMenu("op", model.Menu{Version: "v2", Name: "second", Text: []byte("name: second")}, r.clock)
	r.pass(time.Second)
	acts := 0
	switchTo := func(version string) error {
		_, refusal := r.Answer(r.clock, func() {
			_, _ = Once(r.Ledger, version, func() (rpc.None, error) { // like a handler that leaves its refusal to Answer
				acts++
				_, _ = r.SwitchMenu("op", version, r.clock)
				return rpc.None{}, nil
			})
		})
		return refusal
	}
	r.must(switchTo("v2"))
	r.silence(1, 2, 4, 5)
	if err := switchTo("v2"); !errors.Is(err, rpc.ErrNotReady) || acts != 1 {
		t.Fatalf("with one rack, the repeat gave %v after %d acts", err, acts)
	}
	if err := switchTo("v1"); !errors.Is(err, rpc.ErrNotReady) {
		t.Fatalf("with one rack, a new switch gave %v", err)
	}
	for _, d := range r.disks {
		d.silent = false
	}
	r.pass(2 * time.Second)
	if r.must(switchTo("v1")); r.txn.Head.Menu != "v1" {
		t.Error("a command that was refused passed for one that was obeyed")
	}
}

func TestAFloodOfOtherCommandsDoesNotMakeAStopForgotten(t *testing.T) {
	for _, version := range []siteversion.Version{siteversion.Spoken().Oldest, siteversion.Spoken().Newest} {
		r := newRig(t, 2)
		r.txn.Head.SiteVersion = version
		stop := func() model.Run {
			run, err := r.StopOnce("token stop", "op", userapi.StopRun{}, r.clock)
			r.must(err)
			return run
		}
		stop()
		r.end(0)
		r.elect()
		r.pass(2 * time.Second)
		r.start("two")
		for i := range 3 * bulletin.CommandsKept { // which have nothing to do
			_, err := Once(r.Ledger, fmt.Sprint(i, " ", []string{"hold", "stop"}[i%2]), func() (int, error) { return 0, nil })
			r.must(err)
		}
		r.pass(time.Second)
		if run := stop(); run.Number != 1 || r.Runs()[1].Stop || len(r.history.Commands) != bulletin.CommandsKept+1 {
			t.Errorf("at version %d, the repeat is answered with run %d, and %d commands are kept", version, run.Number, len(r.history.Commands))
		}
	}
}
