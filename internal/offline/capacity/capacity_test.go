package capacity

import (
	"math"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/scenario"
)

func plan(t *testing.T, change func(*Needs)) Plan {
	t.Helper()
	n := DefaultNeeds()
	change(&n)
	p, err := Make(n)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func near(t *testing.T, what string, got, want, share float64) {
	t.Helper()
	if math.Abs(got/want-1) > share {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

// The wanted figures were measured: journal/production-scale.md, capacity-runs.md and planning-unseen-sites.md have the fills.
func TestThePlanAgreesWithRealFills(t *testing.T) {
	p := plan(t, func(n *Needs) {
		small := Machine{Cores: 1, LinkGbitS: 1.55, DiskMBS: 250}
		n.Given, n.Lag, n.Readout, n.Farm, n.Store = true, 0, small, small, small
		n.PackingSaves = 0 // those readouts did not pack
		n.Scenario.Rate, n.Scenario.Cluster = 75_000, scenario.Cluster{Readout: 60, Farm: 60, Store: 6, Control: 3, Racks: 3}
	})
	near(t, "the ceiling", p.CeilingRate, 90_000, 0.05)
	near(t, "the farm's cores", p.Farm.Cores, 397/38.65, 0.05)

	p = plan(t, func(n *Needs) { n.Given, n.Scenario.Cluster.Readout, n.Readout.LinkGbitS = true, 4, 0.4 })
	near(t, "the ceiling of four readouts that pack", p.CeilingRate, 2340, 0.05)

	p = plan(t, func(n *Needs) {
		n.Given, n.Scenario.Rate, n.Scenario.SpillBytes = true, 1500, 512<<20
		n.Scenario.Cluster = scenario.Cluster{Readout: 2, Farm: 3, Store: 3, Control: 1, Racks: 3}
	})
	near(t, "the outage absorbed", p.OutageS, 7.5, 0.1)
	near(t, "the buffer's growth", p.BufferBytesPerS, 12.0e6, 0.02)
}

func TestAChosenSiteIsTheSmallestThatAbsorbsTheLag(t *testing.T) {
	beam := func(n *Needs) { n.Scenario.Rate, n.Readout.DiskMBS = 400_000, 5000 }
	chosen := plan(t, beam)
	if len(chosen.Warnings) > 0 || chosen.ShedAfterS < (4*time.Hour).Seconds() || chosen.CeilingRate < chosen.Rate/0.7 {
		t.Fatal(chosen)
	}
	smaller := plan(t, func(n *Needs) {
		beam(n)
		n.Given, n.Scenario.BufferBytes = true, scenario.Bytes(chosen.BufferBytes*0.9)
		n.Scenario.Cluster.Readout, n.Scenario.Cluster.Farm, n.Scenario.Cluster.Store = chosen.Readout.Nodes-1, chosen.Farm.Nodes-1, chosen.Store.Nodes
	})
	for _, want := range []string{"busiest readout needs", "busiest farm node needs", "prescales rise before"} {
		if !strings.Contains(smaller.String(), want) {
			t.Errorf("no warning of %q in %v", want, smaller)
		}
	}
}

func TestTheCeilingAndItsCauseDoNotDependOnThePlannedRate(t *testing.T) {
	for want, starve := range map[Bottleneck]func(*Needs){
		{model.ReadoutResource, "link"}: func(n *Needs) { n.Readout.LinkGbitS = 1 },
		{model.FarmResource, "cores"}:   func(n *Needs) { n.Farm.Cores = 1 },
		{model.StoresResource, "disk"}:  func(n *Needs) { n.Store.DiskMBS = 20 },
	} {
		at := func(rate float64) Plan {
			return plan(t, func(n *Needs) { n.Given, n.Scenario.Rate = true, rate; starve(n) })
		}
		slow := at(10)
		full := at(slow.CeilingRate)
		near(t, "the ceiling", full.CeilingRate, slow.CeilingRate, 1e-3)
		near(t, "the load at the ceiling", max(full.Readout.busiest(), full.Farm.busiest(), full.Store.busiest()), 1, 1e-3)
		if slow.Bottleneck != want || full.Bottleneck != want {
			t.Errorf("the bottlenecks are %v and %v, want %v", slow.Bottleneck, full.Bottleneck, want)
		}
	}
}

func TestTheFarmIsLostInWholeNodes(t *testing.T) {
	p := plan(t, func(n *Needs) { n.Given, n.Scenario.Rate, n.Scenario.Cluster.Farm = true, 10, 2 })
	if p.FarmSpare != 0.5 || p.FarmMayLose != 0.5 {
		t.Errorf("of two nodes, shares of %v and %v can go", p.FarmSpare, p.FarmMayLose)
	}
}

func TestASlowDiskShortensTheOutage(t *testing.T) {
	p := plan(t, func(n *Needs) { n.Readout.DiskMBS = 600 }) // half of what the one readout takes in
	near(t, "the outage absorbed", p.OutageS, 1.1+2*0.9, 0.01)
}

func TestNeedsThatMakeNoSenseAreRefused(t *testing.T) {
	for cause, change := range map[string]func(*Needs){
		"load":      func(n *Needs) { n.Load = math.NaN() },
		"farm node": func(n *Needs) { n.Farm.Cores = 0 },
		"store":     func(n *Needs) { n.Store.LinkGbitS = -1 },
		"lag":       func(n *Needs) { n.Lag = 13 * time.Hour },
		"stage":     func(n *Needs) { n.Stage2 = -1 },
	} {
		n := DefaultNeeds()
		change(&n)
		if _, err := Make(n); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error about the %s", err, cause)
		}
	}
}

func TestTheShareOfTheFarmThatCanGoIsRoundedDown(t *testing.T) {
	p := plan(t, func(*Needs) {})
	if p.FarmMayLose = 0.996; !strings.Contains(p.String(), "99% with no protected") {
		t.Error(p)
	}
}

func TestTheChosenStoresServeStageTwoAndRepairWithARackLost(t *testing.T) {
	const rate, diskBytesPerS = 30e6, 1500e6
	p := plan(t, func(n *Needs) { n.Scenario.Rate = rate })
	parkedBytesPerS, left := p.BufferBytesPerS/2, float64(p.Store.Nodes)*2/3
	// Each parked byte is written twice and read once.
	if share := 3 * parkedBytesPerS / left / diskBytesPerS; share+repairShare > 0.7 || share+repairShare < 0.68 {
		t.Errorf("with a rack of three lost, the disks of %d stores need %.0f%% before any repair", p.Store.Nodes, 100*share)
	}
	given := plan(t, func(n *Needs) { n.Given, n.Scenario.Rate, n.Scenario.Cluster.Store = true, rate, 345 })
	if !strings.Contains(given.String(), "with a rack lost, each store needs 114% of its disk") {
		t.Error(given)
	}
}

func TestAReadoutsPartOfASliceIsOnePieceUnlessItIsHuge(t *testing.T) {
	at := func(readouts int, linkGbitS float64) Plan {
		return plan(t, func(n *Needs) {
			n.Given, n.Scenario.Rate, n.Scenario.Cluster.Readout, n.PackingSaves = true, 30e6, readouts, 0
			n.Farm.LinkGbitS = linkGbitS
		})
	}
	const bytesPerS = 30e6 * 120e3
	near(t, "the pieces of full slices", at(480, 25).PiecesPerS, bytesPerS/(512<<10), 0.02)
	near(t, "the pieces when a port brings 83 MB in a slice's time", at(480, 4).PiecesPerS, 480*bytesPerS/83.3e6, 0.02)
	near(t, "the pieces when two readouts share a slice of 16 MiB", at(2, 25).PiecesPerS, 6*bytesPerS/(16<<20), 0.02)
}
