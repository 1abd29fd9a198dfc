package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// recoverFromRack loses control's disks, and goes on from the mirror of one rack while the others are silent.
func (r *rig) recoverFromRack(rack int) {
	r.Helper()
	for _, d := range r.disks {
		d.silent = d.node.Rack != rack
	}
	r.restore(nil)
	_, err := r.tryRecover(userapi.Recover{LoseData: true})
	r.must(err)
	r.pass(time.Second)
}

func TestARecoveryThatLosesDataUsesNoRunsNumberAgain(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	r.silence(0, 3)
	lost := r.start("two")
	r.pass(time.Second)
	r.recoverFromRack(0)
	r.disks[1].wipe()
	r.pass(2 * time.Second)
	next := r.start("three")
	r.pass(time.Second)
	r.elect()
	if next.Number <= lost.Number || r.fills.Run(next.Number.FirstRun()) == nil || r.fills.Run(lost.Number.FirstRun()) != nil {
		t.Errorf("run %d was lost, and the next is run %d", lost.Number, next.Number)
	}
}

func TestASiteThatIsWronglyDeclaredNewUsesNoRunsNumberAgain(t *testing.T) {
	r := newRig(t, 2)
	menu := r.menus.WithText("v1")
	for range 2 { // the second ledger must also get past the number to which the first has skipped
		lost := r.fills.NewestNumber()
		r.silence(0)
		for _, d := range r.disks[1:] {
			d.wipe()
		}
		r.restore(nil)
		r.pass(tracker.SilentAfter + 2*commitlog.Patience)
		_, err := r.Recover("op", userapi.Recover{NewSite: true}, r.clock)
		r.must(err)
		r.pass(2 * time.Second)
		r.PutMenu("op", menu, r.clock)
		if next := r.start("again"); next.Number <= lost {
			t.Errorf("run %d was lost, and the next is run %d", lost, next.Number)
		}
		r.pass(time.Second)
	}
}

// undoSkip leaves a recovered ledger as versions that skipped no numbers left it.
func (r *rig) undoSkip() {
	r.txn.Head.SkippedRuns = persist.PackedSet{}
	r.txn.SaveHead()
}

func TestACallerMayChooseAnyHigherNumber(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	for _, c := range []struct {
		request userapi.StartRun
		want    ids.Run
		refusal error
	}{
		{userapi.StartRun{Token: "a", Number: 1}, 0, rpc.ErrConflict},
		{userapi.StartRun{Token: "a", Number: timeline.MaxRuns + 1}, 0, rpc.ErrInvalid},
		{userapi.StartRun{Token: "a", Number: 400_000}, 400_000, nil},
		{userapi.StartRun{Token: "a", Number: 400_000}, 400_000, nil},
		{userapi.StartRun{Token: "a", Number: 400_001}, 0, rpc.ErrConflict},
		{userapi.StartRun{Token: "b", Number: 900_000}, 0, rpc.ErrConflict}, // a refused start uses no number up
		{userapi.StartRun{Token: "b", Number: 400_000, Next: true}, 0, rpc.ErrConflict},
		{userapi.StartRun{Token: "b", Number: 400_007, Next: true}, 400_007, nil},
		{userapi.StartRun{Token: "c", Next: true}, 400_008, nil},
	} {
		c.request.Menu, c.request.Rate, c.request.Block = "v1", blockIDs, time.Second
		if run, err := r.StartRun("op", c.request, nil, r.clock); run.Number != c.want || !errors.Is(err, c.refusal) {
			t.Fatalf("%+v gives run %d, %v", c.request, run.Number, err)
		}
		r.pass(time.Second)
		r.elect()
		r.pass(time.Second)
	}
	r.restore(nil)
	_, err := r.tryRecover(userapi.Recover{})
	if r.must(err); len(r.fills.Runs) != 4 || r.fills.NextNumber() != 400_009 {
		t.Errorf("a recovered ledger has %d runs, and goes on with number %d", len(r.fills.Runs), r.fills.NextNumber())
	}
}
