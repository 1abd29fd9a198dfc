package readout

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestMarksWaitUntilAnOutageIsOnDiskButOnlyOnceForAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		env := node.Env{Site: new(site.Site), Dir: t.TempDir(), Metrics: telemetry.NewSet(), Log: slog.Default()}
		env.Site.ReadoutBuffer = 2 * time.Second
		d := newDuty(env, func(ids.Fill) *buffer.Buffer { return nil })
		fill := model.Fill{Number: 1, Period: model.Period{Start: time.Now(), Block: time.Second}}
		d.obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
		began := time.Now()
		for block := range uint64(5) { // nothing is written yet
			d.noteOutage(1, block, false)
			d.awaitSave()
		}
		if waited := time.Since(began); waited != 500*time.Millisecond {
			t.Errorf("the marks waited for %v", waited)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go d.save(ctx)
		synctest.Wait()
		d.noteOutage(1, 9, false)
		d.awaitSave()
		if state, err := LoadState(env.Dir); err != nil || !state.Fills[0].Outages.Uncounted.Has(9) {
			t.Errorf("the disk has %+v (%v)", state.Fills, err)
		}
	})
}
