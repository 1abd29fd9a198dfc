package builder

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func preparedAtOnce() *preparer {
	return newPreparer(func(context.Context, *menu.Menu, int) error { return nil })
}

func TestABuilderLacksAMenuUntilItsSetUpSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, results := menutest.Parse(t, menutest.Text), make(chan error)
		c := &connection{Builder: &Builder{
			Env: node.Env{Log: slog.New(slog.DiscardHandler), Metrics: telemetry.NewSet()}, fetcher: new(fetch.Fetcher), readouts: []site.Node{{Boards: menutest.Boards}},
			preparer: newPreparer(func(context.Context, *menu.Menu, int) error { return <-results }),
		}}
		expect := func(when string, lacks bool, alarm float64) {
			synctest.Wait()
			if got := c.Metrics.Snapshot().Gauges[telemetry.Labelled(model.MenuUnbuildable, m.Version)]; slices.Contains(c.lackingMenus(), m.Version) != lacks || got != alarm {
				t.Errorf("%s it lacks %v, and the gauge is %v", when, c.lackingMenus(), got)
			}
		}
		body, _ := json.Marshal(wire.Setup{Menus: map[string][]byte{m.Version: m.Text}})
		var err error
		connected, hangUp := context.WithCancel(t.Context())
		c.setup, _, err = c.prepare(connected, body)
		if hangUp(); err != nil { // another dispatcher takes over, and the set-up must go on
			t.Fatal(err)
		}
		expect("during the set-up", true, 0)
		results <- errors.New("no store answers")
		expect("after a failure", true, 1)
		time.Sleep(preparingPause)
		results <- nil
		expect("after a success", false, 0)
	})
}
