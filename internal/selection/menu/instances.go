package menu

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/release"
)

// An instance is an algorithm together with the constants that it was set up with. Each of a menu's algorithms has an
// instance with stage one's constants, whose number is the algorithm's index. If stage2_calibration,
// stage2_release or a payload of stage two affects the algorithm, it has a second instance, whose number is that index plus len(Algorithms).

// Instances returns both instance numbers of each of the given algorithms, whether or not the second is in use.
func (m *Menu) Instances(algorithms parcel.Set) parcel.Set {
	var numbers []int
	for i := range algorithms.All() {
		numbers = append(numbers, i, len(m.Algorithms)+i)
	}
	return parcel.SetOf(numbers...)
}

// AlgorithmOf is the index in Algorithms of an instance's algorithm.
func (m *Menu) AlgorithmOf(instance int) int { return instance % len(m.Algorithms) }

// stageOf returns the stage, 1 or 2, whose constants an instance has.
func (m *Menu) stageOf(instance int) int { return 1 + instance/len(m.Algorithms) }

// instanceIn returns the instance of an algorithm that a stage uses.
func (m *Menu) instanceIn(stage, algorithm int) int {
	name := m.Algorithms[algorithm].Name
	if stage == 2 && (m.split() && m.uses(2, name) || !m.split() && m.recalibrated(name)) {
		return len(m.Algorithms) + algorithm
	}
	return algorithm
}

// AllInstances lists the instances that the menu has.
func (m *Menu) AllInstances() (instances []int) {
	for i, spec := range m.Algorithms {
		if !m.split() || m.uses(1, spec.Name) {
			instances = append(instances, i)
		}
		instances = append(instances, m.instanceIn(2, i))
	}
	return slices.Compact(instances)
}

// JudgingInstances lists the instances that some line uses, even a line that is switched off. For example, an
// algorithm that only stage two uses, under constants of its own, never judges with stage one's constants.
func (m *Menu) JudgingInstances() []int {
	var instances []int
	for s, used := range m.used {
		for name := range used {
			i, _ := m.algorithmIndex(name)
			instances = append(instances, m.instanceIn(s+1, i))
		}
	}
	slices.Sort(instances)
	return slices.Compact(instances)
}

// ExportedInstances lists the instances whose tables [Evaluator.Table] returns. A [Watch]'s menu has no lines, and exports none.
func (m *Menu) ExportedInstances() (instances []int) {
	if len(m.Lines) == 0 {
		return nil
	}
	for i := range m.Algorithms {
		instances = append(instances, m.instanceIn(2, i))
	}
	return instances
}

// ReleaseOf returns the release that runs an instance. It is empty if the running program does.
func (m *Menu) ReleaseOf(instance int) release.Hash { return m.Release[m.stageOf(instance)-1] }

// SampleOf returns what an instance's algorithm gave on its release's sample.
func (m *Menu) SampleOf(instance int) release.Sample { return m.usedBy(instance).sample }

func (m *Menu) usedBy(instance int) usedAlgorithm {
	name, stage := m.Algorithms[m.AlgorithmOf(instance)].Name, m.stageOf(instance)
	if !m.uses(stage, name) {
		stage = 3 - stage
	}
	return m.used[stage-1][name]
}

// DescribeInstances returns, by their numbers, all that is needed to set up each of AllInstances.
func (m *Menu) DescribeInstances() map[int]*boundary.Instance {
	all := map[int]*boundary.Instance{}
	var describe func(instance int) *boundary.Instance
	describe = func(instance int) *boundary.Instance {
		if all[instance] != nil {
			return all[instance]
		}
		spec, stage := &m.Algorithms[m.AlgorithmOf(instance)], m.stageOf(instance)
		i := boundary.Instance{
			Name: spec.Name, Version: m.usedBy(instance).version, Columns: spec.Columns,
			Constants: map[string]float64{}, ByBoard: map[string]map[int]float64{}, Conditions: map[string]string{},
		}
		for _, name := range m.usedBy(instance).conditions {
			i.Conditions[name] = m.Payloads.HashIn(stage, name)
		}
		for name := range spec.Calibration {
			c := m.constantIn(stage, name)
			if i.Constants[name] = c.Value; len(c.Boards) > 0 {
				i.ByBoard[name] = c.Boards
			}
		}
		for _, name := range spec.Needs {
			need, _ := m.algorithmIndex(name)
			i.Needs = append(i.Needs, describe(m.instanceIn(stage, need)))
		}
		all[instance] = boundary.NewInstance(i)
		return all[instance]
	}
	for _, instance := range m.AllInstances() {
		describe(instance)
	}
	return all
}
