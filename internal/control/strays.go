package control

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// A stray is a node that reaches a follower and not the leader. A node that finds the leader stays with it, so only a
// stray keeps calling followers. Each follower names its callers in its own heartbeats, and the leader hands over to one
// whose strays the site cannot do without. A node that is down calls nobody, and so causes no handover.

const (
	// A node is a stray once it has called a follower over strayAfter, with no word to the leader meanwhile.
	strayAfter = 5 * time.Second
	// strayLapse is longer than a stray takes to try every member.
	strayLapse = 20 * time.Second
	// After a handover a member rests before it makes another, since every member may have strays. The rest doubles each
	// time, and starts again after a long time without a handover.
	firstRest, longestRest = 30 * time.Second, 10 * time.Minute
	handOverWithin         = 5 * time.Second
	// mostCallers is more than any site has nodes.
	mostCallers = 1 << 14
)

// callers is the nodes whose heartbeats a follower has turned away since its own last heartbeat.
type callers struct {
	mu    sync.Mutex
	names map[string]bool
}

// note takes the text of one heartbeat, or of a batch of them.
func (c *callers) note(text []byte) {
	beats := make([]struct {
		Node site.Node `json:"node"`
	}, 1)
	if json.Unmarshal(text, &beats[0]) != nil && json.Unmarshal(text, &beats) != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.names == nil {
		c.names = map[string]bool{}
	}
	for _, beat := range beats {
		if len(c.names) < mostCallers {
			c.names[beat.Node.Name()] = true
		}
	}
}

// tell moves the callers to a heartbeat of this member's.
func (c *callers) tell(beat *nodeapi.Heartbeat) {
	c.mu.Lock()
	defer c.mu.Unlock()
	beat.TurnedAway, c.names = slices.Collect(maps.Keys(c.names)), nil
}

// strays is what a leader has been told of the nodes that have not called it since.
type strays struct {
	mu    sync.Mutex
	calls map[string]map[string]span // by follower, and then by node
}

type span struct{ first, last time.Time }

// hear takes in any node's heartbeat. If that is a follower's and has news, it returns the follower's strays.
func (s *strays) hear(beat *nodeapi.Heartbeat, now time.Time) (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := beat.Node.Name()
	for _, calls := range s.calls {
		delete(calls, from)
	}
	if beat.Node.Role != site.Control || !beat.Ready || len(beat.TurnedAway) == 0 {
		return nil
	}
	if s.calls == nil {
		s.calls = map[string]map[string]span{}
	}
	if s.calls[from] == nil {
		s.calls[from] = map[string]span{}
	}
	calls := s.calls[from]
	maps.DeleteFunc(calls, func(_ string, c span) bool { return now.Sub(c.last) > strayLapse })
	for _, name := range beat.TurnedAway {
		c, known := calls[name]
		if c.last = now; !known {
			c.first = now
		}
		calls[name] = c
	}
	for name, c := range calls {
		if c.last.Sub(c.first) >= strayAfter {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// needed reports whether some sorted names include a readout, a store or half of the farm nodes that are alive.
// Any store may be the last of a second rack, or have a result that a block waits for.
func needed(names []string, members []ledger.Member, pulses []health.Pulse, now time.Time) bool {
	alive, named := map[site.Role]int{}, map[site.Role]int{}
	for i, m := range members {
		if m.Standing != model.Present {
			continue
		}
		_, found := slices.BinarySearch(names, m.Node.Name())
		if found {
			named[m.Node.Role]++
		}
		if found || pulses[i].Alive(now) {
			alive[m.Node.Role]++
		}
	}
	return named[site.Readout] > 0 || named[site.Store] > 0 || named[site.Farm] > 0 && 2*named[site.Farm] >= alive[site.Farm]
}

// handovers spaces out a member's handovers, over all of its terms.
type handovers struct {
	to func(ctx context.Context, member string) error

	mu   sync.Mutex
	last time.Time
	rest time.Duration
}

// due reports whether a handover may be made now, and if so counts it as made.
func (h *handovers) due(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	since := now.Sub(h.last)
	if since < h.rest {
		return false
	} else if since > 2*longestRest {
		h.rest = 0
	}
	h.last, h.rest = now, min(max(2*h.rest, firstRest), longestRest)
	return true
}

// heedStrays hands over to the follower whose heartbeat this is, if it reaches nodes that the site needs and this leader does not.
func (l *leader) heedStrays(beat *nodeapi.Heartbeat, now time.Time) {
	names, follower := l.strays.hear(beat, now), beat.Node.Name()
	if len(names) == 0 || follower == l.name {
		return
	}
	var members []ledger.Member
	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		masked := lg.Masked()
		members = slices.DeleteFunc(lg.Members(), func(m ledger.Member) bool { return model.AllMasked(m.Node, masked) })
	})
	if !needed(names, members, l.roster.pulses(members), now) || !l.handovers.due(now) {
		return
	}
	l.log.Warn("handing over to a member that nodes can reach", "to", follower, "nodes", view.SomeOf(names))
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), handOverWithin)
		defer cancel()
		if err := l.handovers.to(ctx, follower); err != nil {
			l.log.Warn("cannot hand over", "to", follower, "error", err)
		}
	}()
}
