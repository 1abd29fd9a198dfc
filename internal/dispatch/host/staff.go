package host

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

const (
	// pingSlack is how much later than its time an idle builder's ping may come.
	pingSlack = 200 * time.Millisecond
	// spareOwnFrom is the farm size from which the hosting node's own builder gets no slices, so that building cannot
	// starve the dispatcher. That costs such a farm at most 3% of its capacity. A smaller farm needs little
	// dispatching.
	spareOwnFrom = 32
	// idleFrom is the farm size from which many builders are idle for long. Their pings then show which are alive, and the
	// dispatcher's own builder is the last to get a slice.
	idleFrom = 12
	// ownWaitsFor is how long a new dispatcher of such a farm turns its own builder away while few others have come. That
	// builder would be the first to arrive, and would get the oldest slices just when its node is busiest. From site
	// version 3 on, that builder has attempts to hand over, and the roll call keeps it from being first.
	ownWaitsFor = time.Second
)

// Ping records a sign of life from a builder that has nothing to report.
func (n *Node) Ping(now time.Time, b *dispatch.Builder) {
	if s := n.sessionOf(b); s != nil {
		s.heard(now, b)
		if len(n.Farm) >= idleFrom { // on a smaller farm each gets a slice as often as it would ping
			s.dispatcher.Ping(s.beamTime(now), b, timing.PingAfter(len(n.Farm)))
		}
	}
}

// Queued records how long a builder's message waited in this process. A dispatcher whose messages queue for long is
// replaced.
func (n *Node) Queued(waited time.Duration) { n.turn.Queued(waited) }

// heard records that a builder has spoken. The node's own builder is reachable however badly the node is cut off, so it
// counts only if it is the whole farm.
func (s *session) heard(now time.Time, b *dispatch.Builder) {
	if s.spoke[b] = now; b != s.own || len(s.lead.node.Farm) == 1 {
		s.spoken = now
	}
}

// staffed reports whether the session has builders that have recently spoken.
func (s *session) staffed(now time.Time) bool {
	return len(s.builders) > 0 && now.Sub(s.spoken) < timing.PingAfter(len(s.lead.node.Farm))+pingSlack
}

// missing returns the site file's farm nodes that have no builder at this dispatcher. Farm nodes that joined the site
// later find the dispatcher by themselves.
func (s *session) missing() (farm []site.Node) {
	for _, node := range s.lead.node.Farm {
		if s.joined[node.Name()] == 0 {
			farm = append(farm, node)
		}
	}
	return farm
}

// Join adds a builder. It returns nil if the builder must ask again, as it must unless this node dispatches.
func (n *Node) Join(now time.Time, name string, sliceBytes int) *dispatch.Builder {
	n.turn.Asked(now, name)
	if n.followTurn(now); n.lead == nil {
		return nil
	}
	s := n.lead.session
	if name == n.Self.Name() && !n.keeps && len(n.Farm) > spareOwnFrom && len(s.builders) < spareOwnFrom && now.Sub(n.lead.began) < ownWaitsFor {
		return nil
	}
	if len(s.builders) == 0 {
		n.lead.rejoined(now)
	}
	s.revise()
	b := s.dispatcher.Join(name, sliceBytes)
	s.builders, s.obstacles[b] = append(s.builders, b), nil
	s.joined[name]++
	if s.names[b] = name; name == n.Self.Name() {
		if s.own = b; len(n.Farm) >= idleFrom {
			s.dispatcher.Spare(b)
		}
	}
	if s.own != nil && len(s.builders) == spareOwnFrom { // it may have offered credit while the others were coming
		s.dispatcher.Report(s.beamTime(now), s.own, wire.Report{})
	}
	s.heard(now, b)
	s.send(Message{Order: dispatch.Order{To: b}, Setup: s.setup})
	return b
}

// sessionOf is the session that a builder belongs to, or nil if that has ended.
func (n *Node) sessionOf(b *dispatch.Builder) *session {
	if n.lead != nil {
		if _, joined := n.lead.session.obstacles[b]; joined {
			return n.lead.session
		}
	}
	return nil
}

// Report takes a builder's report.
func (n *Node) Report(now time.Time, b *dispatch.Builder, report wire.Report) {
	if s := n.sessionOf(b); s != nil {
		if s.heard(now, b); b == s.own && len(s.builders) >= spareOwnFrom {
			report.Credit = 0
		}
		s.hearFindings(now, s.names[b], report.Results)
		s.dispatcher.Report(s.beamTime(now), b, report)
		s.assign(now)
	}
}

// Hinder records what a builder says keeps it from working.
func (n *Node) Hinder(b *dispatch.Builder, obstacles wire.Obstacles) {
	if s := n.sessionOf(b); s != nil {
		s.setObstacles(b, &obstacles)
		s.dispatcher.Refuse(b, obstacles.Menus)
	}
}

func (s *session) setObstacles(b *dispatch.Builder, obstacles *wire.Obstacles) {
	s.countReach(s.obstacles[b], -1)
	s.countReach(obstacles, 1)
	s.obstacles[b] = obstacles
}

func (s *session) countReach(obstacles *wire.Obstacles, by int) {
	if obstacles == nil {
		return
	}
	s.said += by
	for i := range s.reaching {
		s.reaching[i] += by
	}
	for _, i := range obstacles.Unreached {
		if i >= 0 && i < len(s.reaching) { // the builder's site file may have more readouts
			s.reaching[i] -= by
		}
	}
}

// Leave removes a builder whose connection has ended.
func (n *Node) Leave(now time.Time, b *dispatch.Builder) {
	if s := n.sessionOf(b); s != nil {
		s.dispatcher.Leave(b)
		s.setObstacles(b, nil)
		delete(s.obstacles, b)
		s.joined[s.names[b]]--
		delete(s.names, b)
		delete(s.spoke, b)
		if b == s.own {
			s.own = nil
		}
		s.builders = slices.DeleteFunc(s.builders, func(other *dispatch.Builder) bool { return other == b })
		s.assign(now)
	}
}
