package mover

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestALossOutlivesItsTurnAndIsNotMendedBeforeItIsOnRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, to := &mover{Config: Config{Site: &site.Site{}, Log: slog.New(slog.DiscardHandler)}}, site.Destination{URL: "file:///tape"}
		m.follow(t.Context(), nodeapi.MoverReport{}, nodeapi.MoverOrders{Turn: 1})
		j, mayMend := m.turn.newJob(nodeapi.RunWork{}, to), make(chan bool, 1) // control has no block on record
		go func() {
			j.Lost(t.Context(), &verify.LossError{To: to.URL, Blocks: ids.Of(ids.One(3))})
			mayMend <- true
		}()
		synctest.Wait()
		m.follow(t.Context(), nodeapi.MoverReport{}, nodeapi.MoverOrders{})
		var report nodeapi.MoverReport
		if m.losses.describe(&report); len(mayMend) > 0 || report.Losses[to.URL] == "" {
			t.Fatalf("the file may be mended: %v; the report is %+v", len(mayMend) > 0, report)
		}
		m.follow(t.Context(), report, nodeapi.MoverOrders{})
		<-mayMend
	})
}

// freeRequests counts what it is asked to free.
type freeRequests struct {
	Control
	atomic.Int32
}

func (c *freeRequests) Free(context.Context, userapi.Free) (int, error) {
	c.Add(1)
	return 0, nil
}

func TestASuspicionPausesFreeingEvenOfABatchThatHasBeenChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, control := inTurn(t), new(freeRequests)
		m.Control, m.turn.orders.MayFree = control, true
		f := &reclaimer{turn: m.turn}
		resolved := m.turn.newJob(nodeapi.RunWork{}, site.Destination{}).Suspect()
		go func() { _, _ = f.Free(t.Context(), userapi.Free{}) }() // control counts it
		if time.Sleep(time.Hour); f.mayFree() || control.Load() > 0 {
			t.Error("freeing goes on")
		}
		resolved()
		if time.Sleep(time.Second); !f.mayFree() || control.Load() != 1 {
			t.Error("freeing does not go on once the suspicion is cleared")
		}
	})
}

func TestALossAtAnotherDestinationIsNotCountedAgainstTheJobsOwn(t *testing.T) {
	m := inTurn(t)
	own, other := m.turn.newJob(nodeapi.RunWork{}, site.Destination{URL: "file:///tape"}), m.turn.newJob(nodeapi.RunWork{}, site.Destination{URL: "file:///disk"})
	m.turn.jobs[jobKey{0, other.to.URL}] = other
	for range 2 {
		own.Lost(t.Context(), &verify.LossError{To: other.to.URL, Blocks: ids.Of(ids.One(3))})
	}
	if len(own.has.Lost) > 0 || !other.has.Lost.Has(3) || len(m.losses.unrecorded()) != 1 {
		t.Errorf("the jobs have lost %v and %v, and %d losses wait", own.has.Lost, other.has.Lost, len(m.losses.unrecorded()))
	}
}

func TestAMoverKeepsItsTurnWhileItSuspectsALoss(t *testing.T) {
	m := inTurn(t)
	m.turn.waitingSince["file:///tape"] = time.Now().Add(-time.Hour)
	resolved := m.losses.suspect()
	if m.isStuck() {
		t.Error("it offers the turn to a mover that would go on freeing")
	}
	if resolved(); !m.isStuck() {
		t.Error("it does not offer the turn once the suspicion is cleared")
	}
}

func TestFindingADamagedManifestAgainDoesNotInterruptItsMending(t *testing.T) {
	m, to, stopped := inTurn(t), site.Destination{URL: "file:///tape"}, false
	j := m.turn.newJob(nodeapi.RunWork{}, to)
	j.stop, m.turn.jobs[jobKey{0, to.URL}] = func() { stopped = true }, j
	for _, j.resumed = range []bool{false, true} {
		if m.turn.reportLoss(&verify.LossError{To: to.URL, File: destination.ManifestName}); stopped != j.resumed {
			t.Errorf("the attempt has written a manifest: %v; it is stopped: %v", j.resumed, stopped)
		}
	}
}
