package ledger

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/store/pagelists"
)

const (
	testPageSegments = 4
	backlogBlocks    = 20
	backlogSegments  = 4 * backlogBlocks
)

// newBacklog has a finished run whose segments all wait for stage two, most of them in pages.
func newBacklog(t *testing.T) (r *rig, parked []segment.ID) {
	r = newRig(t, 2)
	r.config.PageSegments = testPageSegments
	r.elect()
	for i := range backlogSegments {
		first := uint64(i) * blockIDs / 4
		parked = append(parked, r.park(span(first, first+blockIDs/4), i%6, (i+1)%6))
	}
	r.cut(backlogBlocks, true)
	r.pass(15 * time.Second)
	r.wantMostlyPaged()
	return r, parked
}

func (r *rig) storedKeys(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.stored)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

func (r *rig) wantMostlyPaged() {
	r.Helper()
	status := r.Status(r.clock)
	if records := len(r.storedKeys(persist.SegmentPrefix + "buffer")); records > 3*testPageSegments || status.Backlog.Segments != backlogSegments || !status.Storage.Sound(0) {
		r.Fatalf("%d waiting segments have records; the status has %+v and %+v", records, status.Backlog, status.Storage)
	}
}

// somePaged returns a segment that is in a page.
func (r *rig) somePaged(parked []segment.ID) segment.ID {
	return parked[slices.IndexFunc(parked, func(id segment.ID) bool { return r.segments.ByID[id] == nil })]
}

// wantBacklogJudged runs stage two, and demands that it decides every event once and leaves no page behind.
func (r *rig) wantBacklogJudged() {
	r.Helper()
	for range 4 {
		r.drain(4, 5)
	}
	r.wantStates(slices.Repeat([]model.BlockState{model.Complete}, backlogBlocks)...)
	r.wantOnlyArchives()
	for _, d := range r.disks {
		if left := d.count(segment.Page); left > 0 {
			r.Errorf("%s keeps %d pages", d.node.Name(), left)
		}
	}
	if left := slices.Concat(r.storedKeys(catalog.PagePrefix), r.storedKeys(timeline.RangesPrefix)); len(left) > 0 {
		r.Errorf("the ledger keeps %v", left)
	}
}

func (r *rig) awaitAllClear(scrub uint64) {
	r.Helper()
	for began := r.clock; !r.Status(r.clock).Storage.AllClear(scrub); r.pass(TickPeriod) {
		if r.clock.Sub(began) > time.Minute {
			r.Fatalf("there is no all-clear: %+v", r.Status(r.clock).Storage)
		}
	}
}

func TestANewLeaderAndRestartedStoresReadNoPage(t *testing.T) {
	r, _ := newBacklog(t)
	pages, reads := r.storedKeys(catalog.PagePrefix), r.reads
	for _, d := range r.disks {
		d.restart()
	}
	r.elect()
	r.pass(5 * time.Second)
	r.wantMostlyPaged()
	if r.reads != reads || !slices.Equal(r.storedKeys(catalog.PagePrefix), pages) || len(r.storedKeys(persist.BlockPrefix)) > 0 {
		t.Errorf("%d pages were read, and the records are %v", r.reads-reads, r.storedKeys(""))
	}
	r.wantBacklogJudged()
}

func TestAPagedWinnerThatIsOfferedAgainIsNeitherDeletedNorClaimed(t *testing.T) {
	r, parked := newBacklog(t)
	pages := r.storedKeys(catalog.PagePrefix)
	for _, d := range r.disks {
		d.lists = pagelists.Lists{}
		d.restart()
	}
	r.pass(10 * time.Second)
	r.wantMostlyPaged()
	for _, id := range parked {
		r.wantTwoRacks(id)
	}
	if now := r.storedKeys(catalog.PagePrefix); !slices.Equal(now, pages) || len(r.deletions.Kept) > 0 {
		t.Errorf("the pages were %v and are %v, and %d segments are kept as losers", pages, now, len(r.deletions.Kept))
	}
	r.wantBacklogJudged()
}

func TestALoserToAPagedWinnerStaysUntilThatIsJudged(t *testing.T) {
	r, parked := newBacklog(t)
	winner := r.somePaged(parked)
	loser := r.park(r.disks[r.holders(winner)[0]].files[winner].parts, 0, 1)
	r.pass(10 * time.Second)
	r.wantMostlyPaged()
	r.wantOn(loser, 0, 1)
	r.wantBacklogJudged()
}

func TestAnOfferThatOverlapsAPagedWinnerWinsOnlyTheRest(t *testing.T) {
	r := newRig(t, 1)
	r.config.PageSegments = 1
	r.elect()
	for block := range uint64(backlogBlocks) {
		r.park(span(block*blockIDs, block*blockIDs+60), 0, 1)
	}
	r.pass(10 * time.Second)
	for block := range uint64(backlogBlocks) {
		r.park(span(block*blockIDs+40, (block+1)*blockIDs), 2, 3)
	}
	r.cut(backlogBlocks, true)
	if r.pass(20 * time.Second); r.Status(r.clock).Backlog.Segments != 2*backlogBlocks {
		t.Fatalf("the backlog is %+v", r.Status(r.clock).Backlog)
	}
	r.wantBacklogJudged()
}

func TestAWipedRackIsRepairedPageByPageBeforeTheAllClear(t *testing.T) {
	r, parked := newBacklog(t)
	for _, d := range r.disks {
		d.failing = true
	}
	r.disks[0].wipe()
	r.disks[3].wipe()
	r.pass(20 * time.Second)
	if status := r.Status(r.clock); status.Backlog.Pages < 4 || status.Storage.UnderReplicated == 0 {
		t.Fatalf("while no copy can be made, the status has %+v and %+v", status.Backlog, status.Storage)
	}
	for _, d := range r.disks {
		d.failing = false
	}
	r.awaitAllClear(0)
	for _, id := range parked {
		r.wantTwoRacks(id)
	}
	r.pass(20 * time.Second)
	r.wantMostlyPaged()
	r.wantBacklogJudged()
}

func TestANewLeaderGivesNoAllClearForTheUnreadPagesOfASilentStore(t *testing.T) {
	r, parked := newBacklog(t)
	r.disks[2].silent = true
	clear(r.disks[2].files)
	r.elect()
	r.awaitAllClear(0)
	for _, id := range parked {
		r.wantTwoRacks(id)
	}
}

func TestAScrubMendsAPagedSegmentAndReadsNoOtherPage(t *testing.T) {
	r, parked := newBacklog(t)
	id, reads := r.somePaged(parked), r.reads
	r.disks[r.holders(id)[0]].files[id].rotten = true
	r.awaitAllClear(r.Scrub("op", r.clock))
	if r.wantTwoRacks(id); r.reads != reads+1 {
		t.Errorf("%d pages were read", r.reads-reads)
	}
	r.wantBacklogJudged()
}

func TestASurplusCopyOfAPagedSegmentIsTrimmed(t *testing.T) {
	r, parked := newBacklog(t)
	id := r.somePaged(parked)
	holder := r.holders(id)[0]
	r.write(id, r.disks[holder].files[id].parts, (holder+3)%6)
	r.pass(5 * time.Second)
	r.wantTwoRacks(id)
}

func TestARetiredStoreIsEmptiedOfItsPagedSegments(t *testing.T) {
	r, parked := newBacklog(t)
	r.must(r.SetStanding("op", userapi.SetStanding{Node: "store-0", Standing: model.Retired}, r.clock))
	for began := r.clock; !r.members.StoreAt(0).Emptied; r.pass(TickPeriod) {
		if r.clock.Sub(began) > time.Minute {
			t.Fatal("the store is never emptied")
		}
	}
	r.disks[0].silent = true
	clear(r.disks[0].files)
	for _, id := range parked {
		r.wantTwoRacks(id)
	}
	r.wantBacklogJudged()
}

func TestASlowLeaseIsNotHedgedWhileMuchWorkWaitsInPages(t *testing.T) {
	r, _ := newBacklog(t)
	slow := r.Lease("farm-0", r.clock)
	for progress := range uint64(20) { // it seems to need 10 s more, and the waiting tasks need longer than that
		r.pass(nodeapi.RenewPeriod)
		r.must(r.Renew(nodeapi.Renewal{Lease: slow.Lease, Progress: progress}, r.clock))
	}
	if r.pass(TickPeriod); r.Lease("farm-1", r.clock).Inputs[0].Segment == slow.Inputs[0].Segment {
		t.Error("the second node repeats the work of the first")
	}
}

func TestReadersGetTheSourcesOfPagedBlocks(t *testing.T) {
	r, parked := newBacklog(t)
	pages := r.storedKeys(catalog.PagePrefix)
	for i, b := range r.blocks(1) {
		var got []segment.ID
		for _, source := range b.Sources {
			if _, readable := r.counted(source); readable {
				got = append(got, source.Segment)
			}
		}
		if slices.SortFunc(got, segment.ID.Compare); !slices.Equal(got, parked[4*i:4*i+4]) {
			t.Errorf("block %d has the sources %v", i, got)
		}
	}
	if !slices.Equal(r.storedKeys(catalog.PagePrefix), pages) {
		t.Error("reading has loaded pages")
	}
}

func TestRefusedWorkNeitherFillsTheMemoryNorHidesThePagesBehindIt(t *testing.T) {
	r, parked := newBacklog(t)
	const runnable = 12
	judged, most := 0, 0
	for began := r.clock; judged < runnable; r.pass(TickPeriod) {
		if most = max(most, r.segments.Unjudged); r.clock.Sub(began) > time.Minute {
			t.Fatalf("only %d segments were judged", judged)
		}
		task := r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-0", Refused: []string{"old"}}, r.clock)
		switch {
		case task == nil:
		case task.Kind == nodeapi.Judge && slices.Index(parked, task.Inputs[0].Segment) < backlogSegments-runnable:
			r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Menu: "old"}, r.clock)
		default:
			commit, _ := r.perform(task, 0, 1)
			if r.must(r.Commit(commit, r.clock)); task.Kind == nodeapi.Judge {
				judged++
			}
		}
	}
	if most > 6*testPageSegments {
		t.Errorf("%d waiting segments were in memory at once", most)
	}
	r.wantBacklogJudged()
}

func TestTheSegmentsOfADestroyedPageAreKeptAndCountWhenItReturns(t *testing.T) {
	r, _ := newBacklog(t)
	lost := r.pages.List[3].File
	r.pages.List[3].Prints = nil // as at site version 1
	saved := r.disks[0].files[lost]
	for _, d := range r.disks {
		delete(d.files, lost)
		d.lists = pagelists.Lists{}
		d.restart()
	}
	for range 4 {
		r.pass(time.Second)
		r.drain(4, 5)
	}
	copies := 0
	for _, d := range r.disks {
		copies += d.count(segment.Buffer)
	}
	if run, storage := r.Runs()[0], r.Status(r.clock).Storage; !run.Drained || run.Damaged == 0 || storage.Gone == 0 || copies != 2*testPageSegments {
		t.Fatalf("%d copies of buffer segments are left, with %+v and %+v", copies, run, storage)
	}
	r.elect()
	r.disks[0].files[lost] = saved
	r.disks[0].restart()
	r.pass(10 * time.Second)
	r.wantBacklogJudged()
}

func TestAReaderIsToldOfAnOpenBlocksDestroyedPage(t *testing.T) {
	r, _ := newBacklog(t)
	lost := r.pages.List[3]
	lost.Prints = nil // as at site version 1
	for _, d := range r.disks {
		delete(d.files, lost.File)
		d.lists = pagelists.Lists{}
		d.restart()
	}
	r.pass(4 * time.Second)
	for number := range uint64(backlogBlocks) {
		query := userapi.BlockQuery{Run: 1, From: number, Limit: 1}
		if reply, err := r.Blocks(query); err != nil || (reply.Blocks[0].Lacks() == model.LacksUnknown) != lost.Blocks[1].Has(number) {
			t.Errorf("a reader that asks for no sources of block %d gets %+v, %v", number, reply, err)
		}
		query.Sources = true
		reply, err := r.Blocks(query)
		for tries := 0; errors.Is(err, catalog.ErrAgain) && tries < 100; tries++ {
			r.pass(TickPeriod)
			reply, err = r.Blocks(query)
		}
		if want := lost.Blocks[1].Has(number); err != nil || reply.Blocks[0].SourcesDestroyed != want {
			t.Errorf("block %d is in the destroyed page: %v, and the answer is %+v, %v", number, want, reply, err)
		}
	}
}

func TestAShortRestartFilesNothingAgain(t *testing.T) {
	const blocks = 3000 // so many records take longer to write again than the store is away
	r := newRig(t, 1)
	r.tooLargeToCheck = true
	r.config.VolumeBlocks, r.config.PageSegments = 500, 200
	r.elect()
	r.park(span(0, blocks*blockIDs), 0, 1)
	for cut := uint64(500); cut <= blocks; cut += 500 {
		r.cut(cut, false)
		r.drain(0, 1)
	}
	for id := uint64(blocks * blockIDs); id < blocks*blockIDs+blocks; id++ {
		if r.park(span(id, id+1), 0, 1); id%500 == 0 {
			r.pass(TickPeriod)
		}
	}
	r.pass(10 * time.Second)
	indexes := func() (files []segment.ID) {
		for v := range r.fills.Volumes() {
			files = append(files, v.Manifest)
		}
		for _, p := range r.pages.List {
			files = append(files, p.File)
		}
		return files
	}
	before := indexes()
	rewritten := func() int {
		return len(slices.DeleteFunc(slices.Clone(before), func(id segment.ID) bool { return slices.Contains(indexes(), id) }))
	}

	r.disks[0].silent = true
	if r.pass(tracker.SilentAfter + 2*time.Second); r.Status(r.clock).Storage.UnderReplicated < blocks+r.pages.Count {
		t.Errorf("while the store is away, the storage is %+v", r.Status(r.clock).Storage)
	}
	r.disks[0].restart()
	r.awaitAllClear(0)
	if r.pass(5 * time.Second); len(before) < 16 || rewritten() > 0 {
		t.Errorf("%d of %d manifests and pages were written again", rewritten(), len(before))
	}

	r.disks[0].silent = true
	if r.pass(tracker.SilentAfter + tracker.RewriteWait(blocks) + time.Second); rewritten() == 0 {
		t.Error("a longer silence starts no repair")
	}
	r.must(r.CheckInvariants())
}
