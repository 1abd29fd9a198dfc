// Package failures works out from farm nodes' counters which algorithms keep failing.
// It has no clock and does no I/O.
package failures

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/api"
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
)

// Meter follows the counters. Its zero value is ready.
type Meter struct {
	now    time.Time
	nodes  map[string]node
	recent map[string]count // by counter, over all nodes
}

type node struct {
	boot     uint64
	counters map[string]int64
}

type count struct {
	faded float64
	rose  time.Time
}

// Tick decays the counts for the time that has passed.
func (m *Meter) Tick(now time.Time) {
	fade := math.Exp(-now.Sub(m.now).Seconds() / memory.Seconds())
	for name, c := range m.recent {
		c.faded *= fade
		if m.recent[name] = c; c.faded < 0.01 {
			delete(m.recent, name)
		}
	}
	m.now = now
}

// Hear takes a farm node's counters, which the caller must not change. The counts in a process's first heartbeat may be
// old, so they are left out.
func (m *Meter) Hear(name string, boot uint64, counters map[string]int64) {
	if m.nodes == nil {
		m.nodes, m.recent = map[string]node{}, map[string]count{}
	}
	before, known := m.nodes[name]
	if m.nodes[name] = (node{boot, counters}); !known || before.boot != boot {
		return
	}
	for counter, n := range counters {
		followed := strings.HasPrefix(counter, "algorithm_") || slices.Contains(api.JudgedEvents[:], counter)
		if followed && n > before.counters[counter] {
			m.recent[counter] = count{m.recent[counter].faded + float64(n-before.counters[counter]), m.now}
		}
	}
}

// Failing is an algorithm that keeps crashing or hanging, as one menu runs it.
type Failing struct {
	Menu, Algorithm string
	Panics          bool // it only panics, and does not kill or hang its process
	// Unconfirmed means that the algorithm has held up its process, but has not yet been seen to crash or hang alone.
	// Its events may only be slow, or someone may have killed the process.
	Unconfirmed bool
	Events      int // about how many it has lately failed on
}

// Failing lists the algorithms that keep failing, sorted by menu and name. farm is the number of working farm nodes.
func (m *Meter) Failing(farm int) (list []Failing) {
	found := map[string]Failing{}
	for stage, family := range api.AlgorithmPanics {
		for label, c := range telemetry.Family(m.recent, family) {
			if m.persists(c) && c.faded >= leastShare*m.recent[api.JudgedEvents[stage]].faded {
				found[label] = Failing{Panics: true, Events: int(c.faded)}
			}
		}
	}
	for label, c := range telemetry.Family(m.recent, api.AlgorithmStops) {
		_, confirmed := m.recent[telemetry.Labelled(api.AlgorithmFatal, label)]
		if m.persists(c) && c.faded >= min(leastShare*m.recent[api.JudgedEvents[0]].faded, leastStopsPerNode*float64(farm)) {
			found[label] = Failing{Unconfirmed: !confirmed && !found[label].Panics, Events: found[label].Events + int(c.faded)}
		}
	}
	for _, label := range slices.Sorted(maps.Keys(found)) {
		f := found[label]
		f.Menu, f.Algorithm = api.SplitAlgorithmLabel(label)
		list = append(list, f)
	}
	return list
}

func (m *Meter) persists(c count) bool { return c.faded >= leastFailures && m.now.Sub(c.rose) < quiet }
