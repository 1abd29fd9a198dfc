package control

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// contest is a fill in which the old machine has readout 0's place, which it took while the spare was down.
type contest struct {
	*door
	old, spare, other *nodeapi.Heartbeat
	cabled            *nodeapi.Heartbeat // gets fragments while it has the place
	masked            parcel.Set
}

func newContest(t *testing.T) contest {
	d := newDoor(t)
	c := contest{door: d, old: &nodeapi.Heartbeat{Node: d.site.Nodes[0]}, spare: &nodeapi.Heartbeat{Node: d.site.Nodes[0], Spare: true}, other: &nodeapi.Heartbeat{Node: d.site.Nodes[1]}}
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
func (c contest) beam(fed ...*nodeapi.Heartbeat) (host string, moves int) {
	at, _ := c.lg.ReadoutAt("readout-0")
	host = at.Host
	for range 40 {
		fill := model.Fill{Number: 1, Period: model.Period{External: true}}
		c.lg.Orders().Fill, c.lg.Orders().Open = &fill, []model.OpenFill{{Fill: fill}} // a door's ledger has no stores, and can start none
		c.lg.Orders().Masked = c.masked
		for _, beat := range []*nodeapi.Heartbeat{c.old, c.spare, c.other} {
			if slices.Contains(fed, beat) || beat == c.cabled && beat.Node.Host == host {
				beat.Metrics.Counters = map[string]int64{"bytes_in": bytesIn(beat) + 1}
			}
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
	want("with beam only elsewhere", old, 2)(c.beam(c.other))
	want("once the spare has fragments", "spare", 1)(c.beam(c.other, c.spare))
	want("if its boards then fall silent", "spare", 0)(c.beam(c.other))

	c = newContest(t)
	c.cabled = c.spare
	c.spare.Metrics.Counters = map[string]int64{"bytes_in": 1000} // of an earlier fill
	want("if the spare gets fragments with the place", "spare", 1)(c.beam(c.other))

	c = newContest(t)
	c.old.Metrics.Gauges = map[string]float64{"unmarked_s": 2}
	want("with no marks", c.old.Node.Host, 2)(c.beam())

	c = newContest(t)
	want("while the old machine has fragments", c.old.Node.Host, 0)(c.beam(c.other, c.old))
	c.old.Boot, c.old.Metrics.Counters = c.old.Boot+1, nil
	want("once its process has restarted, and awaits its feeder", c.old.Node.Host, 0)(c.beam(c.other))

	for when, excuse := range map[string]func(c *contest){
		"while it has events from before":  func(c *contest) { c.old.Metrics.Gauges = map[string]float64{"spill_fill": 0.1} },
		"if its disk had the fill's marks": func(c *contest) { c.old.Metrics.Gauges = map[string]float64{"resumed_a_run": 1} },
		"while a feeder is pointed at it":  func(c *contest) { c.old.Fed = true },
		"while its boards are masked": func(c *contest) {
			c.old.Node.FirstBoard, c.old.Node.Boards, c.masked = 0, 1, parcel.SetOf(0)
		},
	} {
		c = newContest(t)
		excuse(&c)
		want(when, c.old.Node.Host, 0)(c.beam(c.other))
	}
}
