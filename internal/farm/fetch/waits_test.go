package fetch

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/util/pace"
)

func TestOnlyAWaitThatTheOtherReadoutsDoNotShareIsBlamedOnOne(t *testing.T) {
	j := &Job{waits: make(waits, 4)}
	for readout := range 4 {
		j.waits.add(readout, 50*time.Millisecond)
	}
	j.waits.add(1, 50*time.Millisecond) // a hot readout sends more pieces
	if _, waited := j.Slowest(); waited != 0 {
		t.Errorf("with all pieces equally late, a readout is blamed for %v", waited)
	}
	j.waits.add(2, 250*time.Millisecond)
	if readout, waited := j.Slowest(); readout != 2 || waited != 200*time.Millisecond {
		t.Errorf("readout %d is blamed for %v; want readout 2 for 200ms", readout, waited)
	}
}

func TestAJobThatIsCutShortBlamesTheReadoutThatHeldItUp(t *testing.T) {
	for _, ending := range []string{"refused", "cancelled"} {
		ctx, cancel := context.WithCancel(t.Context())
		othersCame := make(chan struct{})
		r := startRig(t, 3, noneBusy, func(e *exchange) {
			if e.readout != 1 {
				return
			}
			<-othersCame
			if e.refuse(wire.Piece{Answer: wire.GivenUp, Gone: e.grant.Events}); ending == "cancelled" {
				cancel()
				<-t.Context().Done()
			}
		})
		j := r.job(0, 10)
		var fetching sync.WaitGroup
		fetching.Go(func() { _ = r.fetchWhole(ctx, j) })
		r.await("the others have answered", func() (came bool) {
			r.change(func() { came = len(r.jobs) > 0 && j.step.left == j.Range.Len() })
			return came
		})
		close(othersCame)
		fetching.Wait()
		cancel()
		if readout, waited := j.Slowest(); readout != 1 || waited <= 0 {
			t.Errorf("a job that was %s blames readout %d for %v", ending, readout, waited)
		}
	}
}

func TestABuildersOwnPauseIsNoWaitForAReadout(t *testing.T) {
	for name, want := range map[string]time.Duration{"it runs": 200 * time.Millisecond, "it stands still": 0} {
		synctest.Test(t, func(t *testing.T) {
			j := &Job{waits: make(waits, 2)}
			f := &Fetcher{start: time.Now(), timing: pace.NewChore(), sources: []*source{{}, {granted: []Request{{job: j}}}}}
			f.sources[1].Index = 1
			f.standstill.Read()
			if want > 0 {
				f.timing.Rouse()
				go f.watchStandstill(t.Context())
			}
			time.Sleep(200 * time.Millisecond)
			var reported time.Duration
			for _, l := range f.Laggards() {
				reported += l.Waited
			}
			f.chargeUnanswered(j)
			if _, waited := j.Slowest(); waited != want || reported != want {
				t.Errorf("if %s, its job has waited for %v and its link for %v, want %v", name, waited, reported, want)
			}
		})
	}
}
