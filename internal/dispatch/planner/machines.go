package planner

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// These are shares of the time for which a machine's processors are in use.
const workingAbove, crowdedAbove, saturatedAbove = 0.4, 0.75, 0.9

// The attempts' waits are taken for chance if they are spread over more than fewMachines, and only up to longestChance.
const fewMachines, longestChance = 8, 150 * time.Millisecond

// blameMemory is how many attempts' waits decide whether one of so few machines is to blame.
const blameMemory = 32

// machine is the readouts that share one port and one processor.
type machine struct {
	names  []string
	boards parcel.Set
	// dedicated means that it runs nothing but readouts. Otherwise whatever relieves the farm or the stores relieves it too.
	dedicated bool
	// start is the share of its boards that are fetched for every event even at the top level.
	start float64
	// processor and heldUp are the worst in the last loads of its readouts.
	processor float64
	heldUp    bool
	// catchingUp means that one of its readouts has just come back, or has just taken a feeder's backlog. Its processors are then busy only for a while.
	catchingUp bool
	// waited is the seconds that recent attempts have waited for it, and fresh is the part that is still to be folded in.
	waited, fresh float64
	// blamed counts the attempts that waited longest for it, among the last blameMemory or so that waited. It is kept for fewMachines only.
	blamed float64
	// lagging is how long builders are waiting for it, if that is far longer than for most, and otherwise 0.
	lagging time.Duration
	// holdsUp means that many builders wait for it, for far longer than they did while the site kept up. It may have paused, or have a queue.
	holdsUp bool
	// standsOut means that this wait looks like a queue, and not like a delay. sending is then the whole events a second
	// that builders receive from it, or 0 if that is not known.
	standsOut bool
	sending   float64
	// last is the share of its boards that the step for slow readouts fetches last.
	last float64
	// spared is the recent events for which it was fetched last, and freshSpared is the part that is still to be folded in.
	spared, freshSpared float64
}

// crowded reports whether it shares busy processors with nodes of other roles. A wait for it then says little about it.
func (m *machine) crowded() bool { return !m.dedicated && m.processor > crowdedAbove }

// firstStep is the share of its work of which no prescale relieves it. Whatever relieves the other nodes relieves a crowded machine too.
func (m *machine) firstStep() float64 {
	if m.crowded() {
		return 0
	}
	return m.start
}

// saturated reports whether its processors have no time to spare.
func (m *machine) saturated() bool { return m.processor > saturatedAbove }

// queues reports whether a wait for it is known to be a queue. A machine that only answers late has little to do.
func (m *machine) queues() bool { return m.saturated() || m.dedicated && m.processor > workingAbove }

// machines follows the queues at the readouts' machines.
type machines struct {
	all     []machine
	of      []int // by readout
	slowest int
	boards  int
	// waited adds up the machines' waited and fresh. repeats is how often two attempts wait longest for the same machine.
	waited, repeats float64
	// loopback means that the whole site is on one machine, with no network between its nodes.
	loopback  bool
	farmNodes int
}

func newMachines(c Config) machines {
	m := machines{of: make([]int, c.Readouts)}
	m.loopback = len(c.Nodes) > 0 && !slices.ContainsFunc(c.Nodes, func(n site.Node) bool { return !n.Loopback() })
	for _, n := range c.Nodes {
		if n.Role == site.Farm {
			m.farmNodes++
		}
	}
	hosts := map[string]int{}
	for readout := range c.Readouts {
		node := site.Node{Role: site.Readout, Index: readout}
		if i := slices.IndexFunc(c.Nodes, func(n site.Node) bool { return n.Role == site.Readout && n.Index == readout }); i >= 0 {
			node = c.Nodes[i]
		}
		at, known := hosts[node.Host]
		if !known || node.Host == "" {
			shared := slices.ContainsFunc(c.Nodes, func(n site.Node) bool { return n.Host == node.Host && n.Role != site.Readout })
			at, hosts[node.Host] = len(m.all), len(m.all)
			m.all = append(m.all, machine{dedicated: node.Host != "" && !shared && !node.Loopback()})
		}
		m.of[readout], m.boards = at, m.boards+node.Boards
		on := &m.all[at]
		on.names, on.boards = append(on.names, node.Name()), on.boards.Union(parcel.SetBelow(node.FirstBoard+node.Boards).Minus(parcel.SetBelow(node.FirstBoard)))
	}
	return m
}

// startFrom takes the boards that every event needs.
func (m *machines) startFrom(start parcel.Set) {
	for i := range m.all {
		m.all[i].start = m.all[i].shareOf(start)
	}
}

// note takes a result. Only whole events ask the same of every machine: in two steps, a builder with a narrow port waits
// longest for one that has the first boards, so that wait is no evidence against it.
func (m *machines) note(r wire.Result, whole bool) {
	if r.Slowest < len(m.of) {
		on := &m.all[m.of[r.Slowest]]
		m.repeats = smooth(m.repeats, ratio(on.waited+on.fresh, m.waited))
		on.fresh, m.waited = on.fresh+r.Waited.Seconds(), m.waited+r.Waited.Seconds()
		if (whole || on.start == 0) && len(m.all) <= fewMachines && r.Waited > timing.LagAfter {
			for i := range m.all {
				m.all[i].blamed *= 1 - 1.0/blameMemory
			}
			on.blamed++
		}
	}
}

// singledOut reports whether the waits for a machine are evidence against it. A builder whose own port is narrow loses packets
// of any link, and among a few machines the recent attempts often wait for the same one by chance. Among many they do not.
func (m *machines) singledOut(machine int) bool {
	if len(m.all) == 1 || len(m.all) > fewMachines {
		return true
	}
	own, all := m.all[machine].blamed, 0.0
	for i := range m.all {
		all += m.all[i].blamed
	}
	if m.all[machine].sending > 0 && all-own < 1 { // its links show it before attempts have ended
		return true
	}
	return own > 3*(all-own)/float64(len(m.all)-1)+blameMemory/8
}

// chance is the part of an attempt's wait that is no queue. Among hundreds of links some packet is always late, but each
// time it is another readout's. A queue holds every attempt up at the same few machines, or for longer.
func (m *machines) chance(waited time.Duration) time.Duration {
	if len(m.all) <= fewMachines || m.waited == 0 {
		return 0
	}
	return time.Duration(float64(min(waited, longestChance)) * max(1-fewMachines*m.repeats, 0))
}

// fold fades the earlier waits, and adds the fresh ones.
func (m *machines) fold(kept float64) {
	m.slowest, m.waited = 0, 0
	for i := range m.all {
		each := &m.all[i]
		each.spared, each.freshSpared = kept*each.spared+each.freshSpared, 0
		if each.waited, each.fresh = kept*each.waited+each.fresh, 0; each.waited > m.all[m.slowest].waited {
			m.slowest = i
		}
		m.waited += each.waited
	}
}

// holdingUp is the machine that holds the builders up for longest, or -1 if none does.
func (m *machines) holdingUp() int {
	longest := -1
	for i := range m.all {
		if m.all[i].holdsUp && (longest < 0 || m.all[i].lagging > m.all[longest].lagging) {
			longest = i
		}
	}
	return longest
}

// onLinks reports whether builders are measuring some machine's speed on their links.
func (m *machines) onLinks() bool {
	return slices.ContainsFunc(m.all, func(each machine) bool { return each.sending > 0 })
}

// namesOf names the readouts on a readout's machine.
func (m *machines) namesOf(readout int) []string { return m.all[m.of[readout]].names }

// blame is how much of the attempts' waiting is the readouts' doing, in all and at the slowest machine. Where
// the readouts share a machine with the builders, a busy processor delays any of them by chance, so only a wait that stands out counts.
func (m *machines) blame(waited float64) (all, slowest float64) {
	slowest = m.all[m.slowest].waited
	if m.all[m.slowest].dedicated {
		return waited, slowest
	}
	if on := &m.all[m.slowest]; on.crowded() && (!on.standsOut || slowest < waited*3/4) { // its links must confirm it
		return 0, 0
	}
	slowest = max(slowest-ratio(waited-slowest, float64(len(m.all)-1)), 0)
	return slowest, slowest
}
