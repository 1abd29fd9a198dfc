package control

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/pace"
)

func TestALeaderHandsOverOnlyToAFollowerThatNeededNodesReachInsteadOfIt(t *testing.T) {
	sc := scenario.Default()
	sc.Cluster = scenario.Cluster{Readout: 3, Farm: 3, Store: 3, Control: 3, Racks: 3}
	s := sitefile.Local(sc, t.TempDir()).Site
	for name, c := range map[string]struct {
		callers   []site.Node
		seconds   int
		heard     bool // by the leader too
		handovers int
	}{
		"the stores":          {s.Of(site.Store), 10, false, 1},
		"most of the farm":    {s.Of(site.Farm)[1:], 10, false, 1},
		"one store":           {s.Of(site.Store)[2:], 10, false, 1},
		"one readout":         {s.Of(site.Readout)[2:], 10, false, 1},
		"a cut that lasts":    {s.Of(site.Store), 120, false, 3},
		"one farm node":       {s.Of(site.Farm)[2:], 60, false, 0},
		"an election":         {s.Nodes, 4, false, 0},
		"a leader that lags":  {s.Nodes, 60, true, 0},
		"nodes that are down": {nil, 60, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			heirs := make(chan string, 100)
			l := &leader{name: "control-0", log: slog.New(slog.DiscardHandler), commitWanted: pace.NewWakeUp(), tasksWaiting: pace.NewWakeUp()}
			l.handovers = &handovers{to: func(_ context.Context, member string) error { heirs <- member; return nil }}
			l.term.Ledger = must(ledger.Open(ledger.Config{Nodes: s.Nodes, NewID: "id"}, nil, time.Now()))
			var turnedAway callers
			for range c.seconds {
				for _, node := range c.callers {
					if turnedAway.note(must(json.Marshal(api.Heartbeat{Node: node}))); c.heard {
						l.heedStrays(&api.Heartbeat{Node: node}, time.Now())
					}
				}
				beat := api.Heartbeat{Node: s.Of(site.Control)[1], Ready: true}
				turnedAway.tell(&beat)
				l.heedStrays(&beat, time.Now())
				time.Sleep(time.Second)
			}
			synctest.Wait()
			close(heirs)
			var got []string
			for heir := range heirs {
				got = append(got, heir)
			}
			if !slices.Equal(got, slices.Repeat([]string{"control-1"}, c.handovers)) {
				t.Errorf("%s: it handed over to %v", name, got)
			}
		})
	}
}
