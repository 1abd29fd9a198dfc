package capacity

import (
	"testing"
	"time"
)

// tenRacks plans three days of backlog at 30 MHz on 200 stores.
func tenRacks(t *testing.T, change func(*Needs)) Plan {
	n := DefaultNeeds()
	n.Scenario.Rate, n.Lag, n.Fill, n.Given = 30e6, 72*time.Hour, 72*time.Hour, true
	n.Scenario.Cluster.Store, n.Scenario.Cluster.Racks, n.Scenario.BufferBytes, n.Store.DiskMBS = 200, 10, 350e12, 3000
	n.PackingSaves = 0 // as for a detector of which nothing is known
	change(&n)
	p, err := Make(n)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// Each store holds 311 TB. The 180 stores of the other racks each read 375 MB/s and write as much, which is 67.5 GB/s.
func TestRepairTimesAndTheChanceOfALoss(t *testing.T) {
	r := tenRacks(t, func(*Needs) {}).Repair
	near(t, "a store's repair", r.StoreS, 311e12/67.5e9, 0.01)
	near(t, "a rack's repair", r.RackS, 20*311e12/67.5e9, 0.01)
	// A year has 4 repairs of 1.28 h and 0.02 of 25.6 h. Meanwhile the other racks have 3.6 losses a year.
	near(t, "the chance of losing parked events", r.ParkedLossPerYear, (4*1.28+0.02*25.6)/8760*3.6, 0.02)
	two := tenRacks(t, func(n *Needs) { n.Scenario.ArchiveCopies = new(2) }).Repair
	if !(r.SavedLossPerYear > 0 && 1000*r.SavedLossPerYear < two.SavedLossPerYear && 100*two.SavedLossPerYear < r.ParkedLossPerYear) {
		t.Errorf("three copies give %+v, and two give %+v", r, two)
	}
}

func TestDaysOfBacklogOnTenRacksNeedAtMost2Point7BytesOfDiskForEach(t *testing.T) {
	p := tenRacks(t, func(n *Needs) { n.Given = false })
	parked := p.BufferBytesPerS / 2 * p.ShedAfterS
	if each := p.DiskBytes * float64(p.Store.Nodes) / parked; each > 2.7 || p.ShedAfterS < 72*3600 {
		t.Errorf("a parked byte needs %.2f bytes of disk, and prescales begin after %v", each, span(p.ShedAfterS))
	}
}

// A tenth of each buffer, or 35 TB, is not packed. The other 276 TB of a store's backlog take 70% of that.
func TestPackingLetsABufferLastLongerAndBeRepairedSooner(t *testing.T) {
	plain, packed := tenRacks(t, func(*Needs) {}), tenRacks(t, func(n *Needs) { n.PackingSaves = 0.3 })
	near(t, "the time until it is full", packed.FullAfterS, plain.FullAfterS*(0.1+0.9/0.7), 0.001)
	near(t, "a store's repair", packed.Repair.StoreS, (35e12+0.7*276e12)/67.5e9, 0.01)
	chosen := tenRacks(t, func(n *Needs) { n.PackingSaves, n.Given = 0.3, false })
	if lag := (72 * time.Hour).Seconds(); chosen.ShedAfterS < lag || chosen.ShedAfterS > 1.01*lag {
		t.Errorf("the buffer that is chosen for 72 hours begins prescales after %v", span(chosen.ShedAfterS))
	}
}

func TestEachDiskIsAStoreThatSharesItsMachinesLink(t *testing.T) {
	one, twelve := tenRacks(t, func(*Needs) {}), tenRacks(t, func(n *Needs) { n.Scenario.Cluster.Disks = 12 })
	near(t, "the stores", float64(twelve.Store.Nodes), 2400, 0)
	near(t, "a disk's load", twelve.Store.DiskShare, one.Store.DiskShare/12, 0.001)
	near(t, "a link's load", twelve.Store.LinkShare, one.Store.LinkShare, 0.001)
}
