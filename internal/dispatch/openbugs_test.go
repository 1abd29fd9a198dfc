package dispatch

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/wire"
)

// Stage two has only the time that stage one leaves, and needs 30% of the farm for the protected stream. Most of stage
// one is for the low-priority line, so early prescales would free far more than that.
func TestOpenBugLowPriorityEventsFillTheBufferUntilProtectedOnesWait(t *testing.T) {
	const fillIn, protectedShare, stageTwoNeeds = 0.1, 0.2, 0.3
	play := func(stageOneTakes float64) *rig {
		r := newRig(small(2, len(charmPrescales), 1/stageOneTakes, 0).with(func(sh *shape) {
			sh.fillIn, sh.judging, sh.lowLine = fillIn, 0.9, 1-startShare
		}))
		for r.fill = heldFill; r.now < 16*s && r.fill < bufferBlocked; r.run(ms) {
			r.fillOut = 0
			for _, n := range r.nodes {
				if !slices.ContainsFunc(n.jobs, func(j *job) bool { return j.stage != wire.Writing }) {
					r.fillOut += fillIn * protectedShare / stageTwoNeeds / float64(len(r.nodes))
				}
			}
		}
		return r
	}
	if r := play(0.6); r.peakFill >= bufferBlocked {
		t.Fatalf("the buffer runs full although stage one leaves time enough: %v", r)
	}
	r := play(0.85)
	openbug.Expect(t, r.peakFill >= bufferBlocked && r.early == 0, "Y3: the buffer fills until all writers wait, and early prescales are not tried")
}
