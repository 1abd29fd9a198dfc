package model

// Losses is the events that a run has lost so far, in its open blocks too.
type Losses struct {
	DeadTime   uint64 `json:"dead_time"`
	Incomplete uint64 `json:"incomplete"`
	// Prescaled is, by stream, the selected events that prescales dropped, and Unexamined the events that they kept from its lines.
	Prescaled  map[string]uint64 `json:"prescaled,omitempty"`
	Unexamined map[string]uint64 `json:"unexamined,omitempty"`
}

// Any reports whether anything is lost.
func (l Losses) Any() bool {
	return l.DeadTime+l.Incomplete > 0 || len(l.Prescaled)+len(l.Unexamined) > 0
}
