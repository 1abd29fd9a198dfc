package dispatch

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/wire"
)

// lostOnlyAtFirst runs a site that a prescale level can carry, and reports whether it had dead time before it settled.
func lostOnlyAtFirst(t *testing.T, r *rig) bool {
	t.Helper()
	if r.run(12 * s); r.measure(5*s).deadTime > 0 {
		t.Fatalf("no level carries this beam: %v", r)
	}
	return r.lost() > 0
}

// Slow writes put more whole slices in flight.
func TestOpenBugAStarvedReadoutCausesDeadTimeBeforeTheLevelActs(t *testing.T) {
	r := newRig(large(1).with(medium))
	r.writeDelay = 150 * ms
	r.run(3 * s)
	r.ports[0].speed = 0.15
	openbug.Expect(t, lostOnlyAtFirst(t, r), "T9: a starved readout loses beam that a prescale level would have carried")
}

func TestOpenBugHalfOfTheFarmParksTooLongBeforeItTriesPrescales(t *testing.T) {
	r := newRig(large(1).with(dearParking))
	r.judging, r.parkingCost = 0.8, 14
	r.run(2 * s)
	r.kill(2)
	openbug.Expect(t, lostOnlyAtFirst(t, r), "T9: half of the farm loses beam that a prescale level would have carried")
}

// A noisy board leaves its readout's port 37% of what whole events need, and shortens its ring. The load is steady, and
// the first step of the ladder carries it. But the ladder keeps coming down, and the ring is too short to absorb that.
func TestOpenBugANoisyBoardHasDeadTimeAgainAndAgainAtLevelZero(t *testing.T) {
	lostOnceSettled := func(ring time.Duration) (lost float64) {
		r := newRig(small(4, len(charmPrescales), 2, 0))
		r.run(2 * s)
		r.ports[0].speed, r.ports[0].ring = 0.37, ring
		r.run(3 * s)
		carried := 0
		for range 12 {
			second := r.measure(s)
			if lost += second.deadBelowTop; second.deadBelowTop == 0 && second.early > 0.95 {
				carried++
			}
		}
		if carried < 3 {
			t.Fatalf("building in two steps does not carry this beam: %v", r)
		}
		return lost
	}
	if lost := lostOnceSettled(rigBuffer); lost > 0 {
		t.Fatalf("with its usual ring, the readout loses %.2f s of beam", lost)
	}
	openbug.Expect(t, lostOnceSettled(300*ms) > 0, "Y2: a noisy board causes dead time while a higher level would avoid it")
}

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
