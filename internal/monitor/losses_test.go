package monitor

import (
	"fmt"
	"math"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestARunsLossesHoldThroughElectionsAndRestartsUntilTheLedgerKnowsBetter(t *testing.T) {
	r := newRig(t)
	want := func(when string, dead, incomplete uint64) {
		t.Helper()
		s, events := r.last, float64(r.run().IDs.Len())
		if s.DeadTimeEvents != dead || s.IncompleteEvents != incomplete || math.Abs(s.LiveTime.Run-(1-float64(dead+incomplete)/events)) > 1e-9 {
			t.Errorf("%s: %d dead, %d incomplete, live time %v", when, s.DeadTimeEvents, s.IncompleteEvents, s.LiveTime.Run)
		}
	}
	r.closes = false
	first := nodeapi.BlockLoss{Block: r.block(), Dead: ids.Set{{First: 12_000, End: 12_300}}}
	first.Report(r.dispatcher().Set, 1)
	first.Report(r.dispatcher().Set, 7)
	r.pass(1, func() { r.spoil(40, "3") })
	want("before any block closes", 300, 40)
	r.pass(1, func() { first.Report(r.nodes["farm-1"].Set, 1) })
	want("when another dispatcher names the same dead time", 300, 40)
	r.elect()
	r.lookNow()
	want("under a leader that has heard nobody", 300, 40)
	r.pass(1, func() { r.spoil(10, "3") })
	want("once it has", 300, 50)
	r.dispatcher().Set, r.dispatcher().boot = telemetry.NewSet(), 2
	r.pass(1, func() { r.lose(20); r.spoil(5, "3") })
	want("after a restart", 320, 55)

	r.run().Complete, r.run().Totals = 13, model.Totals{DeadTime: 100, Incomplete: 10}
	r.pass(5, nil)
	want("with some blocks closed", 320, 55)
	r.closes, r.run().Totals = true, model.Totals{DeadTime: 310, Incomplete: 52}
	r.pass(1, nil)
	want("with all of them closed", 310, 52)
}

func TestAHeartbeatThatIsSentAgainCountsOnce(t *testing.T) {
	r := newRig(t)
	r.spoil(40, "3")
	beat := nodeapi.Heartbeat{Node: r.site.Nodes[2], Metrics: r.dispatcher().Report(), ClockNs: r.now.UnixNano() + 1}
	for _, again := range []func(){func() {}, func() {}, func() { r.now = r.now.Add(time.Second); r.elect() }} {
		again()
		r.Hear(beat, r.now)
		if r.lookNow(); r.last.IncompleteEvents != 40 {
			t.Fatalf("%d events are incomplete", r.last.IncompleteEvents)
		}
	}
}

func TestLiveTimeCountsBothLossesAndNoOldRate(t *testing.T) {
	r := newRig(t)
	r.pass(5, func() { r.lose(200); r.spoil(500, "3"); r.dispatcher().Counter("stream_prescaled/charm").Add(30) })
	if s := r.last; math.Abs(s.LiveTime.Now-0.4) > 1e-9 || s.Rates.Prescaled["charm"] != 30 || !s.Rates.Known {
		t.Errorf("live time is %v, with the rates %+v", s.LiveTime.Now, s.Rates)
	}
	for _, n := range r.nodes {
		n.down = true
	}
	if r.pass(2, nil); r.last.Rates.Known || r.last.Rates.Input+r.last.Rates.Prescaled["charm"] != 0 {
		t.Errorf("two seconds after the last report the rates are %+v", r.last.Rates)
	}
	r = newRig(t)
	r.elect()
	for _, want := range []bool{false, false, true} {
		if r.pass(1, nil); r.last.Rates.Known != want {
			t.Errorf("under a new leader, whether the rates are known is %v", !want)
		}
	}
}

func TestTheHistoryKeepsALossesWorstMomentAndTheLedgersTotal(t *testing.T) {
	r := newRig(t)
	r.closes = false
	r.pass(17, func() { r.spoil(beamRate, "7") })
	r.shows("Data is being lost at board 7: live time 0%", view.Critical, "incomplete")
	r.says(view.BannerOf(r.last).Detail, "17,000 events are lost")
	r.pass(4, func() { r.spoil(16, "7") })
	r.pass(30, nil)
	r.recorded("incomplete", "100% of events are incomplete", "17,064 events are lost")
	r.elect()
	r.closes, r.run().Totals.Incomplete = true, 17_100
	r.pass(1, nil)
	r.elect()
	r.pass(3, nil)
	r.recorded("incomplete", "100% of events are incomplete", "17,100 events are lost")
	r.shows(takingData+"; run 1 has lost 17,100 events", view.Warning, eventsLost)
}

func TestPrescalesDropsGrowWhileStageTwoIsHeldAndStayOnRecord(t *testing.T) {
	r := newRig(t)
	r.closes, r.ledger.Status.Backlog = false, model.Backlog{Held: true, Segments: 1}
	drop := func(level float64, events uint64) func() {
		return func() {
			r.dispatcher().Gauge("prescale_level").Set(level)
			r.dispatcher().Counter("stream_prescaled/charm").Add(int64(events))
			nodeapi.BlockLoss{Block: r.block(), Prescaled: map[string]uint64{"charm": events}}.Report(r.dispatcher().Set, 1)
		}
	}
	r.pass(10, drop(11, 800))
	r.pass(6, drop(11, 0))
	r.shows("Data is being lost because of the hold on stage two", view.Warning, "prescaled", "stage2_held")
	if streams := view.Of(r.last).Streams; streams[0].Dropped != "8,000" {
		t.Errorf("the streams are %+v", streams)
	}
	r.pass(1, drop(0, 7))
	r.closes, r.ledger.Status.Backlog, r.run().Totals.Prescaled = true, model.Backlog{}, map[string]uint64{"charm": 8007}
	r.pass(20, nil)
	r.recorded("prescaled", "level 11 of 11; they drop 800 Hz of charm", "8,007 events are lost")
	r.shows(takingData+"; prescales have dropped 8,007 events", view.Warning, eventsLost)

	r.nextRun()
	r.pass(20, nil)
	r.shows(takingData, view.Warning, eventsLost) // nobody has acknowledged it
	r.says(view.BannerOf(r.last).Detail, "Run 1 has lost", "8,007 of charm")
	past := r.Past(time.Hour, r.now)
	past.Runs = r.runs[:1]
	r.says(fmt.Sprint(view.PastOf(past).Log), "0 dead, 0 incomplete; prescales dropped 8,007 of charm")
	r.acknowledge(eventsLost)
	r.pass(1, nil)
	r.shows(takingData, view.Good)
}

func TestALossBelongsToTheRunOfItsBlock(t *testing.T) {
	r := newRig(t)
	r.closes = false
	r.nextRun()
	r.runs[0].Ended, r.runs[0].Blocks = false, 11 // the ledger has yet to hear of its last block
	r.pass(1, func() {
		nodeapi.BlockLoss{Block: r.block() - 1, Incomplete: 30}.Report(r.dispatcher().Set, 1)
		r.lose(5)
	})
	if got := r.Past(time.Hour, r.now).Losses; fmt.Sprint(got[1], got[2]) != fmt.Sprint(model.Losses{Incomplete: 30}, model.Losses{DeadTime: 5}) {
		t.Errorf("the runs have lost %+v", got)
	}
}

func TestALossThatIsCountedBeforeItsRateShowsIsInItsAlarmsTotal(t *testing.T) {
	r := newRig(t)
	r.closes = false
	r.pass(1, func() { nodeapi.BlockLoss{Block: r.block(), Incomplete: 200}.Report(r.dispatcher().Set, 1) })
	r.pass(1, func() { r.spoil(beamRate, "7") })
	r.recorded("incomplete", "1,200 events are lost")
}

func TestDeadTimeShowsWhileTheDispatcherIsCutOffFromControl(t *testing.T) {
	r := newRig(t)
	r.dispatcher().down = true
	r.pass(6, func() { r.nodes["readout-0"].Counter("dead_time_events").Add(500) })
	r.shows("Data is being lost at farm-0: live time 50%", view.Critical, "dead_time", "farm_silent")
}

func TestStrayFragmentsMakeOneStandingNotice(t *testing.T) {
	r := newRig(t)
	for stray := range 20 {
		r.spoil(1, fmt.Sprint(stray%16))
		r.run().Totals.Incomplete++
		if r.pass(1, nil); stray == 0 {
			r.says(r.last.Alarms[0].Message, "lack board 0")
			r.acknowledge(eventsLost)
		}
		r.pass(14, nil)
	}
	r.shows(takingData+"; run 1 has lost 20 events", view.Good, eventsLost)
	if all := r.Alarms(); len(all) != 1 {
		t.Errorf("the history has %+v", all)
	}
}

func TestADeadReadoutLosesDataOnceItsRingIsFull(t *testing.T) {
	r := newRig(t)
	r.closes, r.nodes["readout-1"].down = false, true
	r.dispatcher().Gauge("readout_awaited/readout-1").Set(1)
	filled := r.block() + 6
	r.pass(5, nil)
	r.shows("Data is at risk at readout-1", view.Critical, "readout_silent", "readout_awaited")
	r.pass(20, nil)
	r.shows("Data is being lost at readout-1: live time 0%", view.Critical, "readout_silent", "readout_awaited", "readout_overflowing")
	r.says(view.BannerOf(r.last).Detail, "about 19,000 events lack boards 8-15")
	r.says(view.Of(r.last).Text(), "48.6% in this run: 0 dead, 0 incomplete, and about 19,000 not yet counted")

	r.nodes["readout-1"].down = false
	r.dispatcher().Gauge("readout_awaited/readout-1").Set(0)
	r.pass(1, func() {
		r.dispatcher().Counter("events_incomplete").Add(19_000)
		nodeapi.BlockLoss{Block: filled, Incomplete: 19_000}.Report(r.dispatcher().Set, 1)
	})
	if got := r.recorded("incomplete", "19,000 events are lost").Since; !got.Equal(r.run().Start.Add(time.Duration(filled) * time.Second)) {
		t.Errorf("the loss is dated %v before the readout's return", r.now.Sub(got))
	}
}

func TestAReadoutThatHoldsUpAStopOrIsOnlyUnheardLosesNothing(t *testing.T) {
	r := newRig(t)
	r.nodes["readout-1"].down = true
	r.pass(25, nil) // the dispatcher still hears it
	r.shows("Data is at risk at readout-1", view.Critical, "readout_silent")

	r = newRig(t)
	r.nodes["readout-1"].down = true
	r.dispatcher().Gauge("readout_awaited/readout-1").Set(1)
	r.pass(2, nil)
	r.run().Stop = true
	r.pass(25, nil)
	r.shows("Stopping, waits for readout-1", view.Critical, "readout_silent", "readout_awaited")
	r.nodes["readout-1"].down, r.run().Ended = false, true
	r.nodes["readout-1"].Counter("dead_time_events").Add(20_185) // which came after the stop
	r.dispatcher().Gauge("readout_awaited/readout-1").Set(0)
	r.pass(15, nil)
	r.shows("No run in progress", view.Idle)
	for _, a := range r.Alarms() {
		if a.Losing || a.Name == eventsLost {
			t.Errorf("the history has %+v", a)
		}
	}
}

func TestAStopDuringAReadoutsOutageKeepsTheLossInTheBanner(t *testing.T) {
	r := newRig(t)
	r.closes, r.nodes["readout-1"].down = false, true
	r.dispatcher().Gauge("readout_awaited/readout-1").Set(1)
	r.pass(25, nil)
	r.run().Stop = true
	for range 2 {
		r.pass(15, nil)
		r.shows("Stopping, waits for readout-1; about 19,000 lost events are not yet counted", view.Critical, "readout_silent", "readout_awaited")
		r.elect()
	}

	r.nodes["readout-1"].down, r.run().Ended = false, true
	r.dispatcher().Gauge("readout_awaited/readout-1").Set(0)
	nodeapi.BlockLoss{Block: 18, Incomplete: 19_020}.Report(r.dispatcher().Set, 1)
	r.pass(5, nil)
	r.shows("Draining; run 1 has lost 19,020 events", view.Warning, eventsLost)
}
