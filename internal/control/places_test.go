package control

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// lendPlace lets a spare stand by for readout-0, whose machine then falls silent for 3 s.
func lendPlace(t *testing.T) (d *door, old, spare *nodeapi.Heartbeat) {
	d = newDoor(t)
	old, spare = &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}
	spare.Node.Host = "spare"
	d.knock(time.Second, old, spare)
	if got := d.knock(3*time.Second, spare); got != "spare" {
		t.Fatalf("while its machine is silent, the readout is at %s", got)
	}
	return d, old, spare
}

func TestASpareWithNoCablesGivesThePlaceBackAfterAShortSilence(t *testing.T) {
	d, old, spare := lendPlace(t)
	stored, _ := d.lg.Changes()
	d.lg, d.roster = must(ledger.Open(ledger.Config{Nodes: d.site.Nodes}, stored, d.now)), newRoster(len(d.site.Nodes), d.now)
	if got := d.knock(time.Second, old, spare); got != old.Node.Host {
		t.Fatalf("once its machine is back, a new leader has the readout at %s", got)
	}
	if got := d.knock(10*time.Second, spare); got != old.Node.Host {
		t.Errorf("the spare has taken the place a second time")
	}
}

func TestAfterALongSilenceOnlyTheBeamTakesThePlaceFromASpare(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(d *door, spare *nodeapi.Heartbeat)
		keeps     bool
	}{
		"with no cables": {func(*door, *nodeapi.Heartbeat) {}, false},
		"with a feeder":  {func(_ *door, spare *nodeapi.Heartbeat) { spare.Fed = true }, true},
		"that has had fragments, and has restarted": {func(d *door, spare *nodeapi.Heartbeat) {
			spare.Metrics.Counters = map[string]int64{"bytes_in": 1000}
			d.knock(time.Second, spare)
			spare.Boot, spare.Metrics.Counters = spare.Boot+1, nil
		}, true},
		"that an operator has confirmed": {func(d *door, spare *nodeapi.Heartbeat) {
			if err := d.lg.MoveReadout("op", spare.Node, d.roster.Began); err != nil {
				t.Error(err)
			}
		}, true},
	} {
		d, old, spare := lendPlace(t)
		c.meanwhile(d, spare)
		d.knock(time.Minute, spare)
		if got := d.knock(time.Minute, old, spare); got != "spare" {
			t.Errorf("a spare %s has lost the place between fills, although the cables may have been moved", name)
		}
		var got string
		for bytes := range int64(10) {
			neighbour := &nodeapi.Heartbeat{Node: d.site.Nodes[1], Metrics: telemetry.Snapshot{Counters: map[string]int64{"bytes_in": bytes}}}
			got = d.knock(300*time.Millisecond, neighbour, spare, old)
		}
		if (got == "spare") != c.keeps {
			t.Errorf("after 3 s of beam beside a spare %s, the readout is at %s", name, got)
		}
	}
}

func TestASpareThatStandsByLeavesASoundReadoutItsPlace(t *testing.T) {
	for name, fault := range map[string]func(d *door, spare *nodeapi.Heartbeat) (during, after string){
		"in a short restart": func(d *door, spare *nodeapi.Heartbeat) (_, _ string) {
			d.site.ReadoutBuffer = 10 * time.Second
			return d.knock(4*time.Second, spare), d.knock(2*time.Second, spare)
		},
		"when control returns": func(d *door, spare *nodeapi.Heartbeat) (_, _ string) {
			d.now = d.now.Add(5 * time.Second)
			return d.knock(time.Second, spare), d.knock(time.Second, spare)
		},
		"while only control misses it": func(d *door, spare *nodeapi.Heartbeat) (_, _ string) {
			dispatcher := &nodeapi.Heartbeat{Node: d.site.Nodes[1], Loads: []model.Load{{}}, Metrics: telemetry.Snapshot{Gauges: map[string]float64{"dispatching": 1}}}
			during := d.knock(time.Minute, dispatcher, spare)
			dispatcher.Metrics.Gauges[telemetry.Labelled("readout_awaited", "readout-0")] = 1
			return during, d.knock(time.Second, dispatcher, spare)
		},
	} {
		d := newDoor(t)
		old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}
		spare.Node.Host = "spare"
		d.knock(10*time.Second, old, spare)
		if during, after := fault(d, spare); during != old.Node.Host || after != "spare" {
			t.Errorf("%s the readout is at %s, and once it is really gone at %s", name, during, after)
		}
	}
}

// After a cut, each node reaches control when its own TCP backoff ends, so a spare may be seconds ahead of all others.
func TestASpareThatIsHeardFirstAfterACutOfControlGetsNoPlace(t *testing.T) {
	for name, stoodBy := range map[string]bool{"stood by before the cut": true, "was started during the cut": false} {
		d := newDoor(t)
		old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}
		spare.Node.Host = "spare"
		farm := &nodeapi.Heartbeat{Node: d.site.Of(site.Farm)[0]}
		if d.knock(time.Second, old, farm); stoodBy {
			d.knock(time.Second, old, farm, spare)
		}
		d.now = d.now.Add(time.Minute)
		d.roster.recentMisfits(d.now) // the monitor's look, which forgets the spare
		if got := d.knock(7*time.Second, spare); got != old.Node.Host {
			t.Errorf("a spare that %s has taken a sound readout's place", name)
		}
		farm.Unreached = []int{0}
		if got := d.knock(time.Second, farm, spare); got != "spare" {
			t.Errorf("a spare that %s has not replaced a readout that the farm misses too", name)
		}
	}
}

func TestASpareThatStandsByWaitsOutADrain(t *testing.T) {
	for name, c := range map[string]struct{ drained, stoodBy, fed, takes bool }{
		"stands by for a drained readout":     {drained: true, stoodBy: true},
		"has a drained readout's feeder":      {drained: true, stoodBy: true, fed: true, takes: true},
		"is started once that one is stopped": {drained: true, takes: true},
	} {
		d := newDoor(t)
		old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true, Layout: d.layout}
		spare.Node.Host = "spare"
		if d.knock(time.Second, old); c.stoodBy {
			d.knock(time.Second, old, spare)
		}
		if c.drained {
			if err := d.lg.Drain("op", []string{"readout-0"}, time.Hour, d.roster.Began); err != nil {
				t.Fatal(err)
			}
		}
		spare.Fed = c.fed
		if got := d.knock(time.Minute, spare); (got == "spare") != c.takes {
			t.Errorf("beside a spare that %s, the readout is at %s", name, got)
		}
	}
}

func TestASpareWithOtherCablingGetsNoPlaceBetweenFills(t *testing.T) {
	for _, standsBy := range []bool{true, false} {
		d := newDoor(t)
		old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true, Layout: d.layout}
		spare.Node.Host = "spare"
		spare.Layout.Cabling++
		if d.knock(time.Second, old); standsBy {
			d.knock(time.Second, old, spare)
		}
		if d.knock(time.Minute, spare) == "spare" {
			t.Errorf("a spare that stood by (%v) has the place, and no fill can start", standsBy)
		}
		if _, err := d.checkMove(d.lg, userapi.MoveReadout{Node: "readout-0", To: "spare"}, d.now); !errors.Is(err, rpc.ErrConflict) {
			t.Errorf("moving the place to a spare that stood by (%v) gives %v", standsBy, err)
		}
		if spare.Layout = d.layout; d.knock(time.Minute, spare) != "spare" {
			t.Errorf("a spare that stood by (%v) gets no place with the right file either", standsBy)
		}
	}
}

func TestUnderBeamASpareNeedsOnlyItsPlacesBoards(t *testing.T) {
	c := newCluster(t)
	c.startRun()
	l := c.servers[2].leader.Load()
	for shift, fits := range []bool{true, false} {
		spare := &nodeapi.Heartbeat{Node: c.site.Nodes[1], Spare: true, Layout: l.layout}
		spare.Layout.Cabling++
		spare.Node.FirstBoard += shift
		l.apply(func(lg *ledger.Ledger, _ time.Time) {
			if err := l.checkSpare(lg, spare); (err == nil) != fits {
				t.Errorf("with its boards shifted by %d: %v", shift, err)
			}
		})
	}
}

func TestAPlaceDoesNotFollowAFeederAwayFromABacklog(t *testing.T) {
	d, old, spare := lendPlace(t)
	spare.Fed, spare.Backlog = true, 10*d.site.ReadoutBuffer
	d.knock(time.Second, spare)
	old.Fed, spare.Fed = true, false
	if d.knock(time.Minute, spare, old) != "spare" {
		t.Fatal("the place has left a running holder's backlog")
	}
	if d.knock(3*time.Second, old) != "spare" {
		t.Fatal("the place has left the backlog while its holder restarts")
	}
	spare.Boot, spare.Backlog, spare.Opening = spare.Boot+1, 0, true
	if d.knock(time.Second, spare, old) != "spare" {
		t.Fatal("the place has left a holder that has yet to open its spill")
	}
	if d.knock(3*time.Second, old) != "spare" {
		t.Fatal("the place has left the backlog during a second restart")
	}
	spare.Backlog, spare.Opening = d.site.ReadoutBuffer/4, false
	if d.knock(time.Second, spare, old) == "spare" {
		t.Error("the place does not follow the feeder once the backlog is built")
	}
}

func TestASilentHolderIsWaitedForOnlyWhileThatMaySaveItsSpill(t *testing.T) {
	for name, c := range map[string]struct {
		spilled, wait time.Duration
		stoodBy       bool
	}{
		"no spill":               {0, 0, true},
		"a short backlog":        {4 * time.Second, 4 * time.Second, true},
		"a long backlog":         {time.Hour, longestWaitForBacklog, true},
		"a spare started for it": {time.Hour, 0, false},
	} {
		d := newDoor(t)
		old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0], Backlog: d.site.ReadoutBuffer + c.spilled}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}
		spare.Node.Host = "spare"
		if d.knock(time.Second, old); c.stoodBy {
			d.knock(2*time.Second, spare, old)
		}
		if early, late := d.knock(c.wait+time.Second, spare), d.knock(time.Second, spare); early == "spare" || late != "spare" {
			t.Errorf("with %s, the readout is at %s after %v, and at %s a second later", name, early, c.wait+time.Second, late)
		}
	}
}

func TestASpareThatStoodByOnlyBorrowsThePlaceAfterAPowerCut(t *testing.T) {
	d := newDoor(t)
	for _, store := range d.site.Of(site.Store) { // a ledger has a site version only once the stores have answered
		must(d.lg.StoreSync(nodeapi.StoreSync{Node: store}, d.now))
	}
	old, spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}
	spare.Node.Host = "spare"
	d.knock(time.Second, old, spare)
	stored, _ := d.lg.Changes()
	d.now = d.now.Add(time.Hour)
	d.lg, d.roster = must(ledger.Open(ledger.Config{Nodes: d.site.Nodes}, stored, d.now)), newRoster(len(d.site.Nodes), d.now)
	old.Boot, spare.Boot, spare.Refused = 1, 1, false
	d.knock(6*time.Second, &nodeapi.Heartbeat{Node: d.site.Of(site.Farm)[0], Unreached: []int{0}})
	if first, then := d.knock(5*time.Second, spare), d.knock(time.Second, spare, old); first != "spare" || then != old.Node.Host {
		t.Errorf("the readout is at %s once the spare has booted, and at %s once its own machine has", first, then)
	}
}

func TestAPlaceThatTwoSparesHaveBorrowedReturnsToItsOwnMachine(t *testing.T) {
	d, old, first := lendPlace(t)
	second := &nodeapi.Heartbeat{Node: first.Node, Spare: true}
	second.Node.Host = "second"
	d.knock(time.Second, first, second)
	if got := d.knock(3*time.Second, second); got != "second" {
		t.Fatalf("while the first spare is silent, the readout is at %s", got)
	}
	if got := d.knock(time.Second, first, second, old); got != old.Node.Host {
		t.Errorf("once all are back, the readout is at %s", got)
	}
}

func TestANewLeaderTakesAnUnheardHoldersBacklogFromTheOtherReadouts(t *testing.T) {
	for name, c := range map[string]struct{ backlog, wait time.Duration }{
		"no backlog":     {0, 0},
		"a long backlog": {time.Hour, longestWaitForBacklog},
	} {
		d := newDoor(t)
		spare := &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true, Refused: true, Fed: true}
		spare.Node.Host = "spare"
		neighbour := &nodeapi.Heartbeat{Node: d.site.Nodes[1]}
		knock := func(span time.Duration) (at string) {
			for range span / time.Second {
				neighbour.Backlog = c.backlog + d.now.Sub(d.roster.Began) // the farm waits for the holder
				at = d.knock(time.Second, neighbour, spare)
			}
			return at
		}
		if early, late := knock(c.wait+time.Second), knock(time.Second); early == "spare" || late != "spare" {
			t.Errorf("with %s, the readout is at %s after %v, and at %s a second later", name, early, c.wait+time.Second, late)
		}
	}
}
