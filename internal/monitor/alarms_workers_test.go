package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/monitor/failures"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAnAlarmNamesWorkersThatKeepDying(t *testing.T) {
	r := newRig(t)
	r.nodes["farm-1"].Counter(model.CrashedChildren).Add(20)
	r.pass(20, nil)
	r.shows(takingData, view.Good) // one stroke may end them all
	for range 2 {
		r.nodes["farm-1"].Counter(model.CrashedChildren).Add(1)
		r.pass(20, nil)
	}
	r.shows(takingData, view.Warning, "workers_dying")
	r.recorded("workers_dying", "farm-1")
	r.pass(120, nil)
	r.shows(takingData, view.Good)
}

func TestDeathsThatEventsExplainAreNotLaidToTheWorkers(t *testing.T) {
	r := newRig(t)
	for range 30 {
		r.nodes["farm-1"].Counter(model.CrashedChildren).Add(1)
		r.pass(2, nil)
		r.nodes["farm-2"].Counter(model.AlgorithmFatal + "/trap@v").Add(1)
	}
	if got := r.records("workers_dying"); len(got) > 0 {
		t.Errorf("the history has %+v", got)
	}
}

func TestAnAlarmNamesWorkersThatSpin(t *testing.T) {
	r := newRig(t)
	r.pass(5, func() { r.nodes["farm-2"].Counter(model.SpinningChildren).Add(1) })
	r.shows(takingData, view.Warning, "workers_spinning")
	r.recorded("workers_spinning", "farm-2")
	r.pass(20, nil)
	r.shows(takingData, view.Good)
}

func TestAnAlgorithmWhoseWorkersCrashIsNotCalledSlow(t *testing.T) {
	r := newRig(t)
	r.ledger.Failing = []Failing{{Failing: failures.Failing{Algorithm: "muons", Unconfirmed: true, Crashes: true}}}
	r.pass(5, nil)
	r.shows(takingData, view.Good)
}
