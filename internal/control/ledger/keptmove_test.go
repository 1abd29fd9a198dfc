package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// keptOnStore2 has ways in which store 2 comes to hold a segment that is kept without end. No farm node works in these
// tests, so a loser stays as it is, and waits to be compared with the archive.
var keptOnStore2 = map[string]func(*testing.T) (*rig, segment.ID){
	"a result that came back too late": func(t *testing.T) (*rig, segment.ID) {
		r, released, _ := onOldDisks(t, parcel.ProvisionalIncomplete)
		r.write(released, span(0, 60), 0, 2)
		r.pass(time.Second)
		return r, released
	},
	"a leftover with no archive": func(t *testing.T) (*rig, segment.ID) {
		r, leftover := finishedAt(t, 200), segment.ID{Kind: segment.Result, Name: 1, Bytes: 1}
		r.write(leftover, span(200, 420), 2)
		return r, leftover
	},
	"a result that a verdict did not wait for": func(t *testing.T) (*rig, segment.ID) {
		r := newRig(t, 2)
		r.cut(1, true)
		r.silence(2)
		whole := r.park(span(0, 60), 2)
		r.disks[0].restart()
		r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 3)
		r.pass(time.Second)
		r.stand("store-2", model.Absent)
		r.drain(1, 3)
		r.drain(1, 3)
		r.stand("store-2", model.Present)
		r.disks[2].silent = false
		return r, whole
	},
}

func TestAKeptSegmentIsOnTwoOtherRacksBeforeItsStoreMayBeSwitchedOff(t *testing.T) {
	for name, begin := range keptOnStore2 {
		t.Run(name, func(t *testing.T) {
			r, kept := begin(t)
			r.pass(time.Minute)
			if kept.Kind != segment.Buffer {
				r.wantInHistory("segment kept", kept.String())
			}
			for _, d := range r.disks {
				d.failing = true
			}
			r.stand("store-2", model.Retired)
			if r.pass(time.Minute); r.emptied(2) {
				t.Fatalf("the store may be switched off, and the segment is on %v", r.holders(kept))
			}
			for _, d := range r.disks {
				d.failing = false
			}
			if r.pass(time.Minute); !r.emptied(2) {
				t.Fatal("the store is never emptied")
			}
			r.disks[2].silent = true
			clear(r.disks[2].files)
			r.elect()
			r.pass(time.Minute)
			r.wantTwoRacks(kept)
		})
	}
}

func TestAKeptSegmentsOtherCopyIsReadBeforeItIsReliedOn(t *testing.T) {
	r, kept := keptOnStore2["a result that came back too late"](t)
	r.disks[0].files[kept].rotten = true
	r.stand("store-2", model.Retired)
	r.pass(time.Minute)
	sound := slices.DeleteFunc(r.holders(kept), func(i int) bool { return i == 2 || r.disks[i].files[kept].rotten })
	if !r.emptied(2) || len(sound) != 2 {
		t.Errorf("the store is emptied: %v, and the segment is intact on %v", r.emptied(2), sound)
	}
}
