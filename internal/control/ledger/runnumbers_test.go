package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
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
	if next.Number <= lost.Number || r.fills.run(next.Number.FirstRun()) == nil || r.fills.run(lost.Number.FirstRun()) != nil {
		t.Errorf("run %d was lost, and the next is run %d", lost.Number, next.Number)
	}
}

func TestASiteThatIsWronglyDeclaredNewUsesNoRunsNumberAgain(t *testing.T) {
	r := newRig(t, 2)
	menu := r.menus.get("v1")
	for range 2 { // the second ledger must also get past the number to which the first has skipped
		lost := r.fills.newestNumber()
		r.silence(0)
		for _, d := range r.disks[1:] {
			d.wipe()
		}
		r.restore(nil)
		r.pass(SilentAfter + 2*commitlog.Patience)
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
	r.head.SkippedRuns = packedSet{}
	r.saveHead()
}
