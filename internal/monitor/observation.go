package monitor

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/account"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/monitor/logbook"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// rules raise the alarms that name a fault directly. A rule keeps no state, and its alarm ends when it no longer raises it.
// Alarms of equal severity are shown in this order.
var rules = []func(*observation){
	storageAlarms, silenceAlarms, taskAlarms,
	disputeAlarm, unrepeatableAlarm, failingAlarm, exhaustedAlarm, linesOffAlarm, unrunnableAlarm, stalledLeaseAlarm, workerAlarms,
	boardAlarms, spoilerAlarm,
	releaseAlarms,
	transferAlarms,
	clockAlarm,
	stuckBoardAlarm, changeAlarms,
	feederAlarms,
	feedingAlarms,
	staleLedger, inconsistentLedger, foreignStores, mismatchAlarm, outdatedFileAlarm,
	diskAlarms, quorumAlarms, nameAlarms, certificateAlarms,
	misreadMenuAlarm,
	conditionsAlarms,
	heldUpAlarms, successionAlarms, cablingAlarm,
	restartAlarm,
	lateRunAlarm,
	lostRunAlarm,
	overflowAlarm,
	autoMaskAlarm,
}

// observation is everything that the monitor knows at one moment. Each alarm rule reads it, and adds its alarms to it.
type observation struct {
	*model.Status // complete but for its alarms
	ledger        Snapshot
	pulses        []pulse // of Status.Nodes, by index
	raised        []model.Alarm

	logbook *logbook.Logbook // as of the last look
	account *account.Account
	causes  *causes
	// These name the parties that make events wait in the readouts, and in the buffer. They are set only for the alarms
	// in symptoms.go.
	holdingUpBuilding, holdingUpStageTwo []model.Party

	lines                []model.LineRate
	barrenOne, barrenTwo int64 // as linerates.Meter.Barren gives them
	stuckBoards          []int
	changes              []changes.Finding
	lacked               map[string]int64 // by board: the events of this run that have lacked it
	spoilers             spoilers
	overflows            []overflow
	justDropped          bool          // prescales have cost events since the last look
	stageTwoIdle         time.Duration // how long stage two has had work and done none
	outOfTasks           bool          // stage two has had no work for a while
	listener             health.Listener
	health               *health.View // made when works is first asked
	// waking means that control has just come back from an absence, so even healthy nodes may not have been heard yet.
	waking bool
}

// raise adds an alarm. Raise each name once, with all of its parties.
func (o *observation) raise(alarm model.Alarm) { o.raised = append(o.raised, alarm) }

// running reports whether a run is taking beam.
func (o *observation) running() bool { return o.Run != nil && !o.Run.Ended }

// live yields the nodes of a role that control hears, with their heartbeats.
func (o *observation) live(role site.Role) iter.Seq2[model.NodeStatus, pulse] {
	return func(yield func(model.NodeStatus, pulse) bool) {
		for i, n := range o.Nodes {
			if n.Role == role && n.Alive && !yield(n, o.pulses[i]) {
				return
			}
		}
	}
}

// sum is how fast a counter rises on all of a role's nodes together.
func (o *observation) sum(role site.Role, counter string) (perS float64) {
	for _, p := range o.live(role) {
		perS += p.rate(counter)
	}
	return perS
}

// rates adds up, by label, how fast a family of counters rises on a role's nodes. It leaves out the counters that are
// not rising.
func (o *observation) rates(role site.Role, family string) map[string]float64 {
	sums := map[string]float64{}
	for _, p := range o.live(role) {
		p.addRates(sums, family)
	}
	return sums
}

// addRates adds to sums, by label, how fast the node's counters of one family rise.
func (p pulse) addRates(sums map[string]float64, family string) {
	for label := range telemetry.Family(p.last.Metrics.Counters, family) {
		if perS := p.rate(telemetry.Labelled(family, label)); perS > 0 {
			sums[label] += perS
		}
	}
}

// gauge is the value of a gauge in the node's last heartbeat.
func (p pulse) gauge(name string) float64 { return p.last.Metrics.Gauges[name] }

// alarms runs every rule, and returns the alarms with the most severe first.
func alarms(o *observation) []model.Alarm {
	o.raised = []model.Alarm{}
	for _, rule := range rules {
		rule(o)
	}
	symptoms(o)
	rank := map[model.Severity]int{model.Critical: 0, model.Warning: 1}
	slices.SortStableFunc(o.raised, func(a, b model.Alarm) int { return rank[a.Severity] - rank[b.Severity] })
	return o.raised
}

func (o *observation) raiseIf(applies bool, severity model.Severity, name, message, action string, parties ...model.Party) {
	if applies {
		o.raise(model.Alarm{Name: name, Severity: severity, Message: message, Action: action, Parties: parties})
	}
}

// nodes names the present nodes of a role that want accepts.
func (o *observation) nodes(role site.Role, want func(model.NodeStatus) bool) (names []string) {
	for _, n := range o.Nodes {
		if n.Role == role && n.Standing == model.Present && want(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func anyNode(model.NodeStatus) bool { return true }

// works says whether a node can work. An alarm may name it as a culprit only if the answer is no.
func (o *observation) works(n model.NodeStatus) health.Verdict {
	if o.health == nil {
		o.health = &health.View{Listener: o.listener, Now: o.Time, Pulses: map[string]health.Pulse{}}
		for i, p := range o.pulses {
			if p.last.Heartbeat != nil {
				o.health.Pulses[o.Nodes[i].Name] = p.last
			}
		}
		for _, m := range o.ledger.Members {
			if m.Node.Role == site.Store && m.Standing == model.Present {
				o.health.Stores = append(o.health.Stores, m.Node)
			}
		}
	}
	return o.health.Works(n.Name)
}

// silent reports whether a node has gone unheard for too long. It is false for a node that a new leader has not had
// time to hear.
func (o *observation) silent(n model.NodeStatus) bool { return o.works(n).Has(health.Silent) }

// racks counts the racks with a present store that want accepts.
func (o *observation) racks(want func(model.NodeStatus) bool) int {
	racks := map[int]bool{}
	for _, n := range o.Nodes {
		if n.Role == site.Store && n.Standing == model.Present && want(n) {
			racks[n.Rack] = true
		}
	}
	return len(racks)
}

func (o *observation) allMasked(n model.NodeStatus) bool {
	return model.AllMasked(site.Node{FirstBoard: n.FirstBoard, Boards: n.Boards}, o.Masked)
}

// flagged returns the names and heartbeats of the present nodes of these roles whose gauge is above zero.
func (o *observation) flagged(gauge string, roles ...site.Role) (names []string, pulses []pulse) {
	for _, role := range roles {
		for n, p := range o.live(role) {
			if n.Standing == model.Present && p.gauge(gauge) > 0 {
				names, pulses = append(names, n.Name), append(pulses, p)
			}
		}
	}
	return names, pulses
}

// blame raises an alarm against the named nodes, if there are any, and adds their names to its message.
func (o *observation) blame(names []string, alarm model.Alarm) {
	if len(names) > 0 {
		alarm.Parties, alarm.Message = model.Parties(model.PartyNode, names...), alarm.Message+": "+someOf(names)
		o.raise(alarm)
	}
}

// flags lists the labels that are set in one of the node's families of gauges.
func (p pulse) flags(family string) (labels []string) {
	for label, is := range telemetry.Family(p.last.Metrics.Gauges, family) {
		if is != 0 {
			labels = append(labels, label)
		}
	}
	slices.Sort(labels)
	return labels
}

// dispatcher returns the pulse of the node that dispatches, whatever its role. If several do, it picks the one that
// misses the fewest readouts, because a dispatcher that is itself cut off misses them all.
func (o *observation) dispatcher() (best pulse, found bool) {
	missed := func(p pulse) int { return len(p.flags("readout_awaited")) + len(p.flags("readout_skipped")) }
	for i, p := range o.pulses {
		if !o.Nodes[i].Alive || p.gauge("dispatching") == 0 || o.Time.Sub(p.last.At) > staleAfter {
			continue
		}
		if !found || cmp.Or(missed(p)-missed(best), best.last.At.Compare(p.last.At)) < 0 {
			best, found = p, true
		}
	}
	return best, found
}

// dispatcherSays returns the nodes that the dispatcher flags in a family of gauges, and the beam's rate.
func (o *observation) dispatcherSays(family string) (names []string, rate float64) {
	if p, found := o.dispatcher(); found {
		return p.flags(family), p.gauge("beam_rate")
	}
	return nil, 0
}
