package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestALeftoverPastTheEndGoesOnceALateRunHasArchivedItsIDs(t *testing.T) {
	r := finishedAt(t, 200)
	leftover := segment.ID{Kind: segment.Result, Name: 1, Bytes: 1}
	r.write(leftover, span(200, 420), 2, 3)
	r.pass(time.Minute)
	r.wantOn(leftover, 2, 3)
	r.wantInHistory("segment kept", leftover.String())

	r.park(span(200, 300), 4, 5)
	r.drainLate()
	r.pass(time.Minute)
	r.wantOn(leftover, 2, 3) // it is still all that is left of the other IDs

	r.park(span(300, 420), 4, 5)
	r.drainLate()
	r.pass(2 * custody.ReviewKeptEvery)
	r.wantOn(leftover)
	r.wantInHistory("segments deleted", leftover.String())
}

func TestWhatIsKeptForADestroyedArchiveGoesOnceThatIsBackOnTwoRacks(t *testing.T) {
	// Each is called once the archive of block 0 is written off. The result has both blocks.
	for name, spare := range map[string]func(r *rig, result segment.ID) segment.ID{
		"a result on record": func(_ *rig, result segment.ID) segment.ID { return result },
		"a late attempt":     func(r *rig, _ segment.ID) segment.ID { return r.park(span(0, 50), 2, 3) },
		"a result on record, under a new leader": func(r *rig, result segment.ID) segment.ID {
			r.elect()
			return result
		},
		"a leftover": func(r *rig, _ segment.ID) segment.ID {
			id := segment.ID{Kind: segment.Result, Name: 1, Bytes: 1}
			r.write(id, span(0, 50), 2, 3)
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.cut(1, false)
			r.park(span(0, 200), 2, 3)
			r.pass(time.Second)
			result, _ := r.perform(r.Lease("farm-0", r.clock), 2, 3)
			r.must(r.Commit(result, r.clock))
			r.drain(0, 1)
			r.silence(0, 1)
			r.stand("store-0", model.Absent)
			r.stand("store-1", model.Absent)
			r.cut(2, true)
			r.drain(2, 3)
			kept := spare(r, result.Segment)
			r.pass(time.Minute)
			r.wantOn(kept, 2, 3)
			r.wantInHistory("segment kept", kept.String())

			for _, d := range r.disks {
				d.failing = true // so the archive stays on one rack
			}
			r.stand("store-0", model.Present)
			r.disks[0].restart()
			r.pass(time.Minute)
			r.wantInHistory("data returned", "archive")
			r.wantOn(kept, 2, 3)

			for _, d := range r.disks {
				d.failing = false
			}
			r.stand("store-1", model.Present)
			r.disks[1].restart()
			r.drain(2, 3)
			r.pass(2 * custody.ReviewKeptEvery)
			r.wantStates(model.Complete, model.Complete)
			r.wantOn(kept)
		})
	}
}

func TestACopyThatIsToBeDeletedDoesNotCountForAKeptSegment(t *testing.T) {
	r := newRig(t, 2)
	id, st := segment.ID{Kind: segment.Buffer, Name: 1, Bytes: 1}, r.members.Stores[0]
	r.segments.DeleteCopy(st, id)
	r.deletions.KeepAWhile(id, func() bool { return true }, nil) // as when another store offers it late
	if r.storeSync.takeOffer(st, nodeapi.Offer{Segment: id}); r.deletions.KeepsOn(st) {
		t.Error("the ledger relies on a copy that it has ordered to be deleted")
	}
}
