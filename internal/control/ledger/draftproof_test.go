package ledger

import (
	"maps"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

func TestAManifestDoesNotCountOnADiskThatHasFailedSinceItWasOffered(t *testing.T) {
	r := newRig(t, 1)
	r.park(span(0, blockIDs), 0, 1)
	r.cut(1, true)
	for r.filing.Draft == nil {
		r.pass(TickPeriod)
		if task := r.Lease("farm-0", r.clock); task != nil {
			commit, _ := r.perform(task, 0, 1)
			r.must(r.Commit(commit, r.clock))
		}
	}
	lose := func(d *disk) {
		maps.DeleteFunc(d.files, func(id segment.ID, _ *file) bool { return id.Kind == segment.Manifest })
	}
	var writers []*disk
	for _, d := range r.disks {
		if d.count(segment.Manifest) > 0 {
			writers = append(writers, d)
		}
	}
	lose(writers[2])
	failing := writers[1]
	r.obey(failing, r.call(failing))
	failing.setFaulty(true)
	lose(failing)
	r.obey(failing, r.call(failing))
	failing.setFaulty(false)
	for range 30 * time.Second / TickPeriod {
		r.pass(TickPeriod)
		for v := range r.fills.Volumes() {
			if holders := r.holders(v.Manifest); len(holders) < 2 {
				t.Fatalf("the blocks' only records are on the stores %v", holders)
			}
		}
	}
	r.wantAllFiled()
}
