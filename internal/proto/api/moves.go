package api

import "context"

// Move says that a run's undecided events under one menu are to be decided under another,
// whose stage one is identical. Those that are decided keep their version.
type Move struct {
	Run  uint32 `json:"run"`
	From string `json:"from"`
	To   string `json:"to"`
}

// MoveBacklog asks for a run's backlog to be decided under a stored menu. Run 0 is the newest.
type MoveBacklog struct {
	Run  uint32 `json:"run"`
	Menu string `json:"menu"`
}

// Moved tells what became of each menu in the backlog.
type Moved struct {
	Run  uint32   `json:"run"`
	To   string   `json:"to"`
	From []string `json:"from"`
	// Left has, by version, why the others stay.
	Left map[string]string `json:"left,omitempty"`
}

// MoveBacklog fails unless some of the backlog can move.
func (c *Client) MoveBacklog(ctx context.Context, request MoveBacklog) (Moved, error) {
	return call(ctx, c, CallMoveBacklog, request, MenuWait)
}
