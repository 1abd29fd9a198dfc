package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
)

func TestABlockIsNotGoodIfEveryReadoutsFeedersWereAwayInIt(t *testing.T) {
	r := newRig(t, 3)
	r.startRun()
	r.machines[0].duty.NoteOutage(1, 0, false)
	r.run(1200 * ms)
	for _, m := range r.machines {
		m.duty.NoteOutage(1, 1, false)
		m.duty.NoteOutage(1, 2, true) // its lost IDs show this one
	}
	r.switchMenu("b")
	r.run(200 * ms)
	for i := range r.machines {
		r.kill(i)
		r.start(i)
	}
	r.run(2 * time.Second)
	r.finish(1)
	page, err := r.ledger.Blocks(userapi.BlockQuery{Run: 1})
	r.must(err)
	for _, b := range page.Blocks {
		exposure := lumi.Of(archive.Summarize(b, new(menu.Menu), model.Share{}))
		if exposure.Good([]lumi.Flaw{lumi.Open, lumi.Empty}) == (b.Block == 1) { // the rig's stores have no results
			t.Errorf("block %d has the flaws %v", b.Block, exposure.Flaws)
		}
	}
}

func TestTheDispatcherRemembersAnOutageThatARestartedReadoutHasForgotten(t *testing.T) {
	r := newSite(t, 1, 1)
	r.startRun()
	r.run(1100 * ms)
	r.machines[0].diskHangs = true
	r.run(100 * ms)
	r.machines[0].duty.NoteOutage(1, 1, false)
	r.run(100 * ms)
	r.kill(0)
	r.start(0)
	r.run(2 * time.Second)
	page, err := r.ledger.Blocks(userapi.BlockQuery{Run: 1})
	if r.must(err); len(page.Blocks) < 3 || page.Blocks[0].Outage || !page.Blocks[1].Outage || page.Blocks[2].Outage {
		t.Errorf("the blocks are %+v", page.Blocks)
	}
}
