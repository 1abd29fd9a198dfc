package ledger

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

const oldBlocks, volumeBlocks = 120, 7

// oldRun has a drained run, all filed, with its archives spread over the stores.
func oldRun(t *testing.T) *rig {
	r := newRig(t, 1)
	r.config.VolumeBlocks = volumeBlocks
	r.elect()
	r.cut(oldBlocks, true)
	r.park(span(0, oldBlocks*blockIDs), 0, 1)
	r.pass(time.Second)
	for i := 0; r.HasTasks(); i++ {
		commit, _ := r.perform(r.Lease("farm-0", r.clock), i%6, (i+1+i/6%2)%6)
		r.must(r.Commit(commit, r.clock))
	}
	r.pass(15 * time.Second)
	r.elect()
	r.pass(time.Second)
	r.wantAllFiled()
	return r
}

// wantAllFiled demands that a leader would load no block, and no segment but manifests.
func (r *rig) wantAllFiled() {
	r.Helper()
	for key := range r.stored {
		if strings.HasPrefix(key, persist.BlockPrefix) || strings.HasPrefix(key, persist.SegmentPrefix) && !strings.Contains(key, "manifest") {
			r.Fatalf("%s is not filed", key)
		}
	}
}

// wantPlacesKnown demands that the ledger names exactly the stores that have each archive.
func (r *rig) wantPlacesKnown() {
	r.Helper()
	r.wantOnlyArchives()
	for _, b := range r.blocks(1) {
		var holders []string
		for _, i := range r.holders(b.Archive.Segment) {
			holders = append(holders, r.disks[i].node.Name())
		}
		if !slices.Equal(slices.Sorted(slices.Values(b.Archive.Stores)), holders) || b.State != model.Complete {
			r.Fatalf("block %d is %s on %v, and the disks have it on %v", b.Block, b.State, b.Archive.Stores, holders)
		}
	}
	for _, m := range r.Members() {
		if m.Node.Role == site.Store && m.Segments != len(r.disks[m.Node.Index].files) {
			r.Fatalf("%s has %d segments, and the ledger counts %d", m.Node.Name(), len(r.disks[m.Node.Index].files), m.Segments)
		}
	}
}

func TestANewLeaderOfASoundSiteReadsNoManifest(t *testing.T) {
	r := oldRun(t)
	r.reads = 0
	r.elect()
	r.pass(time.Second)
	storage, run := r.Status(r.clock).Storage, r.Runs()[0]
	if r.reads != 0 || !storage.Sound(0) || storage.Segments != oldBlocks+len(r.fills.List[0].Volumes) {
		t.Errorf("it read %d manifests, and storage is %+v", r.reads, storage)
	}
	if !run.Drained || run.Complete != oldBlocks || run.Totals.Rejected != oldBlocks*blockIDs || run.IDs.End != oldBlocks*blockIDs {
		t.Errorf("the run is %+v", run)
	}
}

func TestFiledBlocksAreFoundByNumberAndByID(t *testing.T) {
	r := oldRun(t)
	all := r.blocks(1)
	if len(all) != oldBlocks {
		t.Fatalf("%d blocks are listed", len(all))
	}
	for n := range uint64(oldBlocks) {
		for query, want := range map[userapi.BlockQuery][]model.Block{
			{Run: 1, From: n, Limit: 9}:               all[n:min(n+9, oldBlocks)],
			{Run: 1, ID: new(n * blockIDs)}:           all[n : n+1],
			{Run: 1, ID: new((n+1)*blockIDs - 1)}:     all[n : n+1],
			{Run: 1, ID: new(n + oldBlocks*blockIDs)}: nil,
			{Run: 1, From: n + uint64(len(all))}:      nil,
		} {
			page, err := r.page(query)
			if len(page.Blocks) > 0 { // it may end with its manifest
				want = want[:min(len(page.Blocks), len(want))]
			}
			if err != nil || !reflect.DeepEqual(page.Blocks, want) || all[n].First != n*blockIDs {
				t.Fatalf("near block %d, %+v gave %+v, %v", n, query, page, err)
			}
		}
	}
}

func TestAnOldParcelLosesToAFiledBlock(t *testing.T) {
	r := oldRun(t)
	late := r.park(span(50, 250), 2, 3)
	r.pass(time.Second)
	r.wantOn(late)
	r.wantPlacesKnown()
}

func TestFiledArchivesAreKeptOnTwoRacks(t *testing.T) {
	stand := func(r *rig, name string, standing model.Standing) {
		r.must(r.SetStanding("op", userapi.SetStanding{Node: name, Standing: standing}, r.clock))
	}
	troubles := map[string]func(*rig){
		"a rack is wiped": func(r *rig) { r.disks[0].wipe(); r.disks[3].wipe() },
		"a file is swapped for garbage": func(r *rig) {
			id := r.disks[1].sorted()[9]
			delete(r.disks[1].files, id)
			id.Bytes++
			r.disks[1].files[id] = &file{parts: span(0, 100)}
			r.disks[1].restart()
		},
		"a store is rolled back": func(r *rig) {
			earlier := maps.Clone(r.disks[2].files)
			r.disks[2].wipe()
			r.pass(10 * time.Second)
			r.disks[2].files = earlier
			r.disks[2].restart()
		},
		"a store is silent for long": func(r *rig) {
			r.disks[2].silent = true
			r.pass(20 * time.Second)
			if held := r.members.Stores[2].Segments(); held != 0 {
				r.Errorf("%d archives still count on it", held)
			}
			r.disks[2].silent = false
		},
		"a store is destroyed": func(r *rig) {
			r.disks[4].wipe()
			r.disks[4].silent = true
			r.pass(tracker.SilentAfter + time.Second)
			stand(r, "store-4", model.Absent)
		},
		"a store retires": func(r *rig) { stand(r, "store-5", model.Retired) },
		"a disk rots": func(r *rig) {
			for _, f := range r.disks[0].files {
				f.rotten = true
			}
			r.Scrub("op", r.clock)
		},
	}
	for name, trouble := range troubles {
		for _, pageSegments := range []int{0, 1, 7} {
			t.Run(fmt.Sprint(name, ", pages of ", pageSegments), func(t *testing.T) {
				r := oldRun(t)
				r.pageSegments = pageSegments
				trouble(r)
				r.pass(500 * time.Millisecond)
				r.elect()
				r.pass(30 * time.Second)
				r.wantPlacesKnown()
				r.wantAllFiled()
			})
		}
	}
}

// Inventories of many pages overlap with filing, with repair and with each other here.
func TestFiledArchivesSurviveRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, random := oldRun(t), rand.New(rand.NewPCG(seed, 1))
			r.pageSegments = 1 + random.IntN(12)
			earlier := maps.Clone(r.disks[0].files)
			for range 40 {
				victim, other := r.disks[3*random.IntN(2)], r.disks[random.IntN(6)]
				switch random.IntN(8) {
				case 0:
					victim.wipe()
				case 1:
					r.disks[0].files, earlier = earlier, r.disks[0].files
					r.disks[0].restart()
				case 2:
					other.silent = !other.silent
				case 3:
					other.restart()
				case 4:
					r.call(other)
				case 5:
					r.elect()
				}
				r.pass(time.Duration(random.IntN(1<<random.IntN(7))) * TickPeriod)
			}
			for _, d := range r.disks {
				d.silent = false
			}
			r.pass(30 * time.Second)
			r.wantPlacesKnown()
		})
	}
}

func TestACopyThatIsListedAndThenWipedDoesNotCount(t *testing.T) {
	r := oldRun(t)
	archive := r.blocks(1)[0].Archive.Segment
	lost := r.holders(archive)[0]
	beside := r.disks[(lost+3)%6]
	listBeforeAnyTick := func(d *disk) {
		d.restart()
		r.obey(d, r.call(d))
		r.obey(d, r.call(d))
	}
	beside.files[archive] = r.disks[lost].files[archive]
	listBeforeAnyTick(beside)
	for _, d := range []*disk{beside, r.disks[lost]} {
		delete(d.files, archive)
		listBeforeAnyTick(d)
	}
	r.pass(5 * time.Second)
	r.wantPlacesKnown()
}

func TestAScrubIsNotFinishedWhileItsDamageWaitsForAManifest(t *testing.T) {
	r := oldRun(t)
	scrub := r.Scrub("op", r.clock)
	for _, f := range r.disks[0].files {
		f.rotten = true
	}
	for range 300 {
		if r.pass(TickPeriod); r.Status(r.clock).Storage.AllClear(scrub) {
			for _, b := range r.blocks(1) {
				if on := slices.DeleteFunc(r.holders(b.Archive.Segment), func(i int) bool { return r.disks[i].files[b.Archive.Segment].rotten }); len(on) < 2 {
					t.Fatalf("at the all-clear block %d is intact on %v", b.Block, on)
				}
			}
			return
		}
	}
	t.Fatalf("no all-clear: %+v", r.Status(r.clock).Storage)
}

func TestAScrubIsNotFinishedBetweenAnUnfilingAndTheStoresNextCall(t *testing.T) {
	r := oldRun(t)
	archive := r.blocks(1)[0].Archive.Segment
	holder := r.disks[r.holders(archive)[0]]
	scrub := r.Scrub("op", r.clock)
	holder.files[archive].rotten = true
	for !holder.files[archive].damaged {
		r.pass(TickPeriod)
	}
	r.pass(TickPeriod) // it reports the damage and the scrub's end together
	holder.silent = true
	for range 2 * time.Second / TickPeriod {
		if r.pass(TickPeriod); r.Status(r.clock).Storage.AllClear(scrub) {
			t.Fatalf("all clear, with %v damaged on %s", archive, holder.node.Name())
		}
	}
	holder.silent = false
	if r.pass(10 * time.Second); !r.Status(r.clock).Storage.AllClear(scrub) {
		t.Errorf("no all-clear: %+v", r.Status(r.clock).Storage)
	}
}

func TestFiledCopiesPartWhenTheirStoresComeToShareARack(t *testing.T) {
	r := oldRun(t)
	at := slices.Index(r.config.Nodes, r.disks[1].node)
	r.config.Nodes[at].Rack, r.disks[1].node.Rack = 0, 0
	r.elect()
	r.pass(10 * time.Second)
	for _, b := range r.blocks(1) {
		if on := r.holders(b.Archive.Segment); len(on) != 2 || r.disks[on[0]].node.Rack == r.disks[on[1]].node.Rack {
			t.Fatalf("block %d is on stores %v", b.Block, on)
		}
	}
}

func TestRepairTakesOutOnlyWhatItCanWorkOn(t *testing.T) {
	r := oldRun(t)
	for _, d := range r.disks {
		d.failing = true
	}
	lost := len(r.disks[0].files) - r.disks[0].count(segment.Manifest) // the others have those on two racks
	r.disks[0].silent = true
	r.pass(time.Minute)
	if storage := r.Status(r.clock).Storage; len(r.fills.List[0].Blocks) > (timeline.MaxUnfiled+1)*volumeBlocks || storage.UnderReplicated != lost || storage.Unchecked == 0 {
		t.Fatalf("of %d archives on a silent store %d are in memory; storage is %+v", lost, len(r.segments.ByID), storage)
	}
}

func TestRepairOfOneStoreNeverUnfilesEverything(t *testing.T) {
	r := oldRun(t)
	r.disks[0].wipe()
	for range 300 {
		if r.pass(TickPeriod); len(r.fills.List[0].Blocks) > (timeline.MaxUnfiled+1)*volumeBlocks {
			t.Fatalf("%d blocks are unfiled at once", len(r.fills.List[0].Blocks))
		}
	}
	r.wantAllFiled()
	r.wantPlacesKnown()
}

func TestASlowStoresLeftoverAmongFiledArchivesIsDeleted(t *testing.T) {
	r := oldRun(t)
	leftover, slow := r.blocks(1)[3].Archive.Segment, r.disks[0]
	leftover.Bytes++
	r.write(leftover, span(300, 400), 0)
	r.elect()
	slow.silent = true // to the rig, which would have it call at every tick
	for range 20 {
		r.obey(slow, r.call(slow))
		r.pass(2 * timeline.FilingRest)
	}
	r.wantOn(leftover)
}

func TestArchivesOnlyOnSilentStoresStayFiled(t *testing.T) {
	r := oldRun(t)
	for _, silent := range []bool{true, false} {
		for _, d := range r.disks {
			d.silent = silent
		}
		r.pass(time.Minute)
		if storage := r.Status(r.clock).Storage; silent && (storage.UnderReplicated < oldBlocks || storage.Unreachable == 0 || len(r.segments.ByID) != len(r.fills.List[0].Volumes)) {
			t.Fatalf("%d archives are in memory; storage is %+v", len(r.segments.ByID), storage)
		}
	}
	r.wantPlacesKnown()
}

func TestAFiledArchiveIsNoLongerUnreachableOnceAnotherCopyTurnsUp(t *testing.T) {
	r := oldRun(t)
	r.disks[0].silent, r.disks[1].silent = true, true
	r.pass(time.Minute)
	if r.Status(r.clock).Storage.Unreachable == 0 {
		t.Fatal("no archive was only on the silent stores")
	}
	for id, f := range r.disks[0].files {
		if slices.Equal(r.holders(id), []int{0, 1}) {
			r.write(id, f.parts, 2)
		}
	}
	r.pass(time.Minute)
	if storage := r.Status(r.clock).Storage; storage.Unreachable != 0 {
		t.Fatalf("storage is %+v", storage)
	}
}

func TestAFiledBlockWhoseArchiveIsDestroyedCountsAsDamaged(t *testing.T) {
	r := oldRun(t)
	archive := r.blocks(1)[3].Archive.Segment
	for _, i := range r.holders(archive) {
		delete(r.disks[i].files, archive)
		r.disks[i].restart()
	}
	r.pass(2 * time.Second)
	r.elect()
	if b, run := r.blocks(1)[3], r.Runs()[0]; b.State != model.Damaged || b.Gone.Len() != blockIDs || run.Damaged != 1 || run.Complete != oldBlocks-1 {
		t.Fatalf("the block is %+v, in the run %+v", b, run)
	}
}

func TestAnUnreadableManifestDeletesNothingAndIsReported(t *testing.T) {
	r := oldRun(t)
	for _, d := range r.disks {
		for _, f := range d.files {
			f.text = []byte("of a later version")
		}
	}
	before := maps.Clone(r.disks[1].files)
	for _, f := range r.disks[1].files {
		f.unsettled = true
	}
	r.pass(5 * time.Second)
	if !maps.Equal(before, r.disks[1].files) || r.Status(r.clock).Storage.Sound(0) {
		t.Errorf("of %d files %d are left; storage is %+v", len(before), len(r.disks[1].files), r.Status(r.clock).Storage)
	}
	if !slices.ContainsFunc(r.History(0), func(c model.Change) bool { return c.Action == "record damaged" }) {
		t.Error("the history does not tell of it")
	}
}

func TestAnInventoryOutOfOrderIsRefused(t *testing.T) {
	r := newRig(t, 1)
	page := &nodeapi.InventoryPage{Segments: []segment.ID{archiveID(2, 1), archiveID(1, 1)}}
	if _, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[0].node, Inventory: page}, r.clock); !errors.Is(err, rpc.ErrInvalid) {
		t.Fatalf("it gave %v", err)
	}
}

func TestTheLossOfStoresCostsOnlyTheBlocksThatHadNoOtherCopy(t *testing.T) {
	for i := range 8 { // one store of each rack
		lost := []int{i & 1 * 3, 1 + i>>1&1*3, 2 + i>>2*3}
		r := oldRun(t)
		var want []model.BlockState
		for _, b := range r.blocks(1) {
			state := model.Damaged
			if slices.ContainsFunc(r.holders(b.Archive.Segment), func(i int) bool { return !slices.Contains(lost, i) }) {
				state = model.Complete
			}
			want = append(want, state)
		}
		r.elect() // so that no manifest is in memory
		for _, i := range lost {
			r.disks[i].wipe()
		}
		r.pass(time.Minute)
		r.wantStates(want...)
		if storage := r.Status(r.clock).Storage; !storage.AllClear(0) {
			t.Errorf("after the loss of %v, storage is %+v", lost, storage)
		}
	}
}

func TestBlocksWhoseManifestIsDestroyedCountAsDamaged(t *testing.T) {
	r := oldRun(t)
	r.elect()
	for _, d := range r.disks {
		delete(d.files, r.fills.List[0].Volumes[0].Manifest)
	}
	r.disks[0].wipe()
	r.pass(time.Minute)
	run, storage := r.Runs()[0], r.Status(r.clock).Storage
	if run.Damaged != volumeBlocks || run.Complete != oldBlocks-volumeBlocks || storage.Gone != 1 || !storage.AllClear(0) {
		t.Errorf("%d blocks are complete and %d damaged, and storage is %+v", run.Complete, run.Damaged, storage)
	}
}
