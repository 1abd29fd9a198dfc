package monitor

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

// setOnFarm sets a gauge on every farm node.
func (r *rig) setOnFarm(gauge string, value float64) {
	for i := range 3 {
		r.nodes[fmt.Sprint("farm-", i)].Gauge(gauge).Set(value)
	}
}

// waiting has a stage wait for its workers for a share of each second, on every farm node.
func (r *rig) waiting(counter string, share float64) func() {
	return func() {
		for i := range 3 {
			r.nodes[fmt.Sprint("farm-", i)].Counter(counter).Add(int64(share * 1e6))
		}
	}
}

// blames demands that the alarms are raised, and name just these parties.
func (r *rig) blames(parties string, alarms ...string) {
	r.Helper()
	o := observation{raised: r.last.Alarms}
	for _, name := range alarms {
		if got := fmt.Sprint(o.partiesOf(name)); got != parties || len(r.records(name)) == 0 {
			r.Errorf("%s names %s and not %s, among %+v", name, got, parties, r.last.Alarms)
		}
	}
}

func TestTheFarmIsNamedOnlyIfItsProcessorsAreBusy(t *testing.T) {
	const farm, nobody = "[the farm nodes]", "[]"
	for name, c := range map[string]struct {
		each func(*rig)
		want string
	}{
		"every readout's link is full":     {func(r *rig) { r.setOnFarm(model.ProcessorsBusy, 0.2); r.waiting(model.StageOneWaitedUs, 0.1)() }, nobody},
		"the farm runs an earlier program": {func(*rig) {}, nobody},
		"only one node is busy":            {func(r *rig) { r.dispatcher().Gauge(model.ProcessorsBusy).Set(1) }, nobody},
		"only stage two is busy":           {func(r *rig) { r.waiting(model.StageTwoWaitedUs, 1)() }, nobody},
		"a readout starves on the same processors": {func(r *rig) {
			r.setOnFarm(model.ProcessorsBusy, 1)
			r.nodes["readout-1"].Gauge(model.HeldUp).Set(1)
		}, nobody},
		"its machines are busy":              {func(r *rig) { r.setOnFarm(model.ProcessorsBusy, 0.97) }, farm},
		"its few workers are busy":           {func(r *rig) { r.waiting(model.StageOneWaitedUs, 0.8)() }, farm},
		"its processes are not let run much": {func(r *rig) { r.setOnFarm(model.HeldUp, 1) }, farm},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.dispatcher().loads = []model.Load{{Resource: model.FarmResource, Load: 1, Overload: 0.9}}
			r.pass(8, func() {
				c.each(r)
				r.lose(100)
				r.dispatcher().Counter("events_unjudged").Add(100)
			})
			r.blames(c.want, "dead_time", "headroom_low", "parking_unjudged")
			text := view.Of(r.last).Text()
			if strings.Contains(text, "cause is unknown") != (c.want == nobody) || strings.Contains(text, "Add farm nodes") != (c.want == farm) ||
				strings.Contains(text, "the farm's time") != (c.want == farm) {
				t.Errorf("the status is:\n%s", text)
			}
		})
	}
}

func TestAShortFarmStaysNamedOncePrescalesHaveRelievedIt(t *testing.T) {
	r := newRig(t)
	short := func(load float64) { r.dispatcher().loads = []model.Load{{Resource: model.FarmResource, Load: load}} }
	short(1)
	r.pass(5, r.waiting(model.StageOneWaitedUs, 1))
	r.pass(60, nil)
	r.blames("[the farm nodes]", "headroom_low")
	short(0.3)
	r.pass(10, nil)
	short(1)
	r.pass(10, nil)
	r.blames("[]", "headroom_low")
}

func TestAFarmThatIsKeptFromRunningCannotBlameTheStores(t *testing.T) {
	r := newRig(t)
	r.setOnFarm(model.HeldUp, 1)
	r.dispatcher().loads = []model.Load{{Resource: model.StoresResource, Load: 1}}
	r.pass(8, func() { r.lose(100) })
	r.blames("[]", "dead_time")
}

func TestABacklogIsLaidOnTheFarmOnlyIfStageTwoWaitsForItsWorkers(t *testing.T) {
	for share, want := range map[float64]string{0.1: "[]", 0.9: "[the farm nodes]"} {
		r := newRig(t)
		r.ledger.Status.Buffer.Fill = 0.7
		r.pass(8, r.waiting(model.StageTwoWaitedUs, share))
		r.blames(want, "buffer_high")
	}
}

func TestAnAlarmThatNamesADeadFarmDoesNotCallTheCauseUnknown(t *testing.T) {
	r := newRig(t)
	r.nodes["readout-0"].loads = []model.Load{{Resource: model.FarmResource, Load: 1}}
	for i := range 3 {
		r.nodes[fmt.Sprint("farm-", i)].down = true
	}
	r.pass(8, nil)
	r.blames("[farm-0 farm-1 farm-2]", "headroom_low")
	if text := view.AtItsWorst(r.recorded("headroom_low")); strings.Contains(text, "unknown") {
		t.Errorf("the alarm says: %s", text)
	}
}
