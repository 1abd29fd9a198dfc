package monitor

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
)

const (
	bufferHigh, bufferCritical = 0.6, 0.85
	spillCritical              = 0.5
	// The debug stream floods at this share of events, if that is floodPerS or more.
	floodShare, floodPerS = 0.001, 5
	stageTwoPatience      = 6 * time.Second
	// stalledAfterS is how long a block may stay open with no work waiting for it.
	stalledAfterS = 30
	// betweenTasks is how long stage two may seem to have no work while a block waits for its next task.
	betweenTasks = 2 * time.Second
	// beamPatience is how long the first collisions of a run take to show in the rates.
	beamPatience = 3 * time.Second
	// prescalesSoonS is how long before the buffer's prescales the crew is warned, once it is bufferLeast full.
	prescalesSoonS, bufferLeast = 600, 0.1
)

// symptoms raises the alarms that many different faults can cause. It runs after the rules, and uses their alarms to
// name the party at fault.
func symptoms(o *observation) {
	o.blameFeeders()
	o.holdingUpBuilding, o.holdingUpStageTwo = o.causes.find(o)
	lossAlarms(o)
	readoutBufferAlarms(o)
	backlogAlarms(o)
	headroomAlarms(o)
	debugAlarm(o)
	lineAlarms(o)
	o.blame(o.causes.slowFarm(o), model.Alarm{
		Name: "farm_slow", Severity: model.Warning, Message: "Four times slower than the rest of the farm",
		Action: "It gets little work, and is tried again by itself. Look at that machine's load and its network.",
	})
}

// peak is the highest recent value of a gauge.
type peak struct {
	value float64
	at    time.Time
}

// hold returns the recent peak, which it keeps for long enough that the crew can read it. A small spill can fill and
// empty within a second.
func (p *peak) hold(value float64, now time.Time) float64 {
	const legible = 4 * time.Second
	if value >= p.value || now.Sub(p.at) > legible {
		p.value, p.at = value, now
	}
	return p.value
}

func readoutBufferAlarms(o *observation) {
	if spill := o.causes.spillFill.hold(o.Metrics.Gauges["spill_fill"], o.Time); spill > spillCritical {
		o.raise(model.Alarm{
			Name: "spill_full", Severity: model.Critical, Size: spill, Parties: o.holdingUpBuilding, Action: o.relief(o.holdingUpBuilding),
			Message: fmt.Sprintf("A readout's spill has reached %s of its room; beyond it is dead time", view.Percent(spill)),
		})
	}
	if perS := o.Rates.Spilled; perS > 0 {
		o.raise(model.Alarm{
			Name: "spilling", Severity: model.Warning, Size: perS, Parties: o.holdingUpBuilding, Action: o.relief(o.holdingUpBuilding),
			Message: "Events wait too long, and the readouts spill them to disk at " + view.Rate(perS),
		})
	}
	o.raiseIf(o.beamDue() && o.Rates.Known && o.Rates.Input+o.Rates.DeadTime == 0 && len(o.faultySources()) == 0,
		model.Warning, "no_collisions", "The readouts answer, and see no collisions", "If there should be beam, look at the boards and their feeders.")
}

// beamDue reports whether collisions should be arriving. A run of set length stays open after its beam, until its spills are built.
func (o *observation) beamDue() bool {
	if !o.running() || o.Run.Stop {
		return false
	}
	elapsed := o.Time.Sub(o.Run.Began())
	return elapsed > beamPatience && (len(o.Run.Beam) == 0 || elapsed+time.Duration(o.Run.OffsetNs) < profile.Length(o.Run.Beam))
}

func backlogAlarms(o *observation) {
	cause := o.holdingUpStageTwo
	relief := o.relief(cause)
	fill := "The buffer is " + view.Percent(o.Buffer.Fill) + " full"
	if o.Buffer.Stopped {
		fill += ", and " + view.BufferOutlook(o.Buffer)
	} else if o.Buffer.FullInS > 0 {
		fill += ", and at this pace " + view.BufferOutlook(o.Buffer)
	}
	if o.Buffer.Fill > o.bufferMark(bufferCritical) {
		o.raise(model.Alarm{Name: "buffer_full", Severity: model.Critical, Size: o.Buffer.Fill, Message: fill, Action: relief, Parties: cause})
	} else if o.Buffer.Fill > o.bufferMark(bufferHigh) {
		o.raise(model.Alarm{Name: "buffer_high", Severity: model.Warning, Size: o.Buffer.Fill, Message: fill, Action: relief, Parties: cause})
	} else if in := o.Buffer.PrescalesInS; in > 0 && in < prescalesSoonS && o.Buffer.Fill > bufferLeast && o.running() {
		// A surge of parked events can raise this while stage two keeps up, which is no fault of the farm's.
		if o.Backlog.OldestOpenS < stageTwoPatience.Seconds() && slices.Equal(cause, model.Parties(model.PartyRole, site.Farm)) {
			cause = nil
		}
		o.raise(model.Alarm{Name: "buffer_filling", Severity: model.Warning, Size: o.Buffer.Fill, Message: fill, Action: relief, Parties: cause})
	}
	holdAlarm(o)
	recoveryHoldAlarm(o)
	feedersAwaitedAlarm(o)
	o.raiseIf(o.stageTwoIdle > stageTwoPatience, model.Warning, "stage2_stalled",
		fmt.Sprintf("Stage two has judged nothing for %s, with %s waiting", view.Span(o.stageTwoIdle.Seconds()), view.Counted(o.Backlog.Segments, "segment", "segments")),
		"If the nodes at fault are down, bring them back. Otherwise read a farm node's log.", o.stallingStageTwo()...)
	openS := o.Backlog.OldestOpenS - o.Backlog.LeftForS
	o.raiseIf(!o.waking && openS > stalledAfterS && o.outOfTasks, model.Warning, "block_stalled",
		fmt.Sprintf("A block has been open for %s, and stage two has nothing to do", view.Span(openS)),
		"Some of its events are still in the readouts, or on stores that do not answer. Bring the silent nodes back.", o.holdingUpBuilding...)
}

func debugAlarm(o *observation) {
	if part := share(o.Rates.Debug, o.Rates.Built); part > floodShare && o.Rates.Debug >= floodPerS {
		lines := model.Parties(model.PartyLine, slices.Sorted(maps.Keys(o.rates(site.Farm, "line_failed")))...)
		parties := first(lines, o.named(model.PartyAlgorithm), model.Parties(model.PartyMenu, o.Menu))
		o.raise(model.Alarm{
			Name: "debug_flood", Severity: model.Warning, Losing: true, EventsPerS: o.Rates.Debug, Parties: parties,
			Message: fmt.Sprintf("Algorithms fail on %s of events, which go to the debug stream at %s", view.Percent(part), view.Rate(o.Rates.Debug)),
			Action:  "Switch to a menu without those lines, and give their authors `kestrel export --stream debug --format raw`.",
		})
	}
}
