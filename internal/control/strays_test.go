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
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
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
		masked    bool // the last readout
		farmDead  bool // but for the callers
	}{
		"the stores":          {s.Of(site.Store), 10, false, 1, false, false},
		"most of the farm":    {s.Of(site.Farm)[1:], 10, false, 1, false, false},
		"one store":           {s.Of(site.Store)[2:], 10, false, 1, false, false},
		"one readout":         {s.Of(site.Readout)[2:], 10, false, 1, false, false},
		"a cut that lasts":    {s.Of(site.Store), 120, false, 3, false, false},
		"one farm node":       {s.Of(site.Farm)[2:], 60, false, 0, false, false},
		"the last farm node":  {s.Of(site.Farm)[2:], 10, false, 1, false, true},
		"a masked readout":    {s.Of(site.Readout)[2:], 60, false, 0, true, false},
		"an election":         {s.Nodes, 4, false, 0, false, false},
		"a leader that lags":  {s.Nodes, 60, true, 0, false, false},
		"nodes that are down": {nil, 60, false, 0, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			heirs := make(chan string, 100)
			l := &leader{name: "control-0", log: slog.New(slog.DiscardHandler), commitWanted: pace.NewWakeUp(), tasksWaiting: pace.NewWakeUp()}
			l.handovers = &handovers{to: func(_ context.Context, member string) error { heirs <- member; return nil }}
			l.term.Ledger = must(ledger.Open(ledger.Config{Nodes: s.Nodes, NewID: "id"}, nil, time.Now()))
			l.roster = newRoster(len(s.Nodes), time.Now())
			if last := s.Of(site.Readout)[2]; c.masked {
				mask := userapi.MaskBoards{Masked: true}
				for board := range last.Boards {
					mask.Boards = append(mask.Boards, last.FirstBoard+board)
				}
				must(l.term.Ledger.MaskBoards("op", mask, last.FirstBoard+last.Boards, time.Now()))
			}
			var turnedAway callers
			for range c.seconds {
				for _, node := range s.Of(site.Farm) {
					if !c.farmDead && !slices.Contains(c.callers, node) {
						l.roster.hear(nodeapi.Heartbeat{Node: node}, time.Now())
					}
				}
				for _, node := range c.callers {
					if turnedAway.note(must(json.Marshal(nodeapi.Heartbeat{Node: node}))); c.heard {
						l.heedStrays(&nodeapi.Heartbeat{Node: node}, time.Now())
					}
				}
				beat := nodeapi.Heartbeat{Node: s.Of(site.Control)[1], Ready: true}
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
