package monitor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// fillIs demands the newest fill's row, with its cells divided by bars.
func (r *rig) fillIs(when, want string) {
	r.Helper()
	if got := strings.Join(view.Of(r.last).Fills[0].Cells(), "|"); got != want {
		r.Errorf("%s, the fill's row is\n%s, and not\n%s", when, got, want)
	}
}

func TestAFillsShareHoldsAcrossRunsAndLeadersAndIsExactOnlyOnceDrained(t *testing.T) {
	r := newRig(t)
	r.closes = false
	r.pass(4, nil)
	r.ledger.Status.Masked = parcel.SetOf(3)
	covered := r.block() - 4 // the mask reaches back to events that were waiting
	nodeapi.BlockLoss{Block: covered, Masked: 4000}.Report(r.dispatcher().Set, 1)
	r.pass(4, func() { nodeapi.BlockLoss{Block: r.block(), Masked: beamRate}.Report(r.dispatcher().Set, 1) })
	r.ledger.Status.Masked = ""
	r.pass(20, nil)
	r.fillIs("after a mask", "1|80%|40,000|0|0|8,000 (20%)|0|0|estimated")
	r.shows(takingData+"; 8,000 events were taken with boards masked", view.Good)
	r.says(view.Of(r.last).Text(), "about 80% in this run: 0 dead, 0 incomplete, 8,000 masked")
	if got := r.recorded(boardsMasked, "8,000 events").Since; !got.Equal(r.run().Start.Add(time.Duration(covered) * time.Second)) {
		t.Errorf("the mask is dated %v into the run", got.Sub(r.run().Start))
	}

	r.nextRun()
	r.pass(5, func() { r.lose(400) })
	r.elect()
	r.pass(5, nil)
	r.fillIs("in the next run, under a new leader", "1 (runs 1 to 2)|80%|50,000|2,000 (4%)|0|8,000 (16%)|0|0|estimated")

	charm := func(events uint64) map[string]uint64 { return map[string]uint64{"charm": events} }
	r.runs[0].Totals = model.Totals{Rejected: 40_000, Masked: 8500, Unmasked: 31_500, Prescaled: charm(7), Unexamined: charm(30), UnexaminedEarly: charm(20)}
	r.runs[1].Totals = model.Totals{Rejected: 8000, Unmasked: 8000, DeadTime: 2000}
	r.closes, r.run().Ended = true, true
	r.pass(3, nil)
	r.acknowledge(eventsLost) // after which the first run is no longer followed
	r.pass(1, nil)
	r.fillIs("once drained", "1 (runs 1 to 2)|79%|50,000|2,000 (4%)|0|8,500 (17%)|7 of charm|30 of charm|exact")

	r.runs[0].Totals.Masked, r.runs[0].Totals.Unmasked = 0, 0
	if r.pass(1, nil); r.last.Fills[0].Exact {
		t.Error("sums that an earlier version stored without their masks count as exact")
	}
}

func TestALastingMaskDoesNotKeepTheLedgerFromCorrectingOtherLosses(t *testing.T) {
	r := newRig(t)
	r.lose(300)
	r.pass(5, func() { nodeapi.BlockLoss{Block: r.block(), Masked: 700}.Report(r.dispatcher().Set, 1) })
	if r.last.DeadTimeEvents != 0 || r.last.MaskedEvents != 3500 {
		t.Errorf("the ledger has closed the block with no dead time, and the status has %+v", r.last.Losses())
	}
}

func TestTheEstimateOfADeadReadoutsLossNeverFalls(t *testing.T) {
	r := newRig(t)
	r.closes, r.nodes["readout-1"].down = false, true
	r.dispatcher().Gauge("readout_awaited/readout-1").Set(1)
	r.nodes["readout-0"].Gauge("spill_fill").Set(0.4)
	r.pass(20, nil)
	want := uint64(14_000)
	check := func(when string) {
		t.Helper()
		if f := r.last.Fills[0]; f.Unrecorded()+f.Uncounted != want {
			t.Fatalf("%s, the fill has lost %d and %d, and not %d", when, f.Unrecorded(), f.Uncounted, want)
		}
	}
	check("while events wait")
	r.dispatcher().Gauge("readout_awaited/readout-1").Set(0)
	r.dispatcher().Gauge("readout_skipped/readout-1").Set(1)
	for second := range 12 {
		if second == 6 {
			r.elect()
		}
		r.pass(1, func() { r.spoil(beamRate, "8") })
		want += beamRate
		check(fmt.Sprint(second, " s after the spills filled"))
	}
	r.nodes["readout-1"].down = false // and its feeder sends the rest again
	r.nodes["readout-0"].Gauge("spill_fill").Set(0)
	r.pass(4, nil)
	want = 12_000
	check("once all is built")
}

func TestALossWhileControlIsAwayIsInTheHistoryAtItsTime(t *testing.T) {
	for _, closedFirst := range []bool{false, true} {
		r := newRig(t)
		began := r.now.Add(8 * time.Second)
		for block := range uint64(6) {
			nodeapi.BlockLoss{Block: r.block() + 8 + block, Incomplete: beamRate}.Report(r.dispatcher().Set, 1)
		}
		totals := model.Totals{Incomplete: 6000, Unexamined: map[string]uint64{"charm": 50}, UnexaminedEarly: map[string]uint64{"charm": 50}}
		if r.now, r.closes = r.now.Add(18*time.Second), closedFirst; closedFirst {
			r.run().Totals = totals
		}
		r.elect()
		r.lookNow()
		r.pass(2, nil)
		r.closes, r.run().Totals = true, totals
		r.pass(20, nil)
		if got := r.recorded("incomplete", "6,000 events are lost"); !got.Since.Equal(began) || got.Ended.Sub(began) != 6*time.Second {
			t.Errorf("the loss is dated from %v to %v after its true start", got.Since.Sub(began), got.Ended.Sub(began))
		}
		r.recorded("prescaled", "50 are unexamined") // which no node has reported
		r.says(r.last.Alarms[0].Message, "unexamined 50 of charm")
	}
}

func TestEventsUnderAMaskAreNotCalledRecordedBeforeTheNodesReportThem(t *testing.T) {
	r := newRig(t)
	r.closes, r.ledger.Status.Masked = false, parcel.SetOf(3)
	r.run().Masks = []model.MaskChange{{Boards: parcel.SetOf(3)}}
	r.pass(1, func() { nodeapi.BlockLoss{Block: r.block(), Masked: 12 * beamRate}.Report(r.dispatcher().Set, 1) })
	if fill := r.last.Fills[0]; fill.Recorded != 0 || r.last.LiveTime.Run != 0 {
		t.Errorf("the run's live time is %v, and the fill is %+v", r.last.LiveTime.Run, fill)
	}
}

func TestTheBannerIsNotGreenWhileNothingCountsAsRecorded(t *testing.T) {
	r := newRig(t)
	r.ledger.Status.Masked, r.run().Masks = parcel.SetOf(3), []model.MaskChange{{Boards: parcel.SetOf(3)}}
	r.pass(2, nil)
	r.acknowledge(boardsMasked)
	r.pass(1, nil)
	r.shows(takingData+", but no event counts as recorded; board 3 masked", view.Warning, boardsMasked)
	if r.last.Fills[0].Recorded != 0 {
		t.Errorf("the fill is %+v", r.last.Fills[0])
	}
	r.ledger.Status.Masked = ""
	r.pass(20, nil)
	r.shows(takingData, view.Good)
}
