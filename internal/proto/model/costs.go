package model

// These are the tallies of processor time that farm nodes report. Each has nanoseconds at index 0, and all but the
// first are labelled with a name. A node reports only its MostCosts most expensive of each kind.
const (
	TallyJudgingNs   = "judging_ns"
	TallyAlgorithmNs = "algorithm_ns"
	TallyLineNs      = "line_ns"
	TallyOwnerNs     = "owner_ns"

	MostCosts = 24
)

// Costs is where the farm's time for judging has gone in the last few seconds, in both stages.
// It is measured on a sample of the events. Each list has the dearest first.
type Costs struct {
	Cores      float64 `json:"cores"` // kept busy by all judging
	Algorithms []Cost  `json:"algorithms,omitempty"`
	// Work that several lines needed is divided equally among them. An owner has the sum of its lines.
	Lines  []Cost `json:"lines,omitempty"`
	Owners []Cost `json:"owners,omitempty"`
}

// Cost is the cores that one algorithm, line or owner keeps busy.
type Cost struct {
	Name  string  `json:"name"`
	Cores float64 `json:"cores"`
}
