package nodeapi

import (
	"context"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// MenuAnswers says which menus a farm node can run.
type MenuAnswers struct {
	Node    string `json:"node,omitempty"`
	Program string `json:"program"` // as in its heartbeats
	// Refusals has an entry for each version that the node has tried: why it cannot run that menu, or "" if it can.
	Refusals map[string]string `json:"refusals,omitempty"`
}

// TryMenus returns the versions of all the menus that control wants the node to have set up. If the node has answered
// for each of them, the call first waits up to MenuWait for another.
func (c *Client) TryMenus(ctx context.Context, answers MenuAnswers) ([]string, error) {
	return rpc.Do(ctx, c.conn, CallTryMenus, answers, userapi.MenuWait)
}
