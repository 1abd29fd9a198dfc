package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func (r *rig) fillBuffers(besideBytes int64) {
	for _, d := range r.disks {
		d.next.Room.UsedBytes, d.next.Room.BesideBytes = 850, besideBytes
	}
	r.pass(time.Second)
}

func TestAParkedSegmentsLostCopyIsMadeAgainUnderBeamWithADeepBacklog(t *testing.T) {
	for name, lose := range map[string]func(*rig){"wiped": func(r *rig) { r.disks[0].wipe() }, "silent": func(r *rig) { r.silence(0) }} {
		r := newRig(t, 2)
		r.cut(1, false)
		parked := r.park(span(0, 100), 0, 1)
		r.fillBuffers(100)
		lose(r)
		r.pass(2 * time.Second)
		var made []int
		for _, i := range r.holders(parked) {
			if r.disks[i].files[parked].beside {
				made = append(made, i)
			}
		}
		if len(made) != 1 || made[0]%3 == 1 {
			t.Errorf("%s: the segment is on stores %v, and beside the buffer on %v", name, r.holders(parked), made)
		}
	}
}

func TestASegmentThatNoStoreHasRoomToCopyIsJudgedFirst(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.park(span(0, 50), 1, 2)
	r.pass(time.Second)
	endangered := r.park(span(50, 100), 0, 1)
	r.fillBuffers(0)
	r.disks[0].wipe()
	r.pass(2 * time.Second)
	r.wantOn(endangered, 1)
	if task := r.Lease("farm-0", r.clock); task.Kind != nodeapi.Judge || task.Inputs[0].Segment != endangered {
		t.Errorf("the first task is %+v", task)
	}
}

func TestRepairDuringARacksRebootTakesNoneOfTheBuffersRoom(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	parked := r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	for i, d := range r.disks {
		d.next.Room.UsedBytes, d.next.Room.BesideBytes = 450-int64(i), 500
	}
	r.silence(0, 3)
	if on := r.holders(parked); len(on) != 3 || !r.disks[on[2]].files[parked].beside {
		t.Fatalf("the segment is on stores %v, and its new copy is not beside the buffer", on)
	}
	r.disks[0].restart()
	r.pass(3 * time.Second)
	r.wantOn(parked, 0, 1) // so the room for repair is free again
}

func TestSavedEventsAreRepairedBeforeOlderParkedOnes(t *testing.T) {
	r := newRig(t, 2)
	r.cut(10, false)
	r.park(span(0, 50), 0, 1)
	r.pass(time.Second)
	task := r.Lease("farm-0", r.clock)
	for id := range uint64(8 * tracker.CopiesPerStore) {
		r.park(span(100+id, 101+id), 0, 1)
	}
	r.pass(3 * TickPeriod)
	commit, _ := r.perform(task, 0, 1)
	r.must(r.Commit(commit, r.clock))
	r.disks[0].wipe()
	for range 20 {
		if r.pass(TickPeriod); r.disks[2].count(segment.Buffer) > 0 {
			break
		}
	}
	r.wantTwoRacks(commit.Segment)
}
