// Package fault turns a scenario's steps into faults, and applies them by the
// clock to the nodes of one machine.
package fault

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

// maxFaults bounds what `every` can expand to.
const maxFaults = 100_000

// Fault is one occurrence of a step, with its nodes drawn.
type Fault struct {
	scenario.Step     // At is this occurrence's own time
	Number        int // its place in the plan
	// Nodes is whom it hits. With Leader set, it is all who might lead by then.
	Nodes []site.Node
}

// Permanent reports whether the fault is never undone.
func (f Fault) Permanent() bool { return f.Do.Lasts() && f.For == 0 }

// InForce reports whether the fault has been applied and not undone at t.
func (f Fault) InForce(t time.Duration) bool {
	return f.Do.Lasts() && f.At <= t && (f.For == 0 || t < f.At+f.For)
}

// Halts reports whether the nodes can do no work under the fault.
func (f Fault) Halts() bool {
	return f.Do.Kills() || f.Do == scenario.Pause || f.Do == scenario.Cut || f.Do == scenario.KillDisk
}

// Plan is a fill's faults, in order of time.
type Plan []Fault

// NewPlan expands the steps and draws their nodes. It is a pure function of the
// scenario and of the nodes' roles and racks, so that every machine of a site
// draws the same plan without talking.
func NewPlan(sc scenario.Scenario, s *site.Site) (Plan, error) {
	var plan Plan
	for i, step := range sc.Steps {
		nodes, err := candidates(step, s)
		if err != nil {
			return nil, fmt.Errorf("step %d (%s at %v): %w", i+1, step.Do, step.At, err)
		}
		for {
			plan = append(plan, Fault{Step: step, Nodes: nodes})
			if len(plan) > maxFaults {
				return nil, fmt.Errorf("step %d (%s every %v) makes more than %d faults", i+1, step.Do, step.Every, maxFaults)
			}
			if step.At += step.Every; step.Every == 0 || step.At >= sc.Length() {
				break
			}
		}
	}
	slices.SortStableFunc(plan, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	var inForce Plan
	for i := range plan {
		f := &plan[i]
		f.Number = i
		inForce = slices.DeleteFunc(inForce, func(earlier Fault) bool { return !earlier.InForce(f.At) })
		if f.Do.HitsNodes() && !f.Leader {
			f.Nodes = draw(*f, inForce, rand.NewPCG(sc.Seed, uint64(i)))
			if f.Do != scenario.KillDisk {
				f.Nodes = wholeProcesses(f.Nodes, s)
			}
			inForce = append(inForce, *f)
		}
	}
	return plan, nil
}

// wholeProcesses adds the other disks that the processes of some stores serve.
func wholeProcesses(nodes []site.Node, s *site.Site) (all []site.Node) {
	for _, n := range nodes {
		all = append(all, s.Process(n)...)
	}
	return all
}

// candidates lists the disks that kill_disk may hit, or for any other step the first node of each process.
func candidates(step scenario.Step, s *site.Site) ([]site.Node, error) {
	if !step.Do.HitsNodes() {
		return nil, nil
	}
	nodes, where := s.Of(site.Role(step.Role)), "the cluster"
	if step.Role == "" {
		nodes = slices.DeleteFunc(slices.Clone(s.Nodes), func(n site.Node) bool { return n.Role == site.Readout })
	}
	if step.Do != scenario.KillDisk {
		nodes = slices.DeleteFunc(nodes, func(n site.Node) bool { return !s.LeadsProcess(n) })
	}
	if step.Rack != nil {
		where = fmt.Sprintf("rack %d", *step.Rack)
		nodes = slices.DeleteFunc(nodes, func(n site.Node) bool { return n.Rack != *step.Rack })
	}
	if need := max(step.Count, 1); len(nodes) < need {
		return nil, fmt.Errorf("%s has %d %s nodes, and the step needs %d", where, len(nodes), cmp.Or(step.Role, "such"), need)
	}
	return nodes, nil
}

// draw takes healthy nodes first, then those that limp, and never a halted one.
// A whole rack is hit whatever its state.
func draw(f Fault, inForce Plan, random rand.Source) []site.Node {
	if f.Rack != nil && f.Count == 0 {
		return f.Nodes
	}
	halted, limping := map[site.Node]bool{}, map[site.Node]bool{}
	for _, earlier := range inForce {
		if earlier.Do == scenario.KillDisk && f.Do != scenario.KillDisk { // the disk's process runs on
			continue
		}
		for _, n := range earlier.Nodes {
			halted[n], limping[n] = halted[n] || earlier.Halts(), true
		}
	}
	lot := map[site.Node]uint64{}
	for _, n := range f.Nodes {
		if lot[n] = random.Uint64() >> 1; limping[n] {
			lot[n] |= 1 << 63
		}
	}
	nodes := slices.DeleteFunc(slices.Clone(f.Nodes), func(n site.Node) bool { return halted[n] })
	slices.SortFunc(nodes, func(a, b site.Node) int { return cmp.Compare(lot[a], lot[b]) })
	nodes = nodes[:min(len(nodes), max(f.Count, 1))]
	slices.SortFunc(nodes, func(a, b site.Node) int { return a.Index - b.Index })
	return nodes
}

// End returns the time of the last thing that the plan does or undoes.
func (p Plan) End() time.Duration {
	var end time.Duration
	for _, f := range p {
		end = max(end, f.At)
		if f.Do.Lasts() {
			end = max(end, f.At+f.For)
		}
	}
	return end
}

// Where returns the faults for which keep is true.
func (p Plan) Where(keep func(Fault) bool) Plan {
	return slices.DeleteFunc(slices.Clone(p), func(f Fault) bool { return !keep(f) })
}

// Of returns the faults with the given action.
func (p Plan) Of(action scenario.Action) Plan {
	return p.Where(func(f Fault) bool { return f.Do == action })
}
