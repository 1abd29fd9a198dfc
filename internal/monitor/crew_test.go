package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestHeadroomIsShownAndItsAlarmNamesTheMachine(t *testing.T) {
	r := newRig(t)
	load := func(share float64) {
		r.dispatcher().loads = []model.Load{{Resource: model.ReadoutResource, Nodes: []string{"readout-1"}, Load: share}, {Resource: model.FarmResource, Load: 0.05}}
	}
	r.dispatcher().loads = []model.Load{{Resource: model.BufferResource}, {Resource: model.FarmResource}}
	if r.pass(5, nil); r.last.Bottleneck != nil {
		t.Errorf("before the dispatcher has measured anything, the bottleneck is %+v", r.last.Bottleneck)
	}
	load(0.1)
	r.pass(5, nil)
	load(1) // for a moment
	r.pass(1, nil)
	r.shows(takingData, view.Good)
	r.says(view.Of(r.last).Text(), "90%", "of a readout machine's speed (readout-1)", "farm      5%")
	for _, share := range []float64{0.95, 0.89, 0.91} {
		load(share)
		r.pass(4, nil)
		r.shows(takingData, view.Warning, "headroom_low")
	}
	r.pass(2, func() { r.dispatcher().Counter("events_unjudged").Add(100) })
	r.shows(takingData, view.Warning, "headroom_low", "parking_unjudged")
	r.recorded("headroom_low", "needs 95% of a readout machine's speed (readout-1)")
	r.recorded("parking_unjudged", "at fault: readout-1")
	r.nodes["readout-0"].down = true
	if r.pass(2, nil); r.last.Bottleneck != nil {
		t.Errorf("with nothing getting through, the bottleneck is %+v", r.last.Bottleneck)
	}
}

func TestANodeThatKeepsRestartingIsNamed(t *testing.T) {
	r := newRig(t)
	for range 3 {
		r.shows(takingData, view.Good)
		r.nodes["farm-2"].boot++
		r.pass(4, nil)
	}
	r.shows(takingData, view.Warning, "node_restarting")
	r.pass(120, nil)
	r.shows(takingData, view.Good)
	r.recorded("node_restarting", "3 times", "farm-2")
}

func TestBuildersThatWaitForAReadoutAreNotCalledSlow(t *testing.T) {
	r := newRig(t)
	r.nodes["readout-1"].down = true
	r.dispatcher().Gauge("builder_slow/farm-1").Set(1)
	r.pass(10, nil)
	r.nodes["readout-1"].down = false
	r.dispatcher().Gauge("builder_slow/farm-2").Set(1)
	if r.pass(10, nil); len(r.records("farm_slow")) > 0 {
		t.Errorf("the history has %+v", r.Alarms())
	}
}

func TestAnOldLossDoesNotHideANewDanger(t *testing.T) {
	r := newRig(t)
	r.ledger.Status.Storage.Gone = 2
	r.pass(1, nil)
	r.shows("Data has been lost", view.Critical, "data_destroyed")
	r.acknowledge("data_destroyed")
	r.pass(1, nil)
	r.shows(takingData+"; 2 segments were destroyed", view.Good, "data_destroyed")
	r.nodes["readout-1"].down = true
	r.pass(5, nil)
	r.shows("Data is at risk at readout-1; 2 segments were destroyed", view.Critical, "data_destroyed", "readout_silent")
}

// selecting has the lines z and d0 pass so many events a second, of which stage two saves half.
func (r *rig) selecting(z, d0 int64) func() {
	return func() {
		for name, counts := range map[string]map[int]int64{
			model.TallyEvents: {model.StageOneJudged: beamRate, model.StageOnePassed: z + d0, model.StageTwoJudged: z + d0, model.StageTwoSaved: (z + d0) / 2},
			model.TallyPassed: {0: z, 1: d0}, model.TallyReached: {0: z, 1: d0}, model.TallyFired: {0: z / 2, 1: d0 / 2},
		} {
			r.dispatcher().AddTally(telemetry.Labelled(name, "v"), counts)
		}
	}
}

func TestADeadOrHotLineRaisesAnAlarmThatOutlivesTheLeader(t *testing.T) {
	r := newRig(t)
	r.pass(30, r.selecting(20, 10))
	r.shows(takingData, view.Good)
	r.pass(10, r.selecting(0, 80))
	r.shows("Data is being lost at line z", view.Warning, "line_dead", lineHot)
	r.elect()
	r.pass(60, r.selecting(0, 80))
	r.shows("Data is being lost at line z", view.Warning, "line_dead", lineHot)
	r.recorded("line_dead", "Dead lines select nothing: z (usually ")
	r.recorded(lineHot, "d0 at ")

	r.acknowledge(lineHot)
	r.pass(10, r.selecting(20, 200))
	r.shows(takingData, view.Good, lineHot)
	r.nextRun()
	r.pass(20, r.selecting(20, 200))
	r.shows(takingData, view.Good)
}

func TestTheBannerSaysThatDataIsAtRiskIfALineThatWasAlwaysHotFallsSilent(t *testing.T) {
	r := newRig(t)
	r.pass(60, r.selecting(beamRate/5, 10))
	r.shows(takingData, view.Warning, lineHot)
	r.pass(9, r.selecting(0, 10))
	r.shows("Data is at risk at line z", view.Critical, "line_fell_silent")
	r.elect()
	r.nextRun()
	r.pass(60, r.selecting(0, 10))
	r.shows("Data is at risk at line z", view.Critical, "line_fell_silent")

	r.acknowledge("line_fell_silent")
	r.pass(1, r.selecting(0, 10))
	r.nextRun()
	r.pass(10, r.selecting(0, 10))
	r.shows(takingData, view.Good)
}

func TestAHotLineIsGivenNoRateWhileNothingIsJudged(t *testing.T) {
	o := &observation{Status: &model.Status{Run: &model.RunInfo{}}, lines: []model.LineRate{{Name: "d0", State: model.LineHot}}}
	if lineAlarms(o); len(o.raised) != 1 || o.raised[0].Message != "Hot lines pass too many events: d0" {
		t.Errorf("the alarms are %+v", o.raised)
	}
}

func TestAMaskStaysInTheBannerWithTheLinesThatItKills(t *testing.T) {
	r := newRig(t)
	r.pass(30, r.selecting(20, 10))
	r.nodes["readout-1"].down, r.ledger.Status.Masked = true, parcel.SetBelow(16).Minus(parcel.SetBelow(8))
	r.pass(10, r.selecting(20, 10))
	r.shows(takingData+", but no event counts as recorded; boards 8-15 masked", view.Warning, "readout_silent", "boards_masked")
	r.says(r.last.Alarms[0].Action, "Its boards are masked")
	r.pass(10, r.selecting(0, 10))
	r.shows("Data is being lost at boards 8-15, line z", view.Warning, "readout_silent", "boards_masked", "line_dead")
	r.says(view.BannerOf(r.last).Detail, "masked boards 8-15", "dead: z")
	r.pass(10, r.selecting(0, 0))
	r.nodes["readout-1"].down, r.ledger.Status.Masked = false, ""
	r.pass(2, r.selecting(0, 0))
	r.pass(10, r.selecting(20, 10))
	if r.shows(takingData, view.Good); len(r.records("menu_saves_nothing")) > 0 {
		t.Error("the menu is blamed for what the mask did")
	}
}

func TestABoardWhoseDataHasDiedIsNamedAndAQuietOneIsNot(t *testing.T) {
	sampling := func(r *rig, unchanged map[int]int64) func() {
		return func() {
			r.dispatcher().AddTally(model.TallySamples, map[int]int64{0: 40})
			r.dispatcher().AddTally(model.TallyUnchanged, unchanged)
		}
	}
	r := newRig(t)
	r.pass(20, sampling(r, map[int]int64{3: 38}))
	r.pass(3, sampling(r, map[int]int64{3: 40, 7: 40}))
	r.shows("Data is being lost at board 7", view.Warning, "board_stuck")
	r.elect()
	r.pass(3, sampling(r, map[int]int64{3: 38, 7: 40}))
	r.shows("Data is being lost at board 7", view.Warning, "board_stuck")
	r.pass(1, sampling(r, map[int]int64{3: 38}))
	r.shows(takingData, view.Good)

	r = newRig(t) // it was dead from the start
	r.pass(3, sampling(r, map[int]int64{7: 40}))
	r.shows("Data is being lost at board 7", view.Warning, "board_stuck")

	r, sparse := newRig(t), map[int]int64{}
	for board := 4; board < 16; board++ {
		sparse[board] = 40
	}
	r.pass(60, sampling(r, sparse))
	r.shows(takingData, view.Good)
}

func TestChanceMakesNoQuietBoardStuck(t *testing.T) {
	const boards, samples = 480, 40
	var c contents
	random, had := rand.New(rand.NewPCG(1, 2)), make([]bool, boards)
	for report := range 2000 {
		var unchanged telemetry.Tally
		for board := range had {
			var same int64
			for range samples {
				has := random.Float64() < 0.01
				if !has && !had[board] {
					same++
				}
				had[board] = has
			}
			unchanged = append(unchanged, int64(board), same)
		}
		c.hear(map[string]telemetry.Tally{model.TallySamples: {0, samples}, model.TallyUnchanged: unchanged}, boards)
		if stuck := c.stuck(""); len(stuck) > 0 {
			t.Fatalf("after %d reports, boards %v are stuck", report, stuck)
		}
	}
}

func TestWhatIsUsualIsLearntAfreshForAnotherDetector(t *testing.T) {
	r := newRig(t)
	r.pass(30, r.selecting(20, 10))
	r.nextRun()
	r.run().External = true
	r.pass(30, r.selecting(0, 60))
	r.shows(takingData, view.Good)
}

func TestControlsOwnAbsenceIsOneEntryAndBlamesNoNode(t *testing.T) {
	for name, returns := range map[string]func(*rig){"paused": func(*rig) {}, "killed": (*rig).elect} {
		r := newRig(t)
		r.now = r.now.Add(16 * time.Second)
		returns(r)
		r.ledger.Status.Storage = model.Storage{Unreachable: 5, UnderReplicated: 5}
		r.lookNow()
		r.ledger.Status.Storage = model.Storage{}
		r.pass(20, nil)
		if r.recorded("control_away", "away for 16 s"); len(r.Alarms()) != 1 {
			t.Errorf("%s: the history has %+v", name, r.Alarms())
		}
	}
}

func TestAnAcknowledgementStaysOnRecordWhenItsAlarmGetsWorse(t *testing.T) {
	r := newRig(t)
	r.nodes["farm-1"].down = true
	r.pass(5, nil)
	r.acknowledge("farm_silent")
	when := r.now
	r.nodes["farm-2"].down = true
	r.pass(5, nil)
	r.shows(takingData, view.Warning, "farm_silent")
	r.nodes["farm-1"].down = false
	r.pass(1, nil)
	r.elect()
	if got := r.recorded("farm_silent", "No word from farm-1, farm-2").Acknowledgements; len(got) != 1 || got[0].Who != "ada" || !got[0].Time.Equal(when) {
		t.Errorf("the acknowledgements are %+v", got)
	}
}

func TestTheBufferCountsDownToWhereParkingStopsAndOnlyWithABacklog(t *testing.T) {
	r := newRig(t)
	ledger := &r.ledger.Status
	ledger.Buffer.Bytes, ledger.Backlog.OldestOpenS = 1e9, 1
	for second := range 20 {
		ledger.Buffer.Fill = 0.001 * float64(second%7)
		r.pass(1, nil)
		r.says(view.Of(r.last).Text(), "steady")
	}
	ledger.Backlog.OldestOpenS = 40 // for events that wait in the spills
	for second := range 30 {
		ledger.Buffer.Fill = 0.001 * float64(second%3)
		if r.pass(1, nil); second > 10 {
			r.says(view.Of(r.last).Text(), "steady")
		}
	}
	ledger.Buffer.Fill = 0.3
	r.pass(24, func() {
		ledger.Buffer.Fill, ledger.Backlog.OldestOpenS = ledger.Buffer.Fill+0.01, ledger.Backlog.OldestOpenS+1
	})
	r.says(view.Of(r.last).Text(), "54.0%", "parking stops in 40 s")
}

func TestFiguresDescribeThePresentAndThisRun(t *testing.T) {
	r := newRig(t)
	measuring := func(stageNs, residenceUs, events int64) func() {
		return func() {
			r.dispatcher().Histogram("stage1_ns").Record(stageNs, events)
			r.dispatcher().Histogram("dimuon_mass_mev").Record(3097, 1)
			r.nodes["readout-0"].Histogram("residence_us").Record(residenceUs, events)
		}
	}
	r.pass(30, measuring(20, 1_900_000, 1e6))
	r.nextRun()
	r.lookNow()
	r.pass(3, measuring(400_000, 31, 1000))
	r.elect()
	r.pass(5, measuring(400_000, 31, 1000))
	s := r.last
	if got := fmt.Sprintf("%.4f %v %d", s.StageSeconds[0], s.Residence.Max, s.DimuonMeV.Count()); got != "0.0004 0.031 7" {
		t.Errorf("the time of stage one, the worst residence and the muon pairs are %s", got)
	}
}

func TestNoCollisionsAreMissedAfterABeamOfSetLength(t *testing.T) {
	o := spillingSite(&causes{}, 0)
	o.Rates.Known, o.Run.Start, o.Run.Beam = true, o.Time.Add(-time.Minute), []profile.Phase{{For: 2 * time.Minute, Rate: 1}}
	during := partiesOf(o, "no_collisions")
	o.raised, o.Run.Beam[0].For = nil, time.Minute/2
	if after := partiesOf(o, "no_collisions"); during != "[]" || after != "not raised" {
		t.Errorf("during the beam: %s; after it: %s", during, after)
	}
}

func TestAnAlgorithmThatIsOnlySlowHasNotFailed(t *testing.T) {
	r := newRig(t)
	slow := Failing{InForce: true}
	slow.Algorithm, slow.Unconfirmed = "muons", true
	r.ledger.Failing = []Failing{slow}
	r.pass(1, nil)
	r.shows(takingData, view.Warning, "algorithm_slow")
}

func TestControlsAbsenceIsNoAllClear(t *testing.T) {
	for name, returns := range map[string]func(*rig){"paused": func(*rig) {}, "killed": (*rig).elect} {
		r := newRig(t)
		r.ledger.Status.Storage.UnderReplicated = 5
		r.pass(5, nil)
		r.now = r.now.Add(16 * time.Second)
		returns(r)
		r.lookNow()
		if !slices.ContainsFunc(r.last.Alarms, func(a model.Alarm) bool { return a.Name == "under_replicated" }) {
			t.Errorf("%s: copies are still missing, and the alarms are %+v", name, r.last.Alarms)
		}
	}
}

func TestReadoutsThatAreFetchedLastAreNamed(t *testing.T) {
	r := newRig(t)
	r.dispatcher().Gauge("readout_fetched_last/readout-1").Set(1)
	r.pass(3, nil)
	r.shows(takingData, view.Warning, "fetching_last")
	r.recorded("fetching_last", "The boards of readout-1 are fetched only")
}
