package feeder

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

// The feeder has two of the detector's boards, and cannot know that the other feeders were away too.
func TestABlockOfAnOutageOfAllFeedersGetsALostID(t *testing.T) {
	var empty bool
	withRig(t, func(r *rig) {
		r.write(100, 104)
		r.must(r.Mark(45*ms, 115))
		empty = r.boundaries[2] == r.boundaries[3]
	})
	openbug.Expect(t, empty, "the blocks of the outage are empty, and look sound")
}
