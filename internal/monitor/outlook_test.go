package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAHoldIsAnnouncedFromItsFirstSecondsUntilParkingStops(t *testing.T) {
	r := newRig(t)
	ledger := &r.ledger.Status
	ledger.Buffer = model.Buffer{Bytes: 1e9, Fill: 0.03}
	r.pass(12, nil)
	ledger.Backlog = model.Backlog{Held: true, Segments: 1}
	r.pass(2, func() { ledger.Buffer.Fill += 0.12 })
	r.shows(takingData, view.Warning, "buffer_filling", "stage2_held")
	r.says(r.last.Alarms[0].Message, "27% full, and at this pace prescales begin in 2.75 s")

	ledger.Buffer.Fill = 0.9397
	r.dispatcher().Gauge("prescale_level").Set(11)
	r.dispatcher().loads = []model.Load{{Resource: model.FarmResource, Load: 0.5}}
	r.pass(5, func() { r.lose(beamRate); r.nodes["readout-0"].Counter("spilled_events").Add(beamRate) })
	r.says(view.Of(r.last).Text(), "1 GB, parking has stopped", "1 segment to judge")
	if headroom := view.Trends(r.last)["headroom"]; headroom != 0 {
		t.Errorf("at the top level the headroom is %v", headroom)
	}
	r.shows("Data is being lost because of the hold on stage two: live time 0%", view.Critical, "dead_time", "buffer_full", "prescaled", "spilling", "stage2_held")
	for _, a := range r.last.Alarms {
		r.says(a.Name+": "+a.Action, "kestrel stage2 resume")
	}
}

func TestAnOverloadSaysHowMuchIsNeeded(t *testing.T) {
	r := newRig(t)
	r.setOnFarm(model.ProcessorsBusy, 1)
	r.dispatcher().loads = []model.Load{{Resource: model.BufferResource, Load: 1}, {Resource: model.FarmResource, Load: 1, Overload: 4}}
	r.pass(5, nil)
	r.recorded("headroom_low", "needs 500% of the farm's time")
}

func TestALineIsNotCalledDeadUnderARepairedMenu(t *testing.T) {
	r := newRig(t)
	passing := func(z int64) func() {
		return func() {
			r.dispatcher().AddTally(model.TallyEvents+"/"+r.ledger.InForce.Version, map[int]int64{model.StageOneJudged: beamRate, model.StageOnePassed: 20 + z})
			r.dispatcher().AddTally(model.TallyPassed+"/"+r.ledger.InForce.Version, map[int]int64{0: z, 1: 20})
		}
	}
	r.pass(30, passing(10))
	r.pass(30, passing(0))
	r.shows("Data is being lost at line z", view.Warning, "line_dead")
	r.ledger.InForce.Version = "repaired"
	r.pass(1, nil) // no event has been judged under it yet
	r.shows(takingData, view.Good)
	r.pass(5, passing(0)) // the repair has failed
	r.shows("Data is being lost at line z", view.Warning, "line_dead")
}
