package control

import (
	"context"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

const storesReportWithin = nodeapi.SyncPeriod * 3 / 2

// rollCall has the nodes that have sent a heartbeat since a question was asked. A node counts as alive for seconds
// after it has stopped, which is too long for a script that stops one machine and at once asks about the next.
type rollCall struct {
	asked    time.Time
	answered map[string]pulse
}

// callRoll waits until every node that seems alive has sent another heartbeat, or has missed its turn.
func (l *leader) callRoll(ctx context.Context) rollCall {
	const poll = 50 * time.Millisecond
	call := rollCall{asked: time.Now()}
	for complete := false; !complete && pace.Sleep(ctx, poll); {
		call.answered, complete = l.roster.heardSince(call.asked, time.Now())
	}
	return call
}

// heardSince returns the heartbeats that have come since a time. complete means that no further node is about to call.
func (r *roster) heardSince(asked, now time.Time) (answered map[string]pulse, complete bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// Stores report to the ledger apart from their heartbeats, and a new leader has yet to meet the nodes.
	answered, complete = map[string]pulse{}, now.Sub(asked) > storesReportWithin && now.Sub(r.began) > r.lateAfter
	for name, p := range r.nodes {
		if !p.at.Before(asked) {
			answered[name] = p
		} else if now.Sub(p.at) <= r.lateAfter {
			complete = false
		}
	}
	return answered, complete
}

// ready reports whether a member has answered, and can work.
func (c rollCall) ready(m ledger.Member) bool {
	p, answered := c.answered[m.Node.Name()]
	return answered && p.Ready && m.Standing == model.Present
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
		n, beat := m.Node, c.answered[m.Node.Name()].Heartbeat
		// A member keeps the address in the leader's site file, which may be from before the node moved.
		movedThere := beat != nil && n.Role == site.Control && there(beat.Node)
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
