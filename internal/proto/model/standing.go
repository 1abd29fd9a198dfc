package model

// Standing is what an operator has declared a node to be.
type Standing string

// The standings.
const (
	Present Standing = "present"
	// Absent means that the node is not waited for. Events are built without an
	// absent readout, and the copies on an absent store count as destroyed.
	Absent Standing = "absent"
	// Retired gives a farm node no more work, and moves a store's data to others.
	// The store may be switched off once NodeStatus.Segments is 0.
	Retired Standing = "retired"
)
