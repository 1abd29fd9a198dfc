package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestPagesAndVolumesOfWideBlocksEndBySize(t *testing.T) {
	const blocks = 6
	r := newRig(t, 1)
	r.config.VolumeBlocks = blocks
	r.elect()
	r.cut(blocks, true)
	r.park(span(0, blocks*blockIDs), 0, 1)
	r.pass(time.Second)
	for r.HasTasks() {
		commit, _ := r.perform(r.Lease("farm-0", r.clock), 0, 1)
		r.must(r.Commit(commit, r.clock))
	}
	for _, b := range r.fills.Get(1).Blocks {
		b.Counts.Lines = make([]uint64, timeline.PageBytes/8/2)
	}
	if page, err := r.page(userapi.BlockQuery{Run: 1}); err != nil || len(page.Blocks) != 2 || page.Total != blocks {
		t.Errorf("a page has %d of %d blocks, %v", len(page.Blocks), page.Total, err)
	}
	r.pass(15 * time.Second)
	if r.wantAllFiled(); len(r.fills.Get(1).Volumes) != blocks/2 {
		t.Errorf("the run has %d volumes", len(r.fills.Get(1).Volumes))
	}
}
