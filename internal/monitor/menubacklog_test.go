package monitor

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/proto/model"
)

// judgingRig has stage two judge the blocks of run 1 and later runs, under any menu.
type judgingRig struct {
	*rig
	sums map[ids.Run]model.Histogram
	// beside returns further counts for each second, if it is set.
	beside func() []changes.Growth
}

func newJudgingRig(t *testing.T) *judgingRig {
	return &judgingRig{rig: newRig(t), sums: map[ids.Run]model.Histogram{}}
}

func (r *judgingRig) sum(run ids.Run) model.Histogram {
	if sum, found := r.sums[run]; found {
		return sum
	}
	return massGrowth(run, 0, 0, 1).Histogram
}

// judge brings one block of the newest run in each second, or none if peak is 0. It reports whether the alarm is raised then.
func (r *judgingRig) judge(seconds int, menu string, peak int) (raised bool) {
	r.pass(seconds, func() {
		var growth []changes.Growth
		if r.beside != nil {
			growth = r.beside()
		}
		if run := r.run().Number; peak > 0 {
			sum := r.sum(run)
			g := massGrowth(run, sum.Events/100, sum.Events/100+1, peak)
			g.Menu, sum.Cells = menu, slices.Clone(sum.Cells)
			sum.Events, sum.Cells[peak] = sum.Events+100, sum.Cells[peak]+100
			r.sums[run], growth = sum, append(growth, g)
		}
		r.CheckBacklog(growth, r.now)
		r.CheckContents(func(run ids.Run, _ string) ([]model.Histogram, error) { return []model.Histogram{r.sum(run)}, nil }, r.now)
	})
	raised, _ = r.logbook.Raised(histogramChanged)
	return raised
}

func TestWhatABacklogHasShownToBeUsualCountsInTheNextFill(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		for peak, want := range map[int]bool{1: false, 2: true} {
			r := newJudgingRig(t)
			r.judge(5, "v", 0)
			r.run().Ended = true
			r.pass(1, nil)
			r.judge(100, "v", 1)
			if r.nextRun(); newLeader {
				r.elect()
			}
			r.run().Fill = 2
			r.judge(2, "v", 0)
			if raised := r.judge(20, "v", peak); raised != want {
				t.Errorf("with a new leader: %v, and the peak in bin %d, the alarm is raised: %v", newLeader, peak, raised)
			}
		}
	}
}

func TestAMoveToOtherConstantsRaisesNoAlarmAndIsStillWatched(t *testing.T) {
	r := newJudgingRig(t)
	if r.judge(30, "v", 1) || r.judge(60, "moved", 2) {
		t.Fatal("a sound detector raises the alarm")
	}
	if !r.judge(20, "moved", 1) {
		t.Error("a fault after the move raises nothing")
	}
}

func TestAnEarlierMenusBacklogIsNotLearntAsTheNewOnes(t *testing.T) {
	r := newJudgingRig(t)
	r.judge(30, "v", 1)
	r.ledger.InForce.Version = "w"
	if r.judge(15, "v", 1) || r.judge(60, "w", 2) {
		t.Fatal("a sound detector raises the alarm")
	}
	if !r.judge(20, "w", 1) {
		t.Error("a fault after the switch raises nothing")
	}
}

func TestAMoveThatRepairsAChangeEndsItsAlarm(t *testing.T) {
	r := newJudgingRig(t)
	if r.judge(30, "v", 1) || !r.judge(20, "v", 2) || r.judge(20, "moved", 1) {
		t.Errorf("the history has %+v", r.records(histogramChanged))
	}
}

func TestAChangeInABacklogThatIsCalledUsualIsUsualForTheBeamToo(t *testing.T) {
	r := newJudgingRig(t)
	r.judge(30, "v", 1)
	r.nextRun()
	r.judge(5, "v", 0)
	r.run().Ended = true
	if r.pass(1, nil); !r.judge(20, "v", 2) {
		t.Fatal("a changed backlog raises no alarm")
	}
	r.Acknowledge("", histogramChanged, "ada", true, true, r.now)
	if !r.judge(5, "v", 0) {
		t.Error("the alarm ends before the next run")
	}
	r.nextRun()
	r.judge(2, "v", 0)
	if r.judge(60, "v", 2) {
		t.Fatal("a change that was meant is still named")
	}
	if !r.judge(20, "v", 1) {
		t.Error("the new counts have not become usual")
	}
}

func TestTheRestOfARunDoesNotUndoAChangeThatWasCalledUsual(t *testing.T) {
	for rest := range uint64(40) {
		for _, idle := range []int{0, 2, 10} { // seconds until the next run has counts
			r := newJudgingRig(t)
			if r.judge(30, "v", 1) || !r.judge(20, "v", 2) {
				t.Fatalf("the history has %+v", r.records(histogramChanged))
			}
			r.Acknowledge("", histogramChanged, "ada", true, true, r.now)
			block := uint64(50)
			r.beside = func() []changes.Growth {
				g := massGrowth(1, block, block+1, 2)
				if g.Menu, block = "v", block+1; block > 50+rest {
					return nil
				}
				return []changes.Growth{g}
			}
			r.nextRun()
			r.lookNow()
			if r.judge(idle, "v", 0); r.judge(60, "v", 2) {
				t.Fatalf("with %d blocks left and %d idle seconds, a change that was meant is still named", rest, idle)
			}
			if !r.judge(20, "v", 1) {
				t.Fatalf("with %d blocks left and %d idle seconds, the new counts have not become usual", rest, idle)
			}
		}
	}
}

func TestAChangeUnderAMovedMenuThatIsCalledUsualIsUsualInTheNextRun(t *testing.T) {
	r := newJudgingRig(t)
	if r.judge(30, "v", 1) || r.judge(30, "moved", 1) || !r.judge(20, "moved", 2) {
		t.Fatalf("the history has %+v", r.records(histogramChanged))
	}
	r.Acknowledge("", histogramChanged, "ada", true, true, r.now)
	r.nextRun()
	if r.lookNow(); r.judge(60, "v", 2) {
		t.Fatal("a change that was meant is still named")
	}
	if !r.judge(20, "v", 1) {
		t.Error("the new counts have not become usual")
	}
}

func TestANewLeaderDoesNotLearnAFaultThatBeganInItsAbsence(t *testing.T) {
	for _, betweenRuns := range []bool{false, true} {
		r := newJudgingRig(t)
		r.judge(70, "v", 1)
		r.run().Ended = betweenRuns
		r.lookNow()
		r.elect()
		r.lookNow()
		waiting := massGrowth(1, 70, 76, 2)
		waiting.Menu = "v"
		r.CheckBacklog([]changes.Growth{waiting}, r.now)
		if betweenRuns {
			r.nextRun()
			r.lookNow()
		}
		if r.judge(2, "v", 0); !r.judge(20, "v", 2) {
			t.Errorf("between runs: %v, the fault raises nothing", betweenRuns)
		}
		if r.judge(20, "v", 1) {
			t.Errorf("between runs: %v, the alarm is raised after the repair", betweenRuns)
		}
	}
}

func TestANewLeaderKnowsWhatWasUsualSoonAfterAMove(t *testing.T) {
	r := newJudgingRig(t)
	r.nextRun() // whose first counts under another menu are stored at once
	r.lookNow()
	r.judge(6, "earlier", 1)
	r.judge(14, "moved", 1)
	r.elect()
	r.lookNow()
	if !r.judge(20, "moved", 2) {
		t.Error("a fault that began in the leader's absence raises nothing")
	}
}

func TestAChangeThatWasCalledUsualStaysSoInABacklogUnderANewLeader(t *testing.T) {
	r := newJudgingRig(t)
	r.judge(30, "v", 1)
	rest := func(run ids.Run, block uint64, peak int) {
		r.beside = func() []changes.Growth {
			g := massGrowth(run, block, block+1, peak)
			g.Menu, block = "v", block+1
			return []changes.Growth{g}
		}
	}
	r.nextRun()
	r.lookNow()
	rest(1, 30, 1)
	r.judge(6, "v", 1)
	if r.beside = nil; !r.judge(16, "v", 2) {
		t.Fatalf("the history has %+v", r.records(histogramChanged))
	}
	r.Acknowledge("", histogramChanged, "ada", true, true, r.now)
	r.nextRun()
	r.lookNow()
	r.judge(3, "v", 0)
	r.elect()
	r.lookNow()
	if rest(2, 22, 2); r.judge(20, "v", 0) {
		t.Error("the rest of the run raises the alarm again")
	}
}
