package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/site"
)

// clone copies a disk, label included. The clone is switched off.
func (d *disk) clone(host string) *disk {
	c := &disk{node: d.node, id: d.id, files: map[segment.ID]*file{}, mirror: &mirrortest.Memory{}, next: d.next}
	for id, f := range d.files {
		c.files[id] = new(*f)
	}
	c.next.Boot += 100
	c.restart()
	c.node.Host, c.silent, c.replica = host, true, mirror.OpenReplica(c.mirror, d.replica.Report().Mark)
	return c
}

// boot has a disk call until it is accepted, under whatever label the ledger gives it.
func (r *rig) boot(d *disk) {
	r.Helper()
	d.restart()
	d.silent = true // the rig takes a refusal for a failure
	var refusal error
	for range 100 {
		sync := d.next
		sync.Node, sync.Disk, sync.Mirror = d.node, d.id, d.replica.Report()
		orders, err := r.StoreSync(sync, r.clock)
		if refusal = err; err == nil && !orders.Held {
			if d.silent = false; d.node.Index == len(r.disks) {
				r.disks = append(r.disks, nil)
			}
			r.disks[d.node.Index] = d
			return
		} else if orders.Renumber != nil {
			d.node.Index = *orders.Renumber
		}
		if orders.NewID {
			d.id += "'"
		}
		r.pass(TickPeriod)
	}
	r.Fatalf("the disk at %s is still refused: %v", d.node.Host, refusal)
}

func TestNeitherADiskNorItsCloneIsShutOut(t *testing.T) {
	for name, hosts := range map[string]struct{ clone, original string }{
		"the clone boots first in another slot":        {"new", "a"},
		"the clone is put back and the original moved": {"a", "new"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.placeStores("a b c d e f")
			r.relist(site.Store, "a b c d e f new")
			r.pass(2 * tracker.SilentAfter)
			original := r.disks[0]
			clone := original.clone(hosts.clone)
			parked := r.park(span(0, 100), 0, 2)
			r.pass(time.Second)

			original.silent, original.node.Host = true, hosts.original
			r.disks[2].wipe()
			r.pass(2 * tracker.SilentAfter)
			r.boot(clone)
			r.pass(2 * tracker.SilentAfter)
			r.boot(original)
			r.pass(time.Minute)

			r.cut(1, false)
			r.wantWinners(0, parked)
			if storage := r.Status(r.clock).Storage; original.id == clone.id || len(r.holders(parked)) != 2 || !storage.AllClear(0) {
				t.Errorf("the disks are %s and %s, the segment is on %v, and storage is %+v", original.id, clone.id, r.holders(parked), storage)
			}
		})
	}
}

func TestADiskThatIsMovedQuicklyKeepsItsLabel(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	moved := r.disks[0]
	moved.node.Host = "new"
	if r.boot(moved); moved.id != "disk-0" || moved.node.Index != 0 {
		t.Errorf("it runs as %s with the ID %s", moved.node.Name(), moved.id)
	}
}

func TestADiskThatMovesIntoADeadStoresSlotDoesNotMakeThatStoreAwaited(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.disks[1].silent = true
	r.writeOn(time.Minute)
	r.disks[0].silent = true
	r.writeOn(2 * tracker.SilentAfter)
	r.carry(r.disks[0], "b")
	r.writeOn(10 * time.Second)
	r.wantAllClear(true, "with store-1 repaired long ago")
}
