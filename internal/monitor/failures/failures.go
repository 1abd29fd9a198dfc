// Package failures works out from farm nodes' counters which algorithms keep failing.
// It has no clock and does no I/O.
//
// Its invariant is that no one node's word counts against an algorithm while there is another to ask, since that
// node's machine may be what fails.
package failures

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// memory is the time constant with which the counts decay.
	memory = 20 * time.Second
	// An algorithm keeps failing if it has failed at least leastFailures times, most recently within quiet, and on at
	// least leastShare of a stage's events. Rarer failures only send their events to the debug stream, since switching
	// the lines off would lose more than the failures do.
	leastFailures = 10
	leastShare    = 0.002
	quiet         = 5 * time.Second
	// leastStopsPerNode replaces leastShare for events that kill or hang their process, if it is reached first. A hang
	// takes seconds to confirm, so at this pace the farm would soon fall behind.
	leastStopsPerNode = 2
	// leastFatal is two deaths of a process that had one event to judge, less their fading.
	leastFatal = 1.5
	// A node fails alone if the others fail loneFactor times less, for the events that they have judged.
	loneFactor = 10
)

// Meter follows the counters. Its zero value is ready.
type Meter struct {
	now    time.Time
	nodes  map[string]node
	recent map[string]*count // by counter
}

type node struct {
	boot     uint64
	counters map[string]int64
}

type count struct {
	faded float64
	each  map[string]float64 // by node
	rose  time.Time
}

// of returns a counter's count, which is zero if it has not risen lately.
func (m *Meter) of(counter string) count { return *cmp.Or(m.recent[counter], &count{}) }

// worst is the node that has counted most.
func (c count) worst() (name string) {
	for node, n := range c.each {
		if most := c.each[name]; n > most || n == most && node < name {
			name = node
		}
	}
	return name
}

// without is what the other nodes have counted.
func (c count) without(node string) float64 { return max(c.faded-c.each[node], 0) }

// Tick decays the counts for the time that has passed.
func (m *Meter) Tick(now time.Time) {
	fade := math.Exp(-now.Sub(m.now).Seconds() / memory.Seconds())
	for name, c := range m.recent {
		for node := range c.each {
			c.each[node] *= fade
		}
		if c.faded *= fade; c.faded < 0.01 {
			delete(m.recent, name)
		}
	}
	m.now = now
}

// Hear takes a farm node's counters, which the caller must not change. The counts in a process's first heartbeat may be
// old, so they are left out.
func (m *Meter) Hear(name string, boot uint64, counters map[string]int64) {
	if m.nodes == nil {
		m.nodes, m.recent = map[string]node{}, map[string]*count{}
	}
	before, known := m.nodes[name]
	if m.nodes[name] = (node{boot, counters}); !known || before.boot != boot {
		return
	}
	for counter, n := range counters {
		followed := strings.HasPrefix(counter, "algorithm_") || slices.Contains(model.JudgedEvents[:], counter)
		if rise := float64(n - before.counters[counter]); followed && rise > 0 {
			m.add(counter, name, rise)
		}
	}
	// A failure with certain payloads also counts for the stored menu, so that its count goes on through a change of payloads.
	for _, family := range slices.Concat(model.AlgorithmPanics[:], model.AlgorithmFreshPanics[:], model.AlgorithmCrashes[:], []string{model.AlgorithmStops, model.AlgorithmFatal}) {
		for label, n := range telemetry.Family(counters, family) {
			if rise := n - before.counters[telemetry.Labelled(family, label)]; rise > 0 && withoutPayloads(label) != label {
				m.add(telemetry.Labelled(family, withoutPayloads(label)), name, float64(rise))
			}
		}
	}
}

func (m *Meter) add(counter, node string, rise float64) {
	if m.recent[counter] == nil {
		m.recent[counter] = &count{each: map[string]float64{}}
	}
	c := m.recent[counter]
	c.faded, c.each[node], c.rose = c.faded+rise, c.each[node]+rise, m.now
}

func withoutPayloads(label string) string {
	version, algorithm := model.SplitAlgorithmLabel(label)
	return model.AlgorithmLabel(conditions.Base(version), algorithm)
}

// Failing is an algorithm that keeps crashing or hanging, as one stored menu runs it.
type Failing struct {
	Menu, Algorithm string
	Panics          bool // it only panics, and does not kill or hang its process
	// Unconfirmed means that too little speaks against the algorithm. Its events may only be slow, or someone may have
	// killed the process, or Node may be at fault.
	Unconfirmed bool
	Crashes     bool   // most of those unconfirmed failures are crashes, so the events are not slow
	Node        string // if not empty, the one node on which it fails
	Events      int    // about how many it has lately failed on
}

// Failing lists the algorithms that keep failing, sorted by menu and name. farm is the number of working farm nodes, and
// witnesses gives the number that can be asked about a menu.
func (m *Meter) Failing(farm int, witnesses func(menu string) int) (list []Failing) {
	labels := map[string]bool{}
	for _, family := range append(model.AlgorithmPanics[:], model.AlgorithmStops) {
		for label, c := range telemetry.Family(m.recent, family) {
			if m.persists(*c) && label == withoutPayloads(label) {
				labels[label] = true
			}
		}
	}
	for _, label := range slices.Sorted(maps.Keys(labels)) {
		var f Failing
		f.Menu, f.Algorithm = model.SplitAlgorithmLabel(label)
		lone := witnesses(f.Menu) < 2
		panics, deaths := m.panics(label, lone), m.deaths(label, farm, lone)
		if f.Events = int(panics.confirmed + deaths.confirmed); f.Events > 0 {
			f.Panics = deaths.confirmed == 0
		} else {
			f.Unconfirmed, f.Node, f.Events = true, cmp.Or(panics.node, deaths.node), int(panics.doubted+deaths.doubted)
			f.Crashes = 2*deaths.crashed > deaths.doubted
		}
		if f.Events > 0 {
			list = append(list, f)
		}
	}
	return list
}

// Confirms reports whether an algorithm's failures with just the payloads of one version are enough to count against it.
// It leaves out the panics that fresh workers do not repeat, since replacing the spent workers cures those.
func (m *Meter) Confirms(version, algorithm string, farm, witnesses int) bool {
	label, lone := model.AlgorithmLabel(version, algorithm), witnesses < 2
	for stage, family := range model.AlgorithmPanics {
		if c := m.of(telemetry.Labelled(family, label)); m.persists(c) && m.enoughPanics(m.inFreshWorkers(c, stage, label), stage, lone) {
			return true
		}
	}
	return m.deaths(label, farm, lone).confirmed > 0
}

// inFreshWorkers returns the part of some panics that fresh workers would have had. A node that cannot tell is taken at its word.
func (m *Meter) inFreshWorkers(all count, stage int, label string) count {
	fresh, part := m.of(telemetry.Labelled(model.AlgorithmFreshPanics[stage], label)), count{each: map[string]float64{}}
	for node, n := range all.each {
		if _, tells := m.nodes[node].counters[model.PanicsRepeated]; tells {
			n = min(n, fresh.each[node])
		}
		part.each[node], part.faded = n, part.faded+n
	}
	return part
}

func (m *Meter) enoughPanics(c count, stage int, lone bool) bool {
	return c.shared(lone) >= max(leastFailures, leastShare*m.of(model.JudgedEvents[stage]).faded)
}

// evidence is the events on which an algorithm has failed in one way. A number that is too low to act on is 0.
type evidence struct {
	confirmed, doubted float64
	crashed            float64 // those of the doubted on which the process ended by itself
	node               string  // that fails alone
}

// shared counts no more of one node's failures than the others have had together, unless no other can be asked.
func (c count) shared(lone bool) float64 {
	if lone {
		return c.faded
	}
	return min(c.faded, 2*c.without(c.worst()))
}

func (m *Meter) panics(label string, lone bool) (e evidence) {
	for stage, family := range model.AlgorithmPanics {
		c, judged := m.of(telemetry.Labelled(family, label)), m.of(model.JudgedEvents[stage])
		if m.persists(c) && m.enoughPanics(c, stage, lone) {
			e.confirmed += c.faded
		} else if node := failsAlone(c, judged); node != "" && m.persists(c) {
			e.node, e.doubted = node, c.faded
		}
	}
	return e
}

// deaths estimates how many of the events that were set aside would kill or hang a process alone, on a sound node. They
// cannot all be tried in time, so it goes by the share of the trials that were fatal, on all nodes but the worst.
//
// A few hangs can hold up all trials for many seconds. So until a trial has cleared an event, crashes count without one.
func (m *Meter) deaths(label string, farm int, lone bool) (e evidence) {
	version, _ := model.SplitAlgorithmLabel(label)
	stops, fatal := m.of(telemetry.Labelled(model.AlgorithmStops, label)), m.of(telemetry.Labelled(model.AlgorithmFatal, label))
	trials, least := m.of(telemetry.Labelled(model.AlgorithmTrials, conditions.Base(version))), min(leastShare*m.of(model.JudgedEvents[0]).faded, leastStopsPerNode*float64(farm))
	if !m.persists(stops) || stops.faded < least {
		return e
	}
	e.doubted, e.node = stops.faded, failsAlone(fatal, trials)
	for stage, family := range model.AlgorithmCrashes { // the others may have been given all the trials
		crashes := m.of(telemetry.Labelled(family, label))
		e.crashed += crashes.faded
		e.node = cmp.Or(e.node, failsAlone(crashes, m.of(model.JudgedEvents[stage])))
		if cleared := trials.faded - fatal.faded; cleared < 0.5 && crashes.shared(lone) >= max(leastFailures, least) {
			e.confirmed = crashes.faded
		}
	}
	var worst, sick string
	if !lone {
		worst, sick = fatal.worst(), failsAlone(stops, m.of(model.JudgedEvents[0]))
	}
	if died := fatal.without(worst); died >= leastFatal {
		share := died / (died + 2*max(trials.without(worst)-died, 0)) // a fatal event is tried twice
		if events := min(share*m.stopsUnder(conditions.Base(version)), stops.without(sick)); events >= max(leastFailures, least) {
			e.confirmed = events
		}
	}
	return e
}

// stopsUnder adds up the stops of all of a menu's algorithms, as its trials are.
func (m *Meter) stopsUnder(menu string) (stops float64) {
	for label, c := range telemetry.Family(m.recent, model.AlgorithmStops) {
		if version, _ := model.SplitAlgorithmLabel(label); version == menu {
			stops += c.faded
		}
	}
	return stops
}

// failsAlone names the node that has nearly all the failures, if the others have judged enough events to show that.
func failsAlone(failed, judged count) (node string) {
	node = failed.worst()
	own := failed.each[node]
	if own < leastFailures {
		return ""
	}
	if expected := judged.without(node) * own / max(judged.each[node], own); expected < max(leastFailures, loneFactor*failed.without(node)) {
		return ""
	}
	return node
}

func (m *Meter) persists(c count) bool { return c.faded >= leastFailures && m.now.Sub(c.rose) < quiet }
