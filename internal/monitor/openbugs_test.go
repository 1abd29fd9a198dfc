package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestAnAlarmNamesWorkersThatKeepDying(t *testing.T) {
	r := newRig(t)
	r.pass(120, func() { r.nodes["farm-1"].Counter("judge_deaths").Add(1) })
	openbug.Expect(t, len(r.last.Alarms) == 0, "U5: no alarm tells of workers that keep dying")
}
