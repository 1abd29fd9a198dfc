package userapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// These are the calls for maintenance. Each is described at the Client method of the same name.
var (
	CallOKToStop = rpc.Call[NodeSelection, StopVerdict]{Path: "/v1/nodes/ok-to-stop", Access: rpc.ForReaders}
	CallDrain    = rpc.Call[DrainNodes, StopVerdict]{Path: "/v1/nodes/drain", Access: rpc.ForOperators}
	CallResume   = rpc.Call[ResumeNodes, NodeNames]{Path: "/v1/nodes/resume", Access: rpc.ForOperators}
	CallForget   = rpc.Call[NodeSelection, NodeNames]{Path: "/v1/nodes/forget", Access: rpc.ForOperators}
)

const (
	// DefaultDrain is the length of a drain that states none, and LongestDrain the most that one may state.
	DefaultDrain, LongestDrain = 30 * time.Minute, 24 * time.Hour
	// RollCallWait is the longest that control holds one of these calls, while it waits to hear every node afresh.
	RollCallWait = 4 * time.Second
)

// NodeSelection chooses nodes in exactly one of three ways: by their names, by their machine or by their rack.
type NodeSelection struct {
	// Nodes has names such as "store-2", or patterns such as "farm-[100-199]".
	Nodes []string `json:"nodes,omitempty"`
	Host  string   `json:"host,omitempty"`
	// Rack chooses no readout unless Roles asks for readouts, because no other node can do a readout's work.
	Rack *int `json:"rack,omitempty"`
	// Roles narrows Host or Rack to the nodes of these roles.
	Roles []site.Role `json:"roles,omitempty"`
}

func (s NodeSelection) check() error {
	ways := slices.DeleteFunc([]bool{len(s.Nodes) > 0, s.Host != "", s.Rack != nil}, func(used bool) bool { return !used })
	if len(ways) != 1 {
		return errors.New(`it must have exactly one of "nodes", "host" and "rack"`)
	} else if len(s.Nodes) > 0 && len(s.Roles) > 0 {
		return errors.New(`"roles" goes only with "host" or "rack"`)
	} else if len(s.Nodes) == 0 && s.Roles != nil && len(s.Roles) == 0 {
		return errors.New(`"roles" is empty; leave it out to mean every role`)
	}
	for _, role := range s.Roles {
		if !slices.Contains(site.AllRoles, role) {
			return fmt.Errorf("%q is none of the roles %v", role, site.AllRoles)
		}
	}
	return nil
}

// NodeNames lists the nodes that a selection has chosen.
type NodeNames struct {
	Nodes []string `json:"nodes"`
}

// StopVerdict says whether some nodes can be stopped now, together with all those that are drained.
type StopVerdict struct {
	NodeNames
	// OK means that stopping them would cost no event, and would put no data out of reach. Otherwise Obstacles says why not.
	OK        bool     `json:"ok"`
	Obstacles []string `json:"obstacles,omitempty"`
	// Passing means that every obstacle is likely to go by itself within seconds, as after a restart.
	Passing bool `json:"passing,omitempty"`
	// Duties is the work that the nodes still have. Stopping them with duties is safe, and has that work done again.
	Duties []string `json:"duties,omitempty"`
	// ReadoutsLeft names the readouts in the chosen rack. The verdict holds only if they keep running.
	ReadoutsLeft []string `json:"readouts_left,omitempty"`
	// DrainedUntil is when the first of the nodes' drains ends. It is zero unless all of them are drained.
	DrainedUntil time.Time `json:"drained_until,omitzero"`
}

// OKToStop asks whether some nodes can be stopped now. It changes nothing.
func (c *Client) OKToStop(ctx context.Context, nodes NodeSelection) (StopVerdict, error) {
	return rpc.Do(ctx, c.conn, CallOKToStop, nodes, RollCallWait)
}

// DrainNodes takes nodes out of use for a time.
type DrainNodes struct {
	NodeSelection
	For time.Duration `json:"for_ns,omitempty"` // 0: DefaultDrain
	// Force drains the nodes even if the verdict has obstacles.
	Force bool `json:"force,omitempty"`
}

func (r DrainNodes) check() error {
	if r.For != 0 && (r.For < time.Second || r.For > LongestDrain) {
		return fmt.Errorf("a drain lasts from 1s to %v, not %v", LongestDrain, r.For)
	}
	return r.NodeSelection.check()
}

// Drain takes nodes out of use if the verdict that it returns is OK, or if the request forces it. The nodes then hand on
// their duties, which OKToStop shows.
func (c *Client) Drain(ctx context.Context, request DrainNodes) (StopVerdict, error) {
	return rpc.Command(ctx, c.conn, CallDrain, request, RollCallWait)
}

// ResumeNodes ends the drain of some nodes.
type ResumeNodes struct {
	NodeSelection
	// Force ends the drain of nodes that are still down, so that repair replaces their copies.
	Force bool `json:"force,omitempty"`
	// Restarted counts a node as back only once it has started again since it was drained.
	Restarted bool `json:"restarted,omitempty"`
}

func (r ResumeNodes) check() error {
	if r.Force && r.Restarted {
		return errors.New(`"force" waits for no node, so it does not go with "restarted"`)
	}
	return r.NodeSelection.check()
}

// Resume puts drained nodes back to use. It returns ErrNotReady, and changes nothing, while one of them is down.
func (c *Client) Resume(ctx context.Context, request ResumeNodes) (NodeNames, error) {
	return rpc.CommandWithin(ctx, c.conn, CallResume, request, RollCallWait, 0)
}

// Forget takes nodes that have left the site off control's list.
func (c *Client) Forget(ctx context.Context, nodes NodeSelection) (NodeNames, error) {
	return rpc.Command(ctx, c.conn, CallForget, nodes, RollCallWait)
}
