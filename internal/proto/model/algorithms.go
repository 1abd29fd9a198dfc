package model

import "strings"

// Farm nodes count algorithms' failures in these families of counters, by AlgorithmLabel.
const (
	// AlgorithmExhausted counts the times that an algorithm ran out of steps or candidates.
	AlgorithmExhausted = "algorithm_exhausted"
	// AlgorithmStops counts the events that were set aside because their process ended inside the algorithm. Some of
	// them may only have been slow, or unlucky.
	AlgorithmStops = "algorithm_stops"
	// AlgorithmFatal counts the times that the algorithm crashed or hung a process that had only one event to judge.
	AlgorithmFatal = "algorithm_fatal"
)

// AlgorithmTrials is the family, by menu version, that counts all events which were judged alone.
const AlgorithmTrials = "algorithm_trials"

// MenuUnbuildable is a family of gauges, by version. Each is 1 while a farm node's builder cannot run a menu that events
// in the readouts may have.
const MenuUnbuildable = "menu_unbuildable"

// FrozenChildren counts the judging processes that a farm node found stopped, and replaced.
const FrozenChildren = "judge_frozen"

// CrashedChildren counts the judging processes that ended although their node had not ended them.
const CrashedChildren = "judge_crashes"

// SpinningChildren rises each second for each judging process that keeps a processor busy while it has nothing to do.
const SpinningChildren = "judge_spinning"

// PanicsRepeated counts the panics that a node has tried again for AlgorithmFreshPanics. An earlier version has neither counter.
const PanicsRepeated = "panics_repeated"

// These names are indexed by stage, from 0.
var (
	// AlgorithmPanics names the families of counters for an algorithm's panics.
	AlgorithmPanics = [2]string{"algorithm_stage1_panics", "algorithm_stage2_panics"}
	// AlgorithmFreshPanics names the families for an estimate of how many of those a fresh worker would have had too.
	AlgorithmFreshPanics = [2]string{"algorithm_stage1_fresh_panics", "algorithm_stage2_fresh_panics"}
	// AlgorithmCrashes names the families for those of its stops in which the process ended by itself.
	AlgorithmCrashes = [2]string{"algorithm_stage1_crashes", "algorithm_stage2_crashes"}
	// JudgedEvents names the counters of the events that each stage has judged.
	JudgedEvents = [2]string{"stage1_judged", "stage2_judged"}
)

// AlgorithmLabel names an algorithm as one version of a menu runs it. For a failure, the version has only the payloads that
// the algorithm reads.
func AlgorithmLabel(menu, algorithm string) string { return algorithm + "@" + menu }

// SplitAlgorithmLabel undoes AlgorithmLabel.
func SplitAlgorithmLabel(label string) (menu, algorithm string) {
	algorithm, menu, _ = strings.Cut(label, "@")
	return menu, algorithm
}
