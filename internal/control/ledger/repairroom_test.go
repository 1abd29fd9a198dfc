package ledger

import (
	"testing"
	"time"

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
