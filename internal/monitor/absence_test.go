package monitor

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestHeartbeatsThatWaitedForControlGiveNoImpossibleRate(t *testing.T) {
	for _, apart := range []time.Duration{time.Second, 10 * time.Second} {
		r := newRig(t)
		var waiting []nodeapi.Heartbeat
		for range 30 * time.Second / apart {
			r.now = r.now.Add(apart)
			for _, n := range r.site.Of(site.Readout) {
				node := r.nodes[n.Name()]
				node.Counter("events_in").Add(beamRate * int64(apart/time.Second))
				waiting = append(waiting, nodeapi.Heartbeat{Node: n, Ready: true, Metrics: node.Report(), ClockNs: r.now.UnixNano()})
			}
		}
		for _, beat := range waiting {
			r.Hear(beat, r.now)
		}
		for range 4 {
			if r.pass(1, nil); r.last.Rates.Known && r.last.Rates.Input != beamRate || r.last.Rates.Input > beamRate {
				t.Fatalf("with heartbeats %v apart, the rate is %v", apart, r.last.Rates.Input)
			}
		}
	}
}

func TestAnAlarmThatClearedBeforeControlWasAwayIsNotMergedWithALaterOne(t *testing.T) {
	r := newRig(t)
	for _, held := range []bool{true, false} {
		r.ledger.Status.Backlog.Held = held
		r.pass(2, nil)
	}
	r.now, r.ledger.Status.Backlog.Held = r.now.Add(30*time.Second), true
	r.pass(2, nil)
	if records := r.records("stage2_held"); len(records) != 2 {
		t.Errorf("the history has %+v", records)
	}
}

func TestTheCrewIsToldToBringBackAFarmThatIsAllSilent(t *testing.T) {
	r := newRig(t)
	for _, n := range r.site.Of(site.Farm) {
		r.nodes[n.Name()].down = true
	}
	r.pass(7, nil)
	at := slices.IndexFunc(r.last.Alarms, func(a model.Alarm) bool { return a.Name == "farm_silent" })
	r.says(r.last.Alarms[at].Action, "No event is built", "Bring them back")
}

func TestALossWhileControlIsAwayNamesItsBoard(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		r := newRig(t)
		r.closes = false
		for second := range 18 {
			if r.now = r.now.Add(time.Second); second < 6 {
				r.spoil(beamRate, "7")
				r.spoil(1, "2")
			}
			nodeapi.Heartbeat{Metrics: r.dispatcher().Report()}.PutOffLosses(r.dispatcher().Set)
		}
		if restarted {
			r.elect()
		}
		r.lookNow()
		r.pass(20, nil)
		r.says(r.last.Alarms[0].Message, "Most of the incomplete ones lack board 7")
		r.recorded("incomplete", "were away", "(at fault: board 7)", "6,006 events are lost")
	}
}
