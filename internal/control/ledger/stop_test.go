package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestBlocksThatAreMarkedAfterAStopGoIntoTheTail(t *testing.T) {
	r := newRig(t, 1)
	_, err := r.StopRun("op", 1, r.clock)
	r.must(err)
	boundary := r.Orders().Open[0].StopAt
	r.elect()
	r.pass(time.Second)
	r.cut(5, false)
	runs := r.Runs()
	if len(runs) != 2 || runs[0].Blocks != boundary || runs[1].Blocks != 5-boundary || !runs[1].Late || runs[1].IDs.First != runs[0].IDs.End {
		t.Fatalf("after a stop at block %d the runs are %+v", boundary, runs)
	}
	if runs[0].Ended {
		t.Error("the run is shown as ended while no other fill can start")
	}
	if run, err := r.ForceStop("op", 0, r.clock); err != nil || run.Number != 1 || !r.Orders().Open[0].Forced {
		t.Errorf("a forced stop gives %+v and %v, and the orders have %+v", run, err, r.Orders().Open)
	}
	r.cut(6, false)
	r.end(6)
	r.elect()
	r.pass(2 * time.Second)
	if runs = r.Runs(); len(runs) != 2 || !runs[0].Ended || runs[0].Blocks != boundary || runs[1].Blocks != 6-boundary {
		t.Errorf("at the end the runs are %+v", runs)
	}
}

func TestAStopGoesOutAtOnceButTakesNoUnmirroredChangeAlong(t *testing.T) {
	for _, masked := range []bool{false, true} {
		r := newRig(t, 2)
		r.pass(time.Second)
		if masked {
			r.mask(2, true)
		}
		_, err := r.StopRun("op", 1, r.clock)
		r.must(err)
		for _, d := range r.disks {
			d.silent = d.node.Rack != 0
		}
		if r.pass(TickPeriod); r.MayOrder() == masked {
			t.Errorf("with an unmirrored mask: %v, the orders go out: %v", masked, r.MayOrder())
		}
		r.pass(time.Second + commitlog.Patience)
		if orders := r.OrdersFor(0); orders == nil || orders.Open[0].StopAt == 0 || len(orders.Open[0].Masks) > 0 {
			t.Errorf("once the mirrors have stalled, the orders are %+v", orders)
		}
	}
}

// No node has kept the fill's time, and the marks are 10 s behind the wall clock.
func TestTheTailKeepsWhatLaggingFeedersHoldIfTheClockIsInDoubt(t *testing.T) {
	r := newRig(t, 1)
	r.pass(time.Minute)
	r.elect()
	r.pass(time.Second)
	_, err := r.StopRun("op", 1, r.clock)
	r.must(err)
	for waited := time.Duration(0); r.Orders().Open[0].StopAt == 0; waited += 200 * time.Millisecond {
		if waited > 2*timeline.CaughtUpAfter {
			t.Fatal("the stop has not been placed")
		}
		r.pass(200 * time.Millisecond)
		r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: int64(r.beamTime() - 10*time.Second)}})
	}
	if f := r.fills.Get(1); f.BoardsStopAt != f.TailFrom+10 || time.Duration(f.BoardsStopAt)*f.Block < r.beamTime() {
		t.Errorf("at %v the stop is %+v", r.beamTime(), f.StopRecord)
	}
}
