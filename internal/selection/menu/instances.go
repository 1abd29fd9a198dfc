package menu

import (
	"slices"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/format/parcel"
)

// An instance is an algorithm together with the constants that it was set up with. Each of a menu's algorithms has an
// instance with stage one's constants, whose number is the algorithm's index. If stage2_calibration affects the
// algorithm, it has a second instance, whose number is that index plus len(Algorithms).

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
	if stage == 2 && m.recalibrated(m.Algorithms[algorithm].Name) {
		return len(m.Algorithms) + algorithm
	}
	return algorithm
}

// AllInstances lists the instances that the menu has.
func (m *Menu) AllInstances() (instances []int) {
	for i := range m.Algorithms {
		instances = append(instances, i, m.instanceIn(2, i))
	}
	return slices.Compact(instances)
}

// JudgingInstances lists the instances that some line uses, even a line that is switched off. For example, an
// algorithm that only stage two uses, under constants of its own, never judges with stage one's constants.
func (m *Menu) JudgingInstances() []int {
	var used [2][]string
	for _, l := range m.Lines {
		for s, requirements := range [2][]Requirement{l.Stage1, l.Stage2} {
			for _, r := range requirements {
				used[s] = append(used[s], r.Algorithms()...)
			}
		}
	}
	var instances []int
	for s, names := range used {
		for _, i := range m.withNeeds(names...) {
			instances = append(instances, m.instanceIn(s+1, i))
		}
	}
	slices.Sort(instances)
	return slices.Compact(instances)
}

// DescribeInstance names an instance in a message.
func (m *Menu) DescribeInstance(instance int) string {
	name := m.Algorithms[m.AlgorithmOf(instance)].Name
	if m.stageOf(instance) == 2 {
		return name + " (under stage2_calibration)"
	}
	return name
}

// ShareInstances makes a new evaluator use an earlier one's instances wherever they would be set up alike, and have the
// same stored fingerprint. A change of cuts then loads no model again. One goroutine must use both evaluators.
func (ev *Evaluator) ShareInstances(earlier *Evaluator) {
	if ev.boards != earlier.boards {
		return
	}
	type identity struct {
		basis  xxh3.Uint128
		stored Fingerprint
	}
	holders := map[identity]*holder{}
	for _, i := range earlier.menu.AllInstances() {
		holders[identity{earlier.menu.Basis(i), earlier.menu.StoredFingerprint(i)}] = earlier.tableOf(i).holder
	}
	for _, i := range ev.menu.AllInstances() {
		if shared := holders[identity{ev.menu.Basis(i), ev.menu.StoredFingerprint(i)}]; shared != nil {
			ev.tableOf(i).holder = shared
		}
	}
}
