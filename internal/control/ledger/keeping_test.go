package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAParkedWinnerWhoseRecordIsMissingStays(t *testing.T) {
	for name, lose := range map[string]func(*rig, segment.ID){
		"from the database": func(r *rig, id segment.ID) { delete(r.stored, persist.SegmentKey(id)); r.elect() },
		"from memory": func(r *rig, id segment.ID) {
			r.segments.Forget(r.segments.ByID[id])
			r.disks[0].restart()
			r.disks[1].restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			winner := r.park(span(0, 50), 0, 1)
			r.park(span(50, 90), 1, 2)
			r.pass(time.Second)
			lose(r, winner)
			r.pass(3 * custody.ReviewKeptEvery)
			r.drain(1, 2)
			r.pass(3 * custody.ReviewKeptEvery)
			r.wantOn(winner, 0, 1)
		})
	}
}

func TestALoserGoesOnceItsWinnersAreNamed(t *testing.T) {
	r := newRig(t, 2)
	r.park(span(0, 50), 0, 1)
	r.park(span(50, 90), 1, 2)
	r.pass(time.Second)
	early := r.park(span(40, 60), 3, 4)
	r.pass(time.Second)
	r.wantOn(early)

	r.elect()
	twin, late := r.park(span(0, 50), 3, 4), r.park(span(40, 60), 3, 4)
	r.pass(3 * custody.ReviewKeptEvery)
	r.wantOn(twin)
	r.wantOn(late, 3, 4)
	r.drain(1, 2)
	r.pass(2 * custody.ReviewKeptEvery)
	r.wantOn(late)
}

func TestAFileThatTheLedgerDoesNotUnderstandStays(t *testing.T) {
	otherFill := &timeline.Manifest{Version: timeline.ManifestVersion, Fill: model.Fill{Number: 7}, Blocks: make([]timeline.FiledBlock, 1)}
	for _, text := range [][]byte{[]byte("a page of the backlog"), otherFill.Encode()} {
		for _, kind := range []segment.Kind{segment.Buffer, segment.Result, segment.Archive, segment.Manifest} {
			r := oldRun(t)
			id := segment.ID{Kind: kind, Name: 12345, Bytes: 1}
			r.write(id, nil, 0, 1)
			r.disks[0].files[id].text, r.disks[1].files[id].text = text, text
			r.pass(3 * custody.ReviewKeptEvery)
			r.elect()
			r.pass(3 * custody.ReviewKeptEvery)
			r.wantOn(id, 0, 1)
		}
	}
}

func TestADamagedFileWithNoRecordIsOnlySetAside(t *testing.T) {
	r := oldRun(t)
	d, id := r.disks[0], segment.ID{Kind: segment.Result, Name: 12345, Bytes: 1}
	d.files[id] = &file{rotten: true, damaged: true}
	for range 20 {
		if orders := r.call(d); slices.Contains(orders.Delete, id) {
			if !slices.Contains(orders.SetAside, id) {
				t.Error("the store is to delete a file of which nobody knows the content")
			}
			return
		}
		r.pass(TickPeriod)
	}
	t.Error("the store is left to report the file for ever")
}

func TestAReturningStoresCopyIsVerifiedBeforeAnotherIsDeleted(t *testing.T) {
	for _, canMend := range []bool{true, false} {
		r := newRig(t, 2)
		id := r.park(span(0, 50), 0, 1)
		r.pass(time.Second)
		r.disks[0].silent = true
		r.pass(tracker.SilentAfter + 2*time.Second)
		for _, d := range r.disks[1:] {
			d.next.Room.UsedBytes = 100 // so the ledger prefers the copy on store-0
		}
		r.disks[0].files[id].rotten, r.disks[0].failing = true, !canMend
		r.disks[0].restart()
		for range 50 {
			r.pass(TickPeriod)
			intact := slices.DeleteFunc(r.holders(id), func(i int) bool { return r.disks[i].files[id].rotten })
			if len(intact) < 2 {
				t.Fatalf("only stores %v have an intact copy", intact)
			}
		}
		r.wantTwoRacks(id)
	}
}

func TestARecordWithAnUnknownFieldIsRefusedAndNotStripped(t *testing.T) {
	r := newRig(t, 2)
	key := persist.NumberedKey(persist.FillPrefix, 1)
	text, err := persist.Unseal(key, r.stored[key])
	r.must(err)
	r.stored[key] = persist.Seal(key, slices.Concat([]byte(`{"keep_all":true,`), text[1:]))
	if _, err := Open(r.config, r.stored, r.clock); err == nil || !strings.Contains(err.Error(), "keep_all") {
		t.Errorf("opening the ledger gives %v", err)
	}
}
