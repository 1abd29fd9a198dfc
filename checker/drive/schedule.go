package drive

import (
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// A step is a fault that is planned for a beam time.
type step struct {
	do         record.Action
	nodes      []record.Node
	at, length time.Duration
	// lasting faults are undone only when the run has drained.
	lasting bool
}

// A planner draws faults that stay within the promises: data is destroyed in at most one rack of stores and on
// one control member, and at most one readout is absent. No node has two faults at once.
type planner struct {
	draw  *rand.Rand
	nodes []record.Node
	span  time.Duration
	steps []step
}

// plan draws the faults of a run. The seed's remainder by 4 picks its rarest one, so that any four seeds
// in a row have them all.
func plan(seed uint64, nodes []record.Node, span time.Duration) []step {
	p := planner{draw: rand.New(rand.NewPCG(seed, 1)), nodes: nodes, span: span}
	wipedStores, wipedControl := p.rack(), p.some("control", 1)
	switch seed % 4 {
	case 0:
		p.add(record.Kill, nodes)
	case 1:
		p.add(record.Wipe, wipedStores)
		p.add(record.Wipe, wipedControl)
	case 2:
		p.add(record.Absent, p.readout())
		p.steps[0].length += 2 * time.Second
		p.steps[0].lasting = p.draw.IntN(2) == 0
	case 3:
		p.add(record.Kill, p.role("readout")[:1])
	}
	p.add(record.SwitchMenu, nil)
	menu := []func(){
		func() { p.add(p.halt(), p.some("farm", 1+p.draw.IntN(len(p.role("farm"))))) },
		func() { p.add(p.halt(), p.some("farm", 1)) },
		func() { p.add(p.halt(), p.some("store", 1+p.draw.IntN(3))) },
		func() { p.add(p.halt(), p.rack()) },
		func() { p.add(p.halt(), p.some("control", 1+p.draw.IntN(3))) },
		func() { p.add(p.halt(), p.readout()) },
		func() { p.add(p.halt(), p.some("readout", 1+p.draw.IntN(2))) },
		func() { p.add(record.Unplug, p.readout()) },
		func() { p.add(record.Wipe, p.some("farm", 2)) },
		func() { p.add(record.Wipe, wipedStores) },
		func() { p.add(record.Wipe, wipedControl) },
		func() { p.add(record.SwitchMenu, nil) },
		func() { p.add(record.HoldStage2, nil) },
	}
	for range int(span / (1500 * time.Millisecond)) {
		menu[p.draw.IntN(len(menu))]()
	}
	slices.SortStableFunc(p.steps, func(a, b step) int { return int(a.at - b.at) })
	return p.steps
}

// add plans a fault at a time when its nodes have no other, if it finds one.
func (p *planner) add(do record.Action, nodes []record.Node) {
	// Long runs have faults that outlast the 5 s after which a node counts as silent.
	longest := min(max(4*time.Second, p.span/7), 12*time.Second)
	for range 10 {
		s := step{do: do, nodes: nodes, at: p.between(0, p.span), length: p.between(100*time.Millisecond, longest)}
		if !slices.ContainsFunc(p.steps, s.collides) {
			p.steps = append(p.steps, s)
			return
		}
	}
}

func (s step) collides(earlier step) bool {
	const margin = 200 * time.Millisecond
	// The end of an absence waits for control, so its time is not known.
	over := earlier.do != record.Absent && earlier.at+earlier.length+margin < s.at
	if over || s.at+s.length+margin < earlier.at {
		return false
	}
	return slices.ContainsFunc(s.nodes, func(n record.Node) bool { return slices.Contains(earlier.nodes, n) })
}

func (p *planner) between(low, high time.Duration) time.Duration {
	return (low + time.Duration(p.draw.Int64N(int64(high-low)))).Truncate(time.Millisecond)
}

func (p *planner) halt() record.Action {
	return []record.Action{record.Kill, record.Pause}[p.draw.IntN(2)]
}

func (p *planner) role(role string) []record.Node {
	return slices.DeleteFunc(slices.Clone(p.nodes), func(n record.Node) bool { return n.Role != role })
}

func (p *planner) some(role string, count int) []record.Node {
	nodes := p.role(role)
	p.draw.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(count, len(nodes))]
}

// readout favours readout 0, which dispatches.
func (p *planner) readout() []record.Node {
	if p.draw.IntN(3) == 0 {
		return p.role("readout")[:1]
	}
	return p.some("readout", 1)
}

func (p *planner) rack() []record.Node {
	rack := p.draw.IntN(racks)
	return slices.DeleteFunc(p.role("store"), func(n record.Node) bool { return n.Rack != rack })
}
