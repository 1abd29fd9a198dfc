package userapi

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// MoveBacklog asks for a run's backlog to be decided under a stored menu. Run 0 is the newest.
type MoveBacklog struct {
	Run  ids.Run `json:"run"`
	Menu string  `json:"menu"`
	// Force skips control's trial of the menu on a sample of the backlog.
	Force bool `json:"force,omitempty"`
	// Tried, with Force, lists the menus that the caller's own trial has covered. The move is refused if it would reach another.
	Tried []string `json:"tried,omitempty"`
	// Histograms, as storing a file has returned them, become those of the menu. Without them it keeps its own.
	Histograms *model.FileHistograms `json:"histograms,omitempty"`
}

// Moved tells what became of each menu in the backlog.
type Moved struct {
	Run  ids.Run  `json:"run"`
	To   string   `json:"to"`
	From []string `json:"from"`
	// Left has, for each menu whose backlog does not move, the reason why.
	Left map[string]string `json:"left,omitempty"`
	// Variants lists the menus of From that have other lines off than To, or another release in stage one.
	Variants []Variant `json:"variants,omitempty"`
}

// Variant says that one menu's events are decided under a version of the menu asked for, with the same lines off.
type Variant struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// MoveBacklog fails unless some of the backlog can move.
func (c *Client) MoveBacklog(ctx context.Context, request MoveBacklog) (Moved, error) {
	return rpc.Command(ctx, c.conn, CallMoveBacklog, request, MenuWait)
}
