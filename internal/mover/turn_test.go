package mover

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// inTurn returns a mover that has the turn 1, with nothing to do.
func inTurn(t *testing.T) *mover {
	m := &mover{Config: Config{Site: &site.Site{}, Log: slog.New(slog.DiscardHandler)}, news: pace.NewWakeUp()}
	m.follow(t.Context(), nodeapi.MoverReport{}, nodeapi.MoverOrders{Turn: 1})
	return m
}

func (m *mover) report() (report nodeapi.MoverReport) {
	m.turn.describe(&report)
	return report
}

func TestOnlyTheAnswerToALaterReportConfirmsATurn(t *testing.T) {
	for _, turn := range []uint64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			m, outcome := inTurn(t), make(chan error, 1)
			earlier, j := m.report(), m.turn.newJob(nodeapi.RunWork{}, site.Destination{})
			go func() { outcome <- j.ConfirmTurn(j.turn.ctx) }()
			synctest.Wait()
			m.follow(t.Context(), earlier, nodeapi.MoverOrders{Turn: 1})
			synctest.Wait()
			m.follow(t.Context(), m.report(), nodeapi.MoverOrders{Turn: turn})
			if err := <-outcome; (err == nil) != (turn == 1) {
				t.Errorf("orders with the turn %d give %v", turn, err)
			}
		})
	}
}

func TestARefusalEndsATurnAndAnOutageDoesNot(t *testing.T) {
	m := inTurn(t)
	work := m.turn.ctx
	if m.unanswered(rpc.ErrNotReady); work.Err() != nil {
		t.Error("an outage has ended the turn")
	}
	if m.unanswered(rpc.ErrConflict); work.Err() == nil {
		t.Error("a mover that control refuses goes on working")
	}
}

func TestAnotherLedgersTurnOfTheSameNumberIsAnotherTurn(t *testing.T) {
	m := inTurn(t)
	work := m.turn.ctx
	if m.follow(t.Context(), m.report(), nodeapi.MoverOrders{Turn: 1, Ledger: "of a rehearsal"}); work.Err() == nil {
		t.Error("the first ledger's work goes on")
	}
}

func TestAMoverWatchesTheRulesOfItsBucketWhileItHasNothingToDo(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	looks := make(chan struct{}, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("lifecycle") {
			looks <- struct{}{}
		}
		http.Error(w, "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>", http.StatusNotFound)
	}))
	t.Cleanup(server.Close)
	policy := site.Transfer{To: []site.Destination{{URL: "s3://tape?region=test&endpoint=" + server.URL}}, FreeAfter: new(time.Hour)}
	m := &mover{Config: Config{Site: &site.Site{}, Log: slog.New(slog.DiscardHandler)}, news: pace.NewWakeUp()}
	m.Site.Transfer = policy
	m.follow(t.Context(), nodeapi.MoverReport{}, nodeapi.MoverOrders{Turn: 1})
	t.Cleanup(m.turn.working.Wait)
	for range 2 {
		select {
		case <-looks:
		case <-time.After(30 * time.Second):
			t.Fatal("nobody looks at the rules")
		}
	}
}

func TestAWaitThatIsUnderWayAddsNothingToAMoversPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := inTurn(t)
		m.patience = firstPatience
		look := func(after time.Duration) {
			time.Sleep(after)
			m.turn.stuckFor(time.Now())
			m.follow(t.Context(), nodeapi.MoverReport{}, nodeapi.MoverOrders{Turn: 1})
		}
		look(time.Hour)
		m.turn.locked(func() { m.turn.batchMoved = time.Now() })
		if look(20 * time.Second); m.patience != firstPatience {
			t.Errorf("20 s into a hang, the patience is %v", m.patience)
		}
		m.turn.locked(func() { m.turn.batchMoved = time.Time{} })
		if look(time.Second); m.patience != 40*time.Second {
			t.Errorf("after a wait of 20 s has ended, the patience is %v", m.patience)
		}
	})
}
