package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// lastCopies each put a segment with IDs 0 to 200, or those of block 1, on stores 0 and 1.
var lastCopies = map[string]func(*rig) segment.ID{
	"buffer": func(r *rig) segment.ID { return r.park(span(0, 200), 0, 1) },
	"result": func(r *rig) segment.ID {
		r.park(span(0, 200), 0, 1)
		r.pass(time.Second)
		commit, _ := r.perform(r.Lease("farm-0", r.clock), 0, 1)
		r.must(r.Commit(commit, r.clock))
		return commit.Segment
	},
	"filed archive": func(r *rig) segment.ID {
		r.park(span(0, 200), 0, 1)
		r.drain(0, 1)
		r.pass(10 * time.Second)
		r.wantAllFiled()
		return r.blocks(1)[1].Archive.Segment
	},
}

// spoil leaves only one copy of a segment, with damage to some events, and has the ledger find that out.
func spoil(t *testing.T, kind string, spoiled ids.Set) (*rig, *file) {
	r := newRig(t, 2)
	r.cut(2, true)
	id := lastCopies[kind](r)
	r.pass(time.Second)
	last := r.disks[1].files[id]
	last.rotten, last.spoiled = true, spoiled
	r.disks[0].wipe()
	r.pass(5 * time.Second)
	return r, last
}

func (r *rig) wantDecidedWithout(want ids.Set) {
	r.Helper()
	r.drain(2, 3)
	r.drain(2, 3)
	blocks := r.blocks(1)
	if b := blocks[1]; blocks[0].State != model.Complete || b.State == model.Open || !slices.Equal(b.Gone, want) || b.Counts.Rejected != blockIDs-want.Len() {
		r.Fatalf("block 0 is %s, and block 1 is %s without %v, with %+v", blocks[0].State, b.State, b.Gone, b.Counts)
	}
}

func TestABadRecordInALastCopyCostsOnlyItsEvent(t *testing.T) {
	one := ids.Of(ids.One(150))
	for kind := range lastCopies {
		t.Run(kind, func(t *testing.T) {
			r, last := spoil(t, kind, one)
			r.elect()
			r.wantDecidedWithout(one)
			r.wantTwoRacks(r.blocks(1)[1].Archive.Segment)
			if storage := r.Status(r.clock).Storage; storage.Gone != 1 || storage.GoneBlocks != 0 || storage.UnderReplicated != 0 {
				t.Errorf("storage is %+v", storage)
			}

			r.elect()
			*last = file{parts: last.parts}
			r.disks[1].restart()
			r.pass(5 * time.Second)
			r.wantDecidedWithout(nil)
			r.wantOnlyArchives()
		})
	}
}

func TestDamageThatSpoilsNoEventCostsNothing(t *testing.T) {
	for kind := range lastCopies {
		t.Run(kind, func(t *testing.T) {
			r, _ := spoil(t, kind, ids.Set{})
			r.wantDecidedWithout(nil)
			r.wantOnlyArchives()
		})
	}
}

func TestASalvageFollowsWhatBecomesOfTheLastCopy(t *testing.T) {
	two := ids.Of(ids.One(150), ids.One(160))
	for kind := range lastCopies {
		t.Run(kind, func(t *testing.T) {
			r, last := spoil(t, kind, two[:1])
			last.spoiled = two
			r.pass(custody.SalvageRecheck)
			r.wantDecidedWithout(two)

			r, last = spoil(t, kind, two)
			*last = file{parts: last.parts}
			r.pass(custody.SalvageRecheck)
			r.wantDecidedWithout(nil)

			r, _ = spoil(t, kind, two)
			r.disks[1].wipe()
			r.drain(2, 3)
			r.drain(2, 3)
			if b := r.blocks(1)[1]; b.State != model.Damaged || b.Gone.Len() != blockIDs {
				t.Errorf("with no copy left, block 1 is %s without %v", b.State, b.Gone)
			}
		})
	}
}
