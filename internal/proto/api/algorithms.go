package api

import "strings"

// Farm nodes count algorithms' failures in these families of counters, by AlgorithmLabel.
const (
	// AlgorithmExhausted is the times that it ran out of steps or candidates.
	AlgorithmExhausted = "algorithm_exhausted"
	// AlgorithmStops is the events that were set aside because their process ended in
	// it. Some may only have been slow, or unlucky.
	AlgorithmStops = "algorithm_stops"
	// AlgorithmFatal is the times that it certainly crashed or hung its process.
	AlgorithmFatal = "algorithm_fatal"
)

// FrozenChildren counts the judging processes that a farm node found stopped, and replaced.
const FrozenChildren = "judge_frozen"

// These are by stage, from 0.
var (
	// AlgorithmPanics is the families that count its panics.
	AlgorithmPanics = [2]string{"algorithm_stage1_panics", "algorithm_stage2_panics"}
	// JudgedEvents is the plain counters of events that the stage has run on.
	JudgedEvents = [2]string{"stage1_judged", "stage2_judged"}
)

// AlgorithmLabel names an algorithm as one version of a menu runs it.
func AlgorithmLabel(menu, algorithm string) string { return algorithm + "@" + menu }

// SplitAlgorithmLabel undoes AlgorithmLabel.
func SplitAlgorithmLabel(label string) (menu, algorithm string) {
	algorithm, menu, _ = strings.Cut(label, "@")
	return menu, algorithm
}
