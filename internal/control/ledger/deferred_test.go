package ledger

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

var lesserGrades = []parcel.Grade{parcel.ProvisionalMasked, parcel.ProvisionalIncomplete}

// judgedFrom drains, and returns how many IDs each buffer segment gave to stage two.
func (r *rig) judgedFrom() map[segment.ID]uint64 {
	judged := map[segment.ID]uint64{}
	for range 80 {
		r.pass(TickPeriod)
		for task := r.Lease("farm-0", r.clock); task != nil; task = r.Lease("farm-0", r.clock) {
			commit, _ := r.perform(task, 1, 3)
			r.must(r.Commit(commit, r.clock))
			for _, p := range commit.Parts {
				if task.Kind == nodeapi.Judge {
					judged[task.Inputs[0].Segment] += p.IDs.Len()
				}
			}
		}
	}
	return judged
}

func TestDeferredVerdictsCountOnTheOperatorsWord(t *testing.T) {
	for _, grade := range lesserGrades {
		t.Run(fmt.Sprint("grade ", grade), func(t *testing.T) {
			r, _ := inDoubt(t, "not mounted", grade)
			deferred := segment.ID{Kind: segment.Buffer, Name: r.names, Bytes: 1}
			r.wantInHistory("verdicts deferred", "block 0")
			r.elect()
			r.disks[1].wipe()
			r.drain(4, 3)
			r.wantTwoRacks(deferred)
			if waiting := r.Status(r.clock).Backlog.Segments; waiting != 0 {
				t.Errorf("%d segments count as waiting for stage two", waiting)
			}
			r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
			if err := r.freeFirstBlock(); !errors.Is(err, rpc.ErrConflict) {
				t.Fatalf("before they have counted, freeing gave %v", err)
			}
			if judged := r.judgedFrom(); judged[deferred] != 100 {
				t.Errorf("stage two judges %v", judged)
			}
			r.wantStates(model.Complete, model.Complete) // the second block's segment had a third copy
			r.wantOn(deferred)
		})
	}
}

func TestASegmentsWholeVerdictsDoNotWaitForItsDeferredOnes(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.disks[0].silent, r.disks[2].silent = true, true
	back0, back2 := losses["written off"](r, 0), losses["written off"](r, 2)
	mixed := r.park(append(span(0, 70), graded(parcel.ProvisionalMasked, span(70, 100))...), 1, 3)
	if judged := r.judgedFrom(); judged[mixed] != 70 || r.blocks(1)[0].Counts.DeadTime != 30 {
		t.Fatalf("in doubt, stage two judges %v, and the block has %+v", judged, r.blocks(1)[0].Counts)
	}
	r.elect()
	back0()
	back2()
	if judged := r.judgedFrom(); judged[mixed] != 30 {
		t.Errorf("once the stores are back, it judges %v", judged)
	}
	r.pass(time.Second)
	r.wantStates(model.Complete)
	r.wantOnlyArchives()
}

func TestDeferredVerdictsAreDeletedOnceWholeOnesHaveWon(t *testing.T) {
	r, _ := inDoubt(t, "not mounted", parcel.ProvisionalMasked)
	deferred := segment.ID{Kind: segment.Buffer, Name: r.names, Bytes: 1}
	r.park(span(0, 100), 0, 2)
	r.disks[0].restart()
	r.disks[2].restart()
	r.judgedFrom()
	r.wantStates(model.Complete, model.Complete)
	r.wantOn(deferred)
}
