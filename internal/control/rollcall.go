package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

const storesReportWithin = nodeapi.SyncPeriod * 3 / 2

// rollCall is a view that relies only on heartbeats which have come since a question was asked.
type rollCall struct {
	health.View
	countsUntil map[string]time.Time // as in roster
	// readoutBuffer is the site's, over which the dispatcher averages its estimates.
	readoutBuffer time.Duration
}

// callRoll waits until every node that seems alive has sent another heartbeat, or has missed its turn.
func (l *leader) callRoll(ctx context.Context) rollCall {
	const poll = 50 * time.Millisecond
	asked := time.Now()
	for due := true; due && pace.Sleep(ctx, poll); {
		// Stores report to the ledger apart from their heartbeats, and a new leader has yet to meet the nodes.
		now := time.Now()
		due = now.Sub(asked) <= storesReportWithin || now.Sub(l.roster.Began) <= l.roster.LateAfter || l.roster.someDue(asked, now)
	}
	call := rollCall{l.roster.view(time.Now()), l.roster.countedOn(), l.site.ReadoutBuffer}
	call.Asked = asked
	return call
}

func (r *roster) countedOn() map[string]time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.countsUntil)
}

// someDue reports whether some node is about to send its first heartbeat since a time.
func (r *roster) someDue(asked, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.nodes {
		if p.At.Before(asked) && !r.Late(p, now) {
			return true
		}
	}
	return false
}

// answered reports whether a member has answered the roll call.
func (c rollCall) answered(m ledger.Member) bool {
	_, fresh := c.Heard(m.Node.Name())
	return fresh
}

// choose returns the members that a selection names, in the order of the list.
func (c rollCall) choose(members []ledger.Member, s userapi.NodeSelection) (chosen []ledger.Member, _ error) {
	named := map[string]bool{}
	for _, m := range members {
		named[m.Node.Name()] = false
	}
	for _, pattern := range s.Nodes {
		names, err := site.Expand("node", pattern)
		if err != nil {
			return nil, rpc.ErrInvalid.With("%v", err)
		}
		for _, name := range names {
			if _, known := named[name]; !known {
				return nil, rpc.ErrNotFound.With("there is no node %q; names look like store-2, and `kestrel status` lists them", name)
			}
			named[name] = true
		}
	}
	there := func(n site.Node) bool {
		return n.Host == s.Host && s.Host != "" || s.Rack != nil && n.Rack == *s.Rack && (n.Role != site.Readout || len(s.Roles) > 0)
	}
	for _, m := range members {
		n := m.Node
		beat, answered := c.Heard(n.Name())
		// A member keeps the address in the leader's site file, which may be from before the node moved.
		movedThere := answered && n.Role == site.Control && there(beat.Node)
		if (named[n.Name()] || there(n) || movedThere) && (len(s.Roles) == 0 || slices.Contains(s.Roles, n.Role)) {
			chosen = append(chosen, m)
		}
	}
	if len(chosen) == 0 {
		return nil, rpc.ErrNotFound.With("no node fits that host, rack or role; `kestrel status --json` has them for each node")
	}
	return chosen, nil
}

// namesWhere names those of some members for which a condition holds.
func namesWhere(members []ledger.Member, holds func(ledger.Member) bool) (names []string) {
	for _, m := range members {
		if holds(m) {
			names = append(names, m.Node.Name())
		}
	}
	return names
}

func namesOf(members []ledger.Member) []string {
	return namesWhere(members, func(ledger.Member) bool { return true })
}

func nodesOf(members []ledger.Member) []site.Node {
	nodes := make([]site.Node, len(members))
	for i, m := range members {
		nodes[i] = m.Node
	}
	return nodes
}
