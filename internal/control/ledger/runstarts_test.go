package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// wantLocated checks the run to which an event's counts go. It is 0 while they must wait.
func (r *rig) wantLocated(block, id uint64, want ids.Run) {
	r.Helper()
	starts, final := r.RunStarts(1)
	if r.MayLackRuns(r.clock) {
		starts = nil
	}
	if run, _ := starts.Locate(block, id, final); run != want {
		r.Errorf("event %d of block %d is in run %d, and should be in %d, by %+v and %+v", id, block, run, want, starts, final)
	}
}

func TestTheCountsOfATailWaitForItsRun(t *testing.T) {
	r := newRig(t, 1)
	r.nextAt(2)
	r.pass(2 * time.Second)
	r.wantLocated(1, blockIDs, 1)
	r.wantLocated(2, 2*blockIDs, 2)
	_, err := r.StopRun("op", 2, r.clock)
	r.must(err)
	tail := r.Orders().Open[0].StopAt
	r.wantLocated(tail-1, tail*blockIDs-1, 2)
	r.wantLocated(tail, tail*blockIDs, 0)
	r.cut(tail+1, false)
	r.pass(time.Second)
	r.wantLocated(1, 2*blockIDs-1, 1)
	r.wantLocated(tail-1, tail*blockIDs-1, 2)
	r.wantLocated(tail, tail*blockIDs, 3)
}

func TestCountsWaitForALedgerThatIsKnownToBeCurrent(t *testing.T) {
	r := newRig(t, 1)
	r.wantLocated(1, blockIDs, 1)
	r.elect()
	r.wantLocated(1, blockIDs, 0)
	r.pass(time.Second)
	r.wantLocated(1, blockIDs, 1)

	r.elect()
	r.clock = r.clock.Add(commitlog.Patience + time.Second) // the stores are silent, which may last while the beam goes on
	r.wantLocated(1, blockIDs, 1)

	r.elect()
	later := r.commits.At
	later.Seq++
	_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[0].node, Mirror: mirrorwire.Report{Copy: later}}, r.clock)
	r.must(err)
	r.wantLocated(1, blockIDs, 0)
}

func TestTheCountsOfALateRunThatBeginsWithinABlockWaitForIt(t *testing.T) {
	r := finishedAt(t, 150)
	r.wantLocated(1, 149, 1)
	r.wantLocated(1, 150, 0)
	r.park(span(150, 420), 4, 5)
	r.drainLate()
	r.wantLocated(1, 149, 1)
	r.wantLocated(1, 150, 2)
	r.wantLocated(4, 419, 2)
	r.wantLocated(4, 420, 0)
}
