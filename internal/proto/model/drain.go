package model

import "time"

// Drain says that an operator has taken a node out of use for maintenance. It is zero for a node that is in use.
// A drained node keeps its standing, and a drained store keeps its data.
type Drain struct {
	By    string        `json:"by"`
	For   time.Duration `json:"for_ns"`
	Until time.Time     `json:"until"` // when the drain ends by itself
	// Boot identifies the process that the node had when it was drained.
	Boot uint64 `json:"boot,omitempty"`
	// WasDown means that the node was silent already when it was drained along with others that ran. Nothing waits for
	// such a node to come back.
	WasDown bool `json:"was_down,omitempty"`
}

// InForce reports whether the node is drained.
func (d Drain) InForce() bool { return !d.Until.IsZero() }

// Demand is how many nodes a beam has kept busy, as control last measured it. It is zero until then.
type Demand struct {
	Rate   float64 `json:"rate"` // events a second
	Farm   float64 `json:"farm"`
	Stores float64 `json:"stores"`
}

// At scales the demand to a beam of another rate.
func (d Demand) At(rate float64) Demand {
	if d.Rate == 0 {
		return d
	}
	return Demand{rate, d.Farm * rate / d.Rate, d.Stores * rate / d.Rate}
}
