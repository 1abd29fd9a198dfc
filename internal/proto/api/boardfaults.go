package api

// The ways in which a board makes events incomplete. Each names an alarm, and a
// family of counters on the farm nodes, labelled by board.
const (
	BoardSilent    = "board_silent"
	BoardGarbled   = "board_garbled"
	BoardOutOfStep = "board_out_of_step"
)
