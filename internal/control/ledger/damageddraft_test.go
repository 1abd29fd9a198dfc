package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

func TestAManifestThatIsFoundDamagedWhileItIsBeingFiledDoesNotCount(t *testing.T) {
	r := newRig(t, 1)
	r.cut(1, true)
	r.park(span(0, blockIDs), 0, 1)
	r.pass(time.Second)
	for r.HasTasks() {
		commit, _ := r.perform(r.Lease("farm-0", r.clock), 0, 1)
		r.must(r.Commit(commit, r.clock))
	}
	for r.filing.Draft == nil || len(r.filing.Draft.Sent) == 0 {
		r.pass(TickPeriod)
	}
	draft := segment.ID{Kind: segment.Manifest, Name: r.filing.Draft.Name, Bytes: 1}
	first := r.disks[r.holders(draft)[0]]
	r.obey(first, r.call(first))
	first.files[draft].damaged = true
	r.call(first)
	first.silent = true
	for range 10 {
		r.pass(TickPeriod)
		r.must(r.CheckInvariants())
	}
	first.silent = false
	r.pass(15 * time.Second)
	r.wantAllFiled()
}
