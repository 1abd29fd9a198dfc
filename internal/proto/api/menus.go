package api

import (
	"context"
	"time"
)

// The calls about what the farm can run.
var (
	CallTryMenus    = Call[MenuAnswers, []string]{"/v1/menus/try", ForNodes}
	CallSwitchLines = Call[SwitchLines, Menu]{"/v1/menus/lines", ForOperators}
)

// MenuWait is how long the leader may hold a call while menus are tried.
const MenuWait = 6 * time.Second

// MenuRefused is a family of gauges, by version, of the menus that a farm node cannot run.
const MenuRefused = "menu_refused"

// MenuAnswers says which menus a farm node can run.
type MenuAnswers struct {
	Program string `json:"program"` // as in its heartbeats
	// Refusals has, for each version that it has tried, why it cannot, or "" if it can.
	Refusals map[string]string `json:"refusals,omitempty"`
}

// TryMenus waits up to MenuWait for menus that control wants the node to try, and returns their versions.
func (c *Client) TryMenus(ctx context.Context, answers MenuAnswers) ([]string, error) {
	return call(ctx, c, CallTryMenus, answers, MenuWait)
}

// SwitchLines names lines of the menu in force.
type SwitchLines struct {
	Lines []string `json:"lines"`
	On    bool     `json:"on"`
}

// SwitchLines puts in force the version of the current menu that has these lines on, or off.
func (c *Client) SwitchLines(ctx context.Context, request SwitchLines) (Menu, error) {
	return command(ctx, c, CallSwitchLines, request, MenuWait)
}
