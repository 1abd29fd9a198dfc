package judge

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

const gateVariable = "JUDGE_TEST_GATES"

// The algorithm gated takes two seconds to set up. It panics on event 7. On event 5, and in its set-up, it leaves a file and
// then waits for as long as the test keeps that gate shut.
func init() {
	pass := func(gate string) {
		gate = filepath.Join(os.Getenv(gateVariable), gate)
		_ = os.WriteFile(fmt.Sprint(gate, "-", os.Getpid(), "-", time.Now().UnixNano()), nil, 0o600)
		for _, err := os.Stat(gate); err == nil; _, err = os.Stat(gate) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	trigger.Register(trigger.Spec{
		Name: "gated", Version: 1, Stage: 1, Columns: []string{"x"}, Calibration: map[string]float64{"gates": 0},
		New: func(trigger.Setup) trigger.Algorithm {
			if os.Getenv(gateVariable) == "" {
				return trigger.Func(func(*trigger.Input, *trigger.Table) {})
			}
			pass("set-up")
			time.Sleep(2 * time.Second)
			return trigger.Func(func(in *trigger.Input, _ *trigger.Table) {
				if in.Event.ID == 7 {
					panic("poison")
				}
				if in.Event.ID == 5 {
					pass("event")
				}
			})
		},
	})
}

// gatedRig has one worker and its spare.
type gatedRig struct {
	*rig
	folder string
	loans  atomic.Int32
}

func newGatedRig(t *testing.T) *gatedRig { return newGatedRigWith(t, Booths{}) }

func newGatedRigWith(t *testing.T, booths Booths) *gatedRig {
	r := &gatedRig{folder: t.TempDir()}
	t.Setenv(gateVariable, r.folder)
	r.rig = newRig(t, PoolConfig{Workers: 1, Quiet: true, Booths: booths})
	r.menu = menutest.Parse(t, "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: [{algorithm: gated}]}]}")
	r.prepare(t)
	return r
}

func (r *gatedRig) shut(gate string) (open func()) {
	if err := os.WriteFile(filepath.Join(r.folder, gate), nil, 0o600); err != nil {
		r.t.Fatal(err)
	}
	return func() { _ = os.Remove(filepath.Join(r.folder, gate)) }
}

func (r *gatedRig) arrivals(gate string) int {
	files, _ := filepath.Glob(filepath.Join(r.folder, gate+"-*"))
	return len(files)
}

func (r *gatedRig) slice(events int) Batch {
	b := r.load(make([]toy, events)...)
	b.Full, b.Borrow = false, func() func() {
		r.loans.Add(1)
		return func() { r.loans.Add(-1) }
	}
	return b
}

func (r *gatedRig) wantBothWorkersBack(t *testing.T, setUps int) {
	t.Helper()
	eventually(t, "both workers are idle", func() bool { return len(r.idleWorkers()) == 2 })
	if r.arrivals("set-up") != setUps || r.loans.Load() != 0 {
		t.Errorf("there were %d set-ups, where %d would do, and %d loans are open", r.arrivals("set-up"), setUps, r.loans.Load())
	}
}

func TestASlowEventIsSetAsideAndItsCostlyWorkerLives(t *testing.T) {
	r := newGatedRig(t)
	open := r.shut("event")
	if got := r.judge(t.Context(), r.slice(7)); got[5].Reason != parcel.Suspect || got[4].Reason != parcel.Stage1 || got[6].Reason != parcel.Stage1 || r.loans.Load() != 1 {
		t.Errorf("got %+v, with %d loans", got, r.loans.Load())
	}
	open()
	r.wantBothWorkersBack(t, 2)
}

func TestAStragglerThatIsRefusedItsLoanIsSetUpAfresh(t *testing.T) {
	r := newGatedRig(t)
	open, b := r.shut("event"), r.slice(7)
	b.Borrow = func() func() { return nil }
	r.judge(t.Context(), b)
	open()
	r.wantBothWorkersBack(t, 2)
	r.judge(t.Context(), r.slice(1))
	r.wantBothWorkersBack(t, 3)
}

func TestAStragglerBeyondTheLoansCostsNoSetUp(t *testing.T) {
	r := newGatedRigWith(t, Booths{At: 1 << 20, Count: 1})
	open, b := r.shut("event"), r.slice(6)
	b.Borrow = func() func() { return nil }
	if got := r.judge(t.Context(), b); got[5].Reason != parcel.Suspect {
		t.Errorf("got %+v", got)
	}
	open()
	r.wantBothWorkersBack(t, 2)
	r.judge(t.Context(), r.slice(1))
	r.wantBothWorkersBack(t, 2)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.booths) != 1 || r.borrowers != 0 {
		t.Errorf("%d booths are free, and %d jobs may borrow", len(r.booths), r.borrowers)
	}
}

func TestEventsInABoothGetTheSameOutcomes(t *testing.T) {
	r, events := newRig(t, PoolConfig{Workers: 1}), nearThreshold(50)
	r.prepare(t)
	r.lanes[0].booth = &booth{1 << 20}
	checkOutcomes(t, r.judge(t.Context(), r.load(events...)), expected(r.menu, events))
	if r.config.Arena.Offsets(1<<20, 1)[0] == 0 {
		t.Error("the booth was not used")
	}
}

func TestAClaimThatOverfillsABoothLosesNoEvent(t *testing.T) {
	const events, boards = 200, 60
	arena, err := engine.NewArena(1<<20 + BoothBytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = arena.Close() })
	arena.Offsets(4, 1)[0] = 2000 // the length of the fragment at place 0, which every board of every event has
	p := &Pool{config: PoolConfig{Arena: arena}}
	j := &job{Batch: Batch{Boards: boards, OffsetsAt: 4096, IDs: make([]uint64, 1)}, todo: make([]int, events), events: events, wanted: 1}
	l := &lane{Pool: p, job: j, booth: &booth{1 << 20}}
	if p.claim(l); len(j.todo) == 0 || len(l.entries)+len(j.todo) != events {
		t.Errorf("the lane has %d events, and %d are left", len(l.entries), len(j.todo))
	}
}

func TestACancelledSliceCostsNoSetUp(t *testing.T) {
	r := newGatedRig(t)
	open := r.shut("event")
	ctx, cancel := context.WithCancel(t.Context())
	left := make(chan []parcel.Outcome)
	go func() { left <- r.judge(ctx, r.slice(7)) }()
	eventually(t, "the slow event has begun", func() bool { return r.arrivals("event") == 1 })
	cancel()
	if <-left; r.loans.Load() != 1 {
		t.Error("the slice's memory was not borrowed")
	}
	open()
	r.wantBothWorkersBack(t, 2)
	r.judge(t.Context(), r.slice(1))
	r.wantBothWorkersBack(t, 2)
}

func TestAWorkerHoldsNoEventsWhileItIsSetUpAfterAPanic(t *testing.T) {
	r := newGatedRig(t)
	open := r.shut("set-up")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if got := r.judge(ctx, r.slice(30).part(6, 30)); got[1].Failed.Empty() || got[0].Reason != parcel.Stage1 || got[23].Reason != parcel.Stage1 || r.loans.Load() != 0 {
		t.Errorf("got %+v, with %d loans", got, r.loans.Load())
	}
	open()
	r.wantBothWorkersBack(t, 3)
}

func TestSoundSuspectsShareACostlyWorkerButOnlyAFreshOneBlames(t *testing.T) {
	r := newGatedRig(t)
	var suspects trials
	defer suspects.close()
	b := r.load(make([]toy, 8)...)
	for _, step := range []struct{ id, setUps int }{{0, 3}, {1, 3}, {7, 4}} {
		var panicked bool
		if _, _, err := suspects.judge(t.Context(), r.config, b.part(step.id, step.id+1), &panicked); err != nil || panicked != (step.id == 7) || r.arrivals("set-up") != step.setUps {
			t.Errorf("event %d gave %v and %v, after %d set-ups", step.id, panicked, err, r.arrivals("set-up"))
		}
	}
}
