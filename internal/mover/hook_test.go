package mover

import (
	"context"
	"errors"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// absentHook is a program that does not exist, so a call of it shows as exec.ErrNotFound and starts no process.
var absentHook = []string{"a-catalogue-that-is-not-installed"}

// listOneBlock puts a job where its attempt has listed a run of one block, for which the hook is still due.
func listOneBlock(j *job) {
	j.stop, j.hook = func() {}, newHook(j)
	j.Listed(j.turn.ctx, manifest.Manifest{Run: j.run, Blocks: []manifest.Entry{{State: model.Complete, File: "block-0", SHA256: "sum"}}})
}

// Five runs have ended, and the fourth is the last to be decided. The others are copied, and only their hooks are left.
func TestHungHooksKeepNoOtherRunFromBeingCopied(t *testing.T) {
	const late = ids.Run(4)
	begunWithinAnHour := func(hooksHang bool) (begun bool) {
		synctest.Test(t, func(t *testing.T) {
			var orders nodeapi.MoverOrders
			work := turnWith(t, orders, "/dev/null/tape") // an attempt that begins here fails at once
			work.mover, work.policy.OnFile = inTurn(t), absentHook
			work.jobs, work.waitingSince = map[jobKey]*job{}, map[string]time.Time{}
			to := work.policy.To[0]
			for number := ids.Run(1); number <= 5; number++ {
				var run nodeapi.RunWork
				run.Run.Number, run.Run.Blocks, run.Run.Complete, run.Run.Drained = number, 1, 1, true
				orders.Runs = append(orders.Runs, run)
				if number == late {
					continue
				}
				j := work.newJob(run, to)
				j.run, work.jobs[jobKey{number, to.URL}] = run.Run, j
				if listOneBlock(j); !hooksHang {
					j.has.Announced = j.has.Complete
					j.ended(nil, false)
				}
			}
			for end := time.Now().Add(time.Hour); !begun && time.Now().Before(end); time.Sleep(time.Minute) {
				work.follow(orders, time.Now())
				work.working.Wait()
				begun = work.jobs[jobKey{late, to.URL}].lastFailure != nil
			}
		})
		return begun
	}
	if !begunWithinAnHour(false) {
		t.Fatal("the run is not begun although the other runs' hooks have returned")
	}
	if !begunWithinAnHour(true) {
		t.Error("a hook that hangs for three runs keeps an older run than the newest from being copied")
	}
}

// A mover is paused with a table still to announce. Its successor makes that table again, with another checksum.
func TestAMoverThatWakesWithoutTheTurnCallsNoHook(t *testing.T) {
	callsHook := func(hearsFirst bool) (called bool) {
		synctest.Test(t, func(t *testing.T) {
			m, outcome := inTurn(t), make(chan error, 1)
			m.turn.policy.OnFile = absentHook
			j := m.turn.newJob(nodeapi.RunWork{}, site.Destination{URL: "file:///tape", Format: "parquet"})
			listOneBlock(j)
			m.follow(t.Context(), m.report(), nodeapi.MoverOrders{Turn: 1})
			time.Sleep(time.Minute)

			report := m.report()
			hearOfSuccessor := func() { m.follow(t.Context(), report, nodeapi.MoverOrders{}) }
			if hearsFirst {
				hearOfSuccessor()
			}
			go func() { outcome <- j.hook.announceBlocks(j.turn.ctx) }()
			synctest.Wait()
			hearOfSuccessor()
			err := <-outcome
			if called = errors.Is(err, exec.ErrNotFound); !called && !errors.Is(err, context.Canceled) {
				t.Fatalf("announcing gives %v", err)
			}
		})
		return called
	}
	if callsHook(true) {
		t.Fatal("a mover that knows that its turn has ended calls the hook")
	}
	if callsHook(false) {
		t.Error("a mover that wakes after its turn gives the catalogue the checksums of tables that may have been replaced")
	}
}

func TestAHungHookKeepsNoFlagFromItsOwnRun(t *testing.T) {
	m, stopped := inTurn(t), false
	var work nodeapi.RunWork
	work.Run.Blocks, work.Run.Complete, work.Run.Drained = 1, 1, true
	j := m.turn.newJob(work, site.Destination{URL: "file:///tape"})
	j.run = work.Run
	listOneBlock(j)
	j.stop, j.copied = func() { stopped = true }, true
	if m.turn.schedule(j.to.URL, []*job{j}, time.Now()); stopped {
		t.Fatal("the hook is stopped for nothing")
	}
	j.run.Flags.Changes++
	if m.turn.schedule(j.to.URL, []*job{j}, time.Now()); !stopped {
		t.Error("the flag must wait for the hook")
	}
}
