package builder

import (
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestABuilderGoesOnWithItsOtherMenusWhileItReadsOrRefusesOne(t *testing.T) {
	m := menutest.Parse(t, menutest.Text)
	env := node.Env{Site: &site.Site{Nodes: []site.Node{{Role: site.Readout}}}, Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler)}
	c := &connection{Builder: &Builder{preparer: preparedAtOnce(), Env: env, fetcher: fetch.New(env), start: time.Now()}}
	c.readouts = []site.Node{{Boards: menutest.Boards}}
	var last wire.Report
	c.session = NewSession(0, timing.For(1, time.Second), Link{Able: c.able, BufferFill: func() float64 { return 0 }, Last: &c.last, Send: func(r wire.Report) { last = r }})
	setupOf := func(menus map[string][]byte) []byte {
		body, _ := json.Marshal(wire.Setup{Menus: menus, Skipped: []int{0}})
		return body
	}
	var attempts sync.WaitGroup
	var err error
	if c.setup, _, err = c.prepare(t.Context(), setupOf(map[string][]byte{m.Version: m.Text})); err != nil {
		t.Fatal(err)
	}

	c.reading.Lock() // as if the menu were wide
	if err := c.takeSetup(t.Context(), setupOf(map[string][]byte{m.Version: m.Text, "foreign": []byte("name: x")}), &attempts); err != nil {
		t.Fatal(err)
	}
	assign := wire.Assign{Attempt: 7}
	assign.Setting.Menu = "foreign"
	if c.begin(t.Context(), 0, assign, &attempts); last.Credit == 0 || len(last.Results) > 0 {
		t.Errorf("while it reads a menu, it reports %+v", last)
	}
	c.reading.Unlock()
	if attempts.Wait(); last.Credit == 0 || len(last.Results) != 1 || !slices.Equal(c.refused, []string{"foreign"}) {
		t.Errorf("having refused %v, it reports %+v", c.refused, last)
	}
}
