package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAShortFarmNamesItsDearestAlgorithm(t *testing.T) {
	r := newRig(t)
	r.setOnFarm(model.ProcessorsBusy, 1)
	r.dispatcher().loads = []model.Load{{Resource: model.FarmResource, Load: 1.3}}
	r.pass(7, func() {
		for name, ns := range map[string]int64{
			"judging_ns": 4e9, "algorithm_ns/muons": 1e9, "algorithm_ns/model": 3e9, "line_ns/exotic": 2e9, "line_ns/z": 1e9, "owner_ns/Bo": 2e9,
		} {
			r.dispatcher().AddTally(name, map[int]int64{0: ns})
		}
	})
	r.recorded("headroom_low")
	r.says(r.last.Alarms[0].Message, "algorithm model takes 75% of the time for judging, and line exotic 50%")
	r.says(view.Of(r.last).Text(), "Judging takes 4 cores", "model 75%  exotic 50%  Bo 50%")
}

func TestALedgerThatContradictsItselfRaisesAnAlarm(t *testing.T) {
	r := newRig(t)
	r.ledger.Contradiction = "the ledger contradicts itself: block 3 of fill 1 has no record"
	r.pass(1, nil)
	r.recorded("ledger_inconsistent")
	r.says(r.last.Alarms[0].Message, "block 3 of fill 1 has no record")
}

func TestAMisreadMenuRaisesAnAlarmWhileItIsInForce(t *testing.T) {
	r := newRig(t)
	r.ledger.MenuWarning = "menu v ignores `// 2`"
	r.pass(1, nil)
	r.shows(takingData, view.Warning, "menu_misread")
	r.says(r.last.Alarms[0].Message, "ignores `// 2`")
	r.ledger.MenuWarning = ""
	r.pass(10, nil)
	r.shows(takingData, view.Good)
}
