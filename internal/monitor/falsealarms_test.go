package monitor

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAnUnprovedAllClearIsNotCountedAsMissingCopies(t *testing.T) {
	r := newRig(t)
	r.ledger.Status.Storage = model.Storage{UnderReplicated: 1, Unchecked: 1, Unproved: 1}
	r.pass(2, nil)
	if a := r.last.Alarms[0]; a.Name != "under_replicated" || !strings.Contains(a.Message, "yet to confirm") || strings.Contains(a.Message, "1 segment") {
		t.Errorf("the alarm is %+v", a)
	}
	r.ledger.Status.Storage.UnderReplicated = 4
	r.pass(1, nil)
	r.says(r.last.Alarms[0].Message, "3 segments are not on two racks")
}

func TestTwoProcessesUnderOneNameAreNotANodeThatKeepsRestarting(t *testing.T) {
	r := newRig(t)
	node := r.nodes["control-0"]
	r.pass(10, func() { node.boot = 1 - node.boot })
	if raised := r.records("node_restarting"); len(raised) > 0 {
		t.Fatalf("the history has %+v", raised)
	}
	node.boot = 1
	r.pass(5, func() { node.boot++ })
	r.recorded("node_restarting", "control-0")
}

// There the heartbeats are 2 s apart, so a cut of 3.5 s can swallow two of them.
func TestAShortCutRaisesNoAlarmOnALargeSite(t *testing.T) {
	r := newRig(t)
	r.roster.LateAfter = health.Listen(2000, time.Now()).LateAfter
	r.nodes["readout-1"].down = true
	r.pass(6, nil)
	r.shows(takingData, view.Good)
	r.pass(1, nil)
	r.recorded("readout_silent", "readout-1")
}

// Writes wait while the buffer is full, so the stores seem to be at their limit.
func TestLoadsFromTheTimeOfAFaultBlameNobodyAfterIt(t *testing.T) {
	var c causes
	blamed := func(after time.Duration, fill float64) string {
		o := spillingSite(&c, int(after.Seconds()))
		o.Buffer.Fill, o.Loads = fill, []model.Load{{Resource: model.StoresResource, Load: 1}}
		c.stageTwo.blame([]model.Party{theHold}, o.Time, aftermath)
		building, _ := c.find(o)
		return building[0].Name
	}
	blamed(0, 0.94)
	if got := blamed(2*time.Second, 0.5); got != theHold.Name {
		t.Errorf("just after the buffer was full, the party at fault is %q", got)
	}
	for _, unproven := range []time.Duration{5 * time.Second, 6 * time.Second} {
		if got := blamed(unproven, 0.05); got != theHold.Name {
			t.Errorf("before the stores' shortage has lasted, the party at fault is %q", got)
		}
	}
	if got := blamed(7*time.Second, 0.05); got != "store" {
		t.Errorf("the stores are still short, and the party at fault is %q", got)
	}
}

func TestASurgeIntoTheBufferIsNotLaidOnAFarmThatKeepsUp(t *testing.T) {
	for oldestOpenS, parties := range map[float64]int{2: 0, 10: 1} {
		o := spillingSite(&causes{}, 0)
		o.causes.farm.stageTwo = o.Time
		o.Buffer, o.Backlog.OldestOpenS = model.Buffer{Fill: 0.11, PrescalesInS: 10}, oldestOpenS
		_, o.holdingUpStageTwo = o.causes.find(o)
		if backlogAlarms(o); o.raised[0].Name != "buffer_filling" || len(o.raised[0].Parties) != parties {
			t.Errorf("with a block open for %v s, the alarm is %+v", oldestOpenS, o.raised[0])
		}
	}
}
