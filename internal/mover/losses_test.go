package mover

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/nodeapi"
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
