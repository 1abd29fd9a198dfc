package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func (r *rig) writeOffAfter(d time.Duration) {
	r.config.WriteOffAfter = d
	r.elect()
	r.withFarm(3*time.Second, 0)
}

func (r *rig) wantWrittenOff(when string, want ...int) {
	r.Helper()
	if got := r.members.Indexes(site.Store, false); !slices.Equal(got, want) {
		r.Fatalf("%s, the stores %v are written off, and storage is %+v", when, got, r.Status(r.clock).Storage)
	}
}

func TestADeadStoreIsWrittenOffOnceRepairedAndTakenBackOnceItWorks(t *testing.T) {
	eachKindOfRecord(t, func(r *rig) {
		r.writeOffAfter(20 * time.Second)
		for _, d := range r.disks {
			d.failing = true
		}
		r.silence(1)
		r.pass(time.Minute)
		r.wantWrittenOff("while repair is stuck")
		for _, d := range r.disks {
			d.failing = false
		}
		r.pass(time.Minute)
		r.wantWrittenOff("after the repair", 1)
		r.wantAllClear(true, "after the write-off")
		r.elect()
		r.disks[1].wipe()
		r.pass(10 * time.Second)
		if r.wantWrittenOff("with a new disk"); !r.writesTo(1) {
			r.Error("the new disk gets no writes")
		}
	})
}

func TestAStoreIsNotWrittenOffEarlyOrWhileItIsDrained(t *testing.T) {
	r := oldRun(t)
	r.writeOffAfter(2 * time.Minute)
	r.silence(1)
	r.pass(time.Minute)
	r.wantAllClear(true, "after the repair")
	r.wantWrittenOff("after one minute")
	r.drainNodes("store-1", 5*time.Minute)
	r.pass(4 * time.Minute)
	r.wantWrittenOff("while it is drained")
	r.pass(2 * time.Minute)
	r.wantWrittenOff("after its drain", 1)
}

func TestAnOperatorsWriteOffOutlastsTheStoresReturn(t *testing.T) {
	r := oldRun(t)
	r.writeOffAfter(10 * time.Second)
	r.silence(1)
	r.pass(time.Minute)
	r.stand("store-1", model.Absent)
	if _, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[1].node, Ledger: "test", Boot: 9}, r.clock); err == nil {
		t.Error("the store was taken back")
	}
}

func TestAFaultyDiskStaysWrittenOffWhileItsStoreGoesOnCalling(t *testing.T) {
	r := oldRun(t)
	r.writeOffAfter(10 * time.Second)
	d := r.disks[1]
	d.setFaulty(true)
	r.pass(time.Second)
	d.silent = true // the rig takes a refusal for a failure
	for range 600 {
		sync := d.next
		sync.Node, sync.Disk = d.node, d.id
		if orders, err := r.StoreSync(sync, r.clock); err == nil {
			r.obey(d, orders)
		}
		r.pass(TickPeriod)
	}
	if r.wantWrittenOff("a minute later", 1); r.history.Has("ledger", "node present", "store-1 works again") {
		t.Error("the faulty disk was taken back")
	}
}

// diesInTurn has a farm node die under beam, and then stores in two racks, with time for a repair between them.
func diesInTurn(t *testing.T, beam func(*rig, time.Duration)) *rig {
	r := newRig(t, 2)
	r.writeOffAfter(time.Hour)
	r.park(span(0, 100), 0, 1)
	for _, d := range r.disks[:2] {
		beam(r, 10*time.Second)
		d.silent = true
		beam(r, 20*time.Second)
	}
	r.cut(1, true)
	beam(r, 30*time.Second)
	return r
}

func TestAFillEndsByItselfWithAFarmNodeAndStoresInTwoRacksDead(t *testing.T) {
	r := diesInTurn(t, func(r *rig, d time.Duration) { r.withFarm(d, 0) })
	if r.drain(3, 4); !r.Runs()[0].Drained || len(r.fills.Get(1).Lacks) > 0 {
		t.Fatalf("the run is %+v, and %v are awaited", r.Runs()[0], r.Status(r.clock).Backlog.Awaited)
	}
	r.wantStates(model.Complete)
}

func TestNoStoreIsWrittenOffWhileAFarmNodeThatIsCutOffMayWriteToIt(t *testing.T) {
	r := diesInTurn(t, func(r *rig, d time.Duration) {
		for range d / TickPeriod {
			r.pass(TickPeriod)
			r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Farm}, Builders: ids.Of(ids.Range{End: 2})}, r.clock)
		}
	})
	r.wantWrittenOff("while the dispatcher hears farm-1")
}

func TestStoresThatMayShareAnUnclaimedResultAreLeftToAPerson(t *testing.T) {
	r := newRig(t, 1)
	r.writeOffAfter(10 * time.Second)
	r.disks[0].silent, r.disks[1].silent = true, true
	r.park(span(0, 100), 0, 1)
	r.cut(1, true)
	r.withFarm(5*time.Minute, 0)
	r.wantWrittenOff("five minutes later")
	r.wantAwaited("store-0", "store-1")
}

func TestAStoreThatDiesJustAsAnotherIsWrittenOffNeedsNoPerson(t *testing.T) {
	r := newRig(t, 1)
	r.writeOffAfter(10 * time.Second)
	for r.disks[0].silent = true; !r.members.Stores[0].WrittenOffAsDead; {
		r.withFarm(TickPeriod, 0)
	}
	r.disks[1].silent = true
	for step := range 50 {
		_, _ = r.callVacant(r.disks[1].node, nodeapi.DiskMissing)
		if r.withFarm(TickPeriod, 0); step == 0 {
			r.writeOn(TickPeriod, 1) // the farm's last writes to it are reported only now
		}
	}
	r.wantAllClear(true, "5 s after the second disk went missing")
}

func TestADeadStoresOfferEndsOnceARivalHasWon(t *testing.T) {
	r := newRig(t, 2)
	r.writeOffAfter(10 * time.Second)
	r.cut(1, false)
	for _, d := range r.disks {
		d.failing = true
	}
	r.park(span(0, 40), 3)
	r.pass(time.Second)
	r.silence(3)
	for _, d := range r.disks {
		d.failing = false
	}
	if r.pass(time.Minute); r.Status(r.clock).Backlog.Offers != 1 {
		t.Fatal("the offer has ended while it could still win")
	}
	r.park(span(0, blockIDs), 1, 2)
	if r.withFarm(time.Minute, 0); r.Status(r.clock).Backlog.Offers != 0 {
		t.Error("the offer is still open")
	}
	r.wantWrittenOff("after the rival has won", 3)
}
