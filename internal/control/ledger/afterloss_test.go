package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestAStopEndsTheOpenFillThoughALaterRunIsLost(t *testing.T) {
	r := newRig(t, 2)
	rollBack := r.mirrorsNow()
	r.finish()
	r.start("two")
	r.goOnFrom(rollBack)
	if run, err := r.StopRun("op", 0, r.clock); err != nil || run.Number != 1 || !run.Stop {
		t.Errorf("the stop answers %+v, %v", run, err)
	}
}

func TestNothingCountsAsDestroyedOnceLostArchivesHaveReplacedIt(t *testing.T) {
	for _, pageSegments := range []int{0, 4} {
		r := newRig(t, 2)
		r.config.PageSegments = pageSegments
		r.elect()
		for block := range uint64(16) {
			r.park(span(block*blockIDs, (block+1)*blockIDs), 0, 1)
			r.pass(TickPeriod)
		}
		r.cut(16, true)
		r.pass(20 * time.Second)
		rollBack := r.mirrorsNow()
		r.wantComplete(1, 16)
		r.start("two")
		putBack := r.mirrorsNow()
		r.goOnFrom(rollBack)
		for range 20 {
			r.pass(time.Second)
			r.drain(0, 1)
		}
		if len(r.segments.Gone) == 0 {
			t.Fatal("the backlog that the lost history deleted is not missed")
		}
		putBack()
		r.passTakingBack(15 * time.Second)
		if r.wantComplete(1, 16); len(r.segments.Gone) > 0 {
			t.Errorf("with pages of %d, all blocks are complete and %d segments count as destroyed", pageSegments, len(r.segments.Gone))
		}
	}
}

func TestNumbersThatMayBeLostAreAnnouncedOnlyUntilAllAreBack(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	rollBack := r.mirrorsNow()
	var putBack []func()
	for i, token := range []string{"two", "three", "four"} {
		r.start(token)
		_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: ids.Fill(i + 2), Ended: true}, r.clock)
		r.must(err)
		r.pass(5 * time.Second)
		putBack = append(putBack, r.mirrorsNow())
	}
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Knows: r.Orders().Epoch()}
	rollBack()
	r.restore(nil)
	r.needsLoseData("readout-0 has taken a run 4", func() { r.Heard(&beat, r.clock) })
	for i, want := range []int{2, 1, 0} {
		putBack[i]()
		if r.passTakingBack(15 * time.Second); len(r.LostRunNews(r.clock)) != want {
			t.Errorf("with run %d back, the news is %q", i+2, r.LostRunNews(r.clock))
		}
	}
}
