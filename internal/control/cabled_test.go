package control

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// contest is a fill in which the old machine has readout 0's place, which it took while the spare was down.
type contest struct {
	*door
	old, spare, other *api.Heartbeat
}

func newContest(t *testing.T) contest {
	d := newDoor(t)
	c := contest{d, &api.Heartbeat{Node: d.site.Nodes[0]}, &api.Heartbeat{Node: d.site.Nodes[0], Spare: true}, &api.Heartbeat{Node: d.site.Nodes[1]}}
	c.spare.Node.Host = "spare"
	d.knock(10*time.Second, c.old)
	if got := d.knock(10*time.Second, c.spare); got != "spare" {
		t.Fatalf("once its machine is dead, the readout is at %s", got)
	}
	c.old.Boot++
	d.knock(10*time.Second, c.old)
	c.spare.Boot++
	d.knock(10*time.Second, c.old, c.spare)
	return c
}

// beam gives some processes fragments for 20 s. It returns who then has the place, and how often it moved.
func (c contest) beam(fed ...*api.Heartbeat) (host string, moves int) {
	at, _ := c.lg.ReadoutAt("readout-0")
	host = at.Host
	for range 40 {
		run := api.Run{Number: 1, External: true}
		c.lg.Orders().Run, c.lg.Orders().Open = &run, []api.OpenRun{{Run: run}} // a door's ledger has no stores, and can start none
		for _, beat := range fed {
			beat.Metrics.Counters = map[string]int64{"bytes_in": bytesIn(beat) + 1}
		}
		if now := c.knock(time.Second/2, c.old, c.spare, c.other); now != host {
			host, moves = now, moves+1
		}
	}
	return host, moves
}

func TestTheBeamShowsWhichOfTwoMachinesHasAReadoutsCables(t *testing.T) {
	want := func(when, host string, moves int) func(string, int) {
		return func(gotHost string, gotMoves int) {
			if gotHost != host || gotMoves != moves {
				t.Errorf("%s, the readout is at %s after %d moves", when, gotHost, gotMoves)
			}
		}
	}
	c := newContest(t)
	old := c.old.Node.Host
	want("with no beam", old, 0)(c.beam())
	want("with beam only elsewhere", "spare", 1)(c.beam(c.other))
	want("once the old machine has fragments", old, 1)(c.beam(c.other, c.old))
	want("if its boards then fall silent", old, 0)(c.beam(c.other))

	c = newContest(t)
	c.old.Metrics.Gauges = map[string]float64{"unmarked_s": 2}
	want("with no marks", "spare", 1)(c.beam())

	c = newContest(t)
	c.old.Metrics.Gauges = map[string]float64{"spill_fill": 0.1}
	want("while it has events from before", c.old.Node.Host, 0)(c.beam(c.other))
}
