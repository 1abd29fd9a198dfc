package ledger

import (
	"maps"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
)

// busyRig has a closed block 0, a result in open block 1, and a segment parked in that block, which it returns.
func busyRig(t *testing.T) (*rig, *tracker.Segment) {
	t.Helper()
	r := newRig(t, 2)
	r.config.VolumeBlocks = 0 // so that block 0 is not filed
	r.elect()
	r.pass(time.Second)
	r.cut(2, false)
	r.park(span(0, 150), 0, 1)
	r.drain(0, 1)
	parked := r.park(span(150, 160), 0, 1)
	r.pass(time.Second)
	return r, r.segments.ByID[parked]
}

func TestEachBrokenInvariantIsNamed(t *testing.T) {
	for want, damage := range map[string]func(r *rig, f *timeline.Fill, parked *tracker.Segment){
		"unjudged":                     func(r *rig, _ *timeline.Fill, _ *tracker.Segment) { r.segments.Unjudged++ },
		"which has verdicts in it":     func(_ *rig, f *timeline.Fill, _ *tracker.Segment) { f.Open[1].Segments = f.Open[1].Segments[:1] },
		"which does not list it":       func(_ *rig, _ *timeline.Fill, s *tracker.Segment) { delete(s.Copies[0].Store.Held, s) },
		"counts, but is to be deleted": func(r *rig, _ *timeline.Fill, s *tracker.Segment) { r.segments.DeleteCopy(s.Copies[0].Store, s.ID) },
		"has no task":                  func(r *rig, _ *timeline.Fill, _ *tracker.Segment) { r.tasks.Judges.Items = nil },
		"archive task":                 func(_ *rig, f *timeline.Fill, _ *tracker.Segment) { f.Open[1].HasTask = true },
		"the block before it ends":     func(_ *rig, f *timeline.Fill, _ *tracker.Segment) { f.Blocks[1].First++ },
		"but counts 101 events":        func(_ *rig, f *timeline.Fill, _ *tracker.Segment) { f.Blocks[0].Counts.DeadTime++ },
		"has no archive on record":     func(_ *rig, f *timeline.Fill, _ *tracker.Segment) { f.Blocks[0].Archive = nil },
		"its runs count 2":             func(_ *rig, f *timeline.Fill, _ *tracker.Segment) { f.Runs[0].Complete++ },
		"are not claimed":              func(_ *rig, f *timeline.Fill, _ *tracker.Segment) { f.Claimed.Remove(ids.One(120)) },
		"is said to have 51 IDs":       func(_ *rig, f *timeline.Fill, _ *tracker.Segment) { f.Open[1].Covered.Add(ids.One(190)) },
	} {
		r, parked := busyRig(t)
		r.must(r.CheckInvariants())
		damage(r, r.fills.Get(1), parked)
		if err := r.CheckInvariants(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the check should say %q, and says: %v", want, err)
		}
	}
}

func TestALeaderReportsAContradictionInItsRecordsAndGoesOn(t *testing.T) {
	r, _ := busyRig(t)
	if r.elect(); r.Contradiction() != "" {
		t.Fatal(r.Contradiction())
	}
	maps.DeleteFunc(r.stored, func(key string, _ []byte) bool { return strings.HasPrefix(key, persist.ClaimedPrefix) })
	r.elect()
	if !strings.Contains(r.Contradiction(), "are not claimed") {
		t.Errorf("the leader says %q", r.Contradiction())
	}
	r.wantInHistory("ledger inconsistent", "are not claimed")
}
