package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

func (d *disk) setFaulty(faulty bool) {
	room := &d.next.Room
	d.failing, room.Faulty, room.Failing, room.Full, room.DiskFull = faulty, faulty, faulty, faulty, faulty
}

func TestAFaultyDiskCountsForNoCopy(t *testing.T) {
	parked := func(t *testing.T) *rig {
		r := newRig(t, 2)
		r.park(span(0, 50), 0, 1)
		r.pass(time.Second)
		return r
	}
	for name, prepare := range map[string]func(*testing.T) *rig{"parked": parked, "filed": func(t *testing.T) *rig { return oldRun(t) }} {
		t.Run(name, func(t *testing.T) {
			r := prepare(t)
			held := slices.DeleteFunc(r.disks[0].sorted(), func(id segment.ID) bool { return id.Kind == segment.Manifest }) // those are written anew
			r.disks[0].setFaulty(true)
			r.call(r.disks[0])
			if storage := r.Status(r.clock).Storage; len(held) == 0 || storage.UnderReplicated < len(held) {
				t.Errorf("the disk has %d files, and the status is %+v", len(held), storage)
			}
			r.pass(30 * time.Second)
			for _, id := range held {
				others := slices.DeleteFunc(r.holders(id), func(i int) bool { return i == 0 })
				if !slices.ContainsFunc(others, func(i int) bool { return i%3 != others[0]%3 }) {
					t.Errorf("without the faulty disk, %v is only on stores %v", id, others)
				}
			}
			if storage := r.Status(r.clock).Storage; !storage.Sound(0) {
				t.Errorf("after the repair, the status is %+v", storage)
			}
		})
	}
}

func TestALastCopyIsReadFromADiskThatOnlyRefusesWrites(t *testing.T) {
	r := newRig(t, 2)
	id := r.park(span(0, 50), 0, 1)
	r.pass(time.Second)
	r.disks[0].setFaulty(true)
	r.disks[1].wipe()
	r.pass(5 * time.Second)
	r.wantTwoRacks(id)
	if slices.Contains(r.holders(id), 0) {
		t.Error("the copy on the faulty disk is one of the two")
	}
}
