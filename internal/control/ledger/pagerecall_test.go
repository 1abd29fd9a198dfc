package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/store/pagelists"
)

// destroyPages restarts every store without some pages, and with the lists that it has saved.
func (r *rig) destroyPages(lost ...*timeline.Page) {
	for i, d := range r.disks {
		for _, p := range lost {
			delete(d.files, p.File)
		}
		saved, err := pagelists.Decode(d.lists.Encode(i), i)
		r.must(err)
		d.lists = saved
		d.restart()
	}
}

func TestTheSegmentsOfDestroyedPagesAreJudgedOnTheIDsThatTheyWon(t *testing.T) {
	r := newRig(t, 1)
	r.config.PageSegments = 2
	r.elect()
	for block := range uint64(backlogBlocks) {
		r.park(span(block*blockIDs, block*blockIDs+60), 0, 1)
		r.pass(TickPeriod)
		r.park(span(block*blockIDs+40, (block+1)*blockIDs), 2, 3)
	}
	r.cut(backlogBlocks, true)
	r.pass(20 * time.Second)
	if len(r.pages.List) < 10 {
		t.Fatalf("there are only %d pages", len(r.pages.List))
	}
	r.destroyPages(r.pages.List...)
	r.elect()
	r.pass(10 * time.Second)
	r.wantBacklogJudged()
}

func TestTheListsOfAnEarlierReleaseAreGivenTheirRecords(t *testing.T) {
	r, _ := newBacklog(t)
	for _, d := range r.disks {
		for _, p := range r.pages.List {
			if list := d.lists.Recall(p.File.Name); len(list.Segments) > 0 {
				list.Records = nil
				d.lists.Apply(nodeapi.PageOrders{Lists: []nodeapi.PageList{list}})
			}
		}
	}
	r.pass(10 * time.Second)
	r.destroyPages(r.pages.List[3])
	r.pass(10 * time.Second)
	r.wantBacklogJudged()
}

func TestAPageThatIsRecalledInPartHasEachSegmentJudgedOnce(t *testing.T) {
	for _, returns := range []string{"the page", "the lists"} {
		t.Run(returns, func(t *testing.T) {
			r, _ := newBacklog(t)
			lost := r.pages.List[3]
			lost.Prints = nil // or the other records would be guessed
			file, lists := r.disks[0].files[lost.File], map[int32]pagelists.Lists{}
			left := testPageSegments - int(lost.Holders[0].Copies)
			for _, h := range lost.Holders[1:] {
				lists[h.Store], r.disks[h.Store].lists = r.disks[h.Store].lists, pagelists.Lists{}
			}
			r.destroyPages(lost)
			for range 8 {
				r.pass(time.Second)
				r.drain(4, 5)
			}
			copies := 0
			for _, d := range r.disks {
				copies += d.count(segment.Buffer)
			}
			if copies != 2*left {
				t.Fatalf("%d copies of buffer segments are left, and %d segments have no record", copies, left)
			}
			r.elect()
			r.pass(5 * time.Second)
			if returns == "the page" {
				r.disks[0].files[lost.File] = file
				r.disks[0].restart()
			} else {
				for i, saved := range lists {
					r.disks[i].lists = saved
					r.disks[i].restart()
				}
			}
			r.pass(10 * time.Second)
			r.wantBacklogJudged()
		})
	}
}

func TestASegmentIsJudgedWithoutItsPageAndItsLists(t *testing.T) {
	r := newRig(t, 1)
	r.config.PageSegments = 4
	r.elect()
	for block := range uint64(backlogBlocks) {
		r.park(span(block*blockIDs, block*blockIDs+60), 0, 1)
		r.pass(TickPeriod)
		r.park(span(block*blockIDs+40, (block+1)*blockIDs), 2, 3)
	}
	r.cut(backlogBlocks, true)
	r.pass(20 * time.Second)
	lost := r.pages.List[3]
	first := r.pages.FileOf(lost).Blocks[1].Block() * blockIDs
	loser := r.park(span(first, first+60), 0, 1)
	for _, d := range r.disks {
		d.lists = pagelists.Lists{}
	}
	r.destroyPages(lost, r.pages.List[4])
	r.elect()
	for range 20 {
		if r.pass(time.Second); r.paging.HasSecondRecord(loser) {
			t.Fatal("a loser is taken for the winner")
		}
		r.drain(4, 5)
	}
	r.wantBacklogJudged()
}

func TestGuessedRecordsWithFewerCopiesLeaveTheStoresCountsRight(t *testing.T) {
	r, _ := newBacklog(t)
	lost := r.pages.List[3]
	holder := r.disks[lost.Holders[0].Store]
	delete(holder.files, holder.lists.Recall(lost.File.Name).Segments[0])
	for _, d := range r.disks {
		d.lists = pagelists.Lists{}
	}
	r.destroyPages(lost)
	r.pass(10 * time.Second)
	r.wantBacklogJudged()
}

func TestADestroyedSegmentKeepsNoOtherFromBeingProved(t *testing.T) {
	r, _ := newBacklog(t)
	lost := r.pages.List[3]
	destroyed := r.disks[lost.Holders[0].Store].lists.Recall(lost.File.Name).Segments[0]
	for _, d := range r.disks {
		delete(d.files, destroyed)
		d.lists = pagelists.Lists{}
	}
	r.destroyPages(lost)
	for range 8 {
		r.pass(time.Second)
		r.drain(4, 5)
	}
	copies := 0
	for _, d := range r.disks {
		copies += d.count(segment.Buffer)
	}
	if run := r.Runs()[0]; copies > 0 || run.Damaged != 1 {
		t.Errorf("%d copies are not judged, and %d blocks are damaged", copies, run.Damaged)
	}
}

func TestThePagesOfSiteVersionOneAreGivenPrints(t *testing.T) {
	r, _ := newBacklog(t)
	for _, p := range r.pages.List {
		p.Prints = nil
		r.txn.Dirty[persist.NumberedKey(catalog.PagePrefix, p.File.Name)] = &p.Summary
	}
	r.flush()
	r.elect()
	r.pass(20 * time.Second)
	r.elect()
	for _, d := range r.disks {
		d.lists = pagelists.Lists{}
	}
	r.destroyPages(r.pages.List[len(r.pages.List)-2])
	r.pass(10 * time.Second)
	r.wantBacklogJudged()
}
