package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
)

// onHosts is a planner for 480 readouts and 30 farm nodes at 60,000 events/s, whose processors are nearly full.
func onHosts(host string) *Planner {
	var nodes []site.Node
	for role, count := range map[site.Role]int{site.Readout: 480, site.Farm: 30} {
		for i := range count {
			nodes = append(nodes, site.Node{Role: role, Index: i, Host: host})
		}
	}
	pl := New(Config{Timing: timing.For(480, 2*s), Readouts: 480, EventBytes: rigEventBytes, Nodes: nodes}, &idleRun{})
	pl.rate, pl.capacity.machines.all[0].processor = 60_000, 0.85
	return pl
}

func TestOnOneMachineSlicesAreLargeEvenIfTheSiteWasNeverAtEase(t *testing.T) {
	for host, large := range map[string]bool{"127.0.0.1": true, "10.0.0.1": false} {
		b := &sizingBench{Planner: onHosts(host), sliceBytes: timing.BuilderSliceBytes(2)}
		if events := b.settle(100*ms, 100*time.Microsecond, false); events > 2000 != large {
			t.Errorf("on %s a slice has %d events", host, events)
		}
	}
}

func TestOnOneBusyMachineLostBuildersExplainNoShortage(t *testing.T) {
	pl := onHosts("127.0.0.1")
	pl.ladder.carried, pl.capacity.builders = pl.rate/30, 26
	if pl.explained() {
		t.Error("the loss of 4 builders of 30 explains it")
	}
	if pl.rate *= 1.3; !pl.explained() {
		t.Error("30% more beam does not explain it")
	}
	pl.rate, pl.capacity.machines.all[0].processor = 60_000, 0.3
	if !pl.explained() {
		t.Error("the loss of builders does not explain it, although processors are idle")
	}
}

func TestOnOneBusyMachineAWaitForACoreIsNotTakenForCostlyJudging(t *testing.T) {
	pl := onHosts("127.0.0.1")
	pl.sizer.eventJudgingNs = float64(100 * time.Microsecond)
	for cpu, large := range map[time.Duration]bool{25 * time.Microsecond: true, 100 * time.Microsecond: false} {
		pl.capacity.prices.judging = split{cost: float64(1000 * cpu), events: 1000}
		if events := pl.sliceEvents(timing.BuilderSliceBytes(2), wholeEvent); events > 2000 != large {
			t.Errorf("with %v of processor time for each event, a slice has %d", cpu, events)
		}
	}
}

func TestOnOneBusyMachineSlicesThatWaitForTheirStoresLeaveRoomForMore(t *testing.T) {
	pl := onHosts("127.0.0.1")
	var given []*Slice
	fill := func() (slices int) {
		for ; pl.HasRoom(0, false) && slices < 100; slices++ {
			given = append(given, new(Kept(2000)))
			pl.Give(0, given[len(given)-1], false)
		}
		return slices
	}
	for _, want := range []int{8, 8, 7, 0} { // a quarter of a second of beam at once, up to three times that
		if got := fill(); got != want {
			t.Fatalf("%d slices were given beside %d that wait for their stores", got, len(given)-got)
		}
		for _, slice := range given {
			pl.NoteWriting(slice)
		}
	}
	for _, slice := range given {
		pl.Count(slice, -1)
	}
	if got := fill(); got != 8 {
		t.Errorf("%d slices were given once all had ended", got)
	}
}
