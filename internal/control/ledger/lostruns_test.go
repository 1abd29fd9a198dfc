package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestALostRunDoesNotPassForAnEmptyOne(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	rollBack := r.mirrorsNow()
	r.start("two")
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Knows: r.Orders().Epoch()}
	rollBack()
	r.restore(nil)
	r.needsLoseData("readout-0 has taken a run 2", func() { r.Heard(&beat, r.clock) })

	if runs := r.Runs(); runs[0].Lost || !runs[1].Lost {
		t.Errorf("the runs are %+v", runs)
	}
	if page, err := r.Blocks(userapi.BlockQuery{Run: 2}); err == nil || !strings.Contains(err.Error(), "run 2 is lost") {
		t.Errorf("its blocks are %+v, %v", page, err)
	}
	if state, _ := r.Recover("op", userapi.Recover{}, r.clock); !slices.Equal(state.Lost, []ids.Run{2}) {
		t.Errorf("recover says %+v", state)
	}
	if news := r.LostRunNews(r.clock); len(news) != 1 {
		t.Errorf("after the recovery, control announces %q", news)
	}

	parts := span(0, blockIDs)
	parts[0].Fill = 2
	r.park(parts, 0, 1)
	r.park(parts, 0, 1)
	r.pass(5 * time.Second)
	r.elect()
	if r.pass(5 * time.Second); len(r.LostRunNews(r.clock)) != 2 {
		t.Errorf("once two stores have offered its events, control announces %q", r.LostRunNews(r.clock))
	}
	if news := r.LostRunNews(r.clock.Add(bulletin.LostNews)); news != nil {
		t.Errorf("control goes on announcing %q", news)
	}
}
