package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/userapi"
)

// nextRun gives `run next`, with a number unless that is 0.
func (r *rig) nextRun(number ids.Run) ids.Run {
	r.Helper()
	run, err := r.StartRun("op", userapi.StartRun{Next: true, Number: number}, nil, r.clock)
	r.must(err)
	r.pass(3 * time.Second)
	return run.Number
}

// forgetARun begins a run while the third rack is away, and then empties the other two racks.
func (r *rig) forgetARun() ids.Run {
	r.disks[2].silent, r.disks[5].silent = true, true
	forgotten := r.nextRun(0)
	for _, d := range r.disks {
		if d.restart(); d.node.Rack != 2 {
			d.wipe()
		}
	}
	return forgotten
}

func TestAfterARecoveryOnEmptyRacksOnlyACallerMayGoOnCounting(t *testing.T) {
	for _, last := range []ids.Run{2, 400} {
		for _, chooses := range []bool{true, false} {
			r := newRig(t, 2)
			r.nextRun(last)
			forgotten := r.forgetARun()
			r.restore(nil)
			r.recover()
			if _, err := r.StartRun("op", userapi.StartRun{Menu: "v1", Block: time.Second}, nil, r.clock); err == nil {
				t.Fatal("a second fill has begun")
			}
			if r.cut(30, false); chooses {
				if r.nextRun(forgotten + 1); r.nextRun(0) != forgotten+2 {
					t.Error("the numbers skip although the caller has said where they go on")
				}
			} else if number := r.nextRun(0); number <= forgotten {
				t.Errorf("number %d is used again", number)
			}
		}
	}
}

func TestABackupThatMatchesTheOnlyRackLeftUsesNoNumberAgain(t *testing.T) {
	r := newRig(t, 2)
	r.pass(3 * time.Second)
	backup := r.backup()
	forgotten := r.forgetARun()
	if r.restore(backup); r.Stale() != "" || r.fills.NextNumber() <= forgotten {
		t.Errorf("run %d is forgotten, and the next is %d (%s)", forgotten, r.fills.NextNumber(), r.Stale())
	}
}
