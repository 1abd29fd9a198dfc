package record

import (
	"slices"
	"strings"
	"time"
)

// A Banner is an answer to `kestrel status`.
type Banner struct {
	// From and Until are the times at which the checker asked and was answered.
	From, Until time.Time

	Leader     string
	Alarms     []Alarm
	Run        struct{ Run uint32 }
	DeadTime   uint64 `json:"dead_time_events"`
	Incomplete uint64 `json:"incomplete_events"`
	Menu       string
	Masked     []int `json:"masked_boards"`
	Backlog    struct {
		Held           bool    `json:"stage2_held"`
		HeldByRecovery []int   `json:"held_by_recovery,omitempty"`
		OldestOpenS    float64 `json:"oldest_open_s"`
	}
	Nodes []NodeState
}

// A NodeState is what a status says of one node.
type NodeState struct {
	Name, Role, Standing string
	Alive, Ready         bool
}

// An Alarm names the parties at fault.
type Alarm struct {
	Name    string
	Since   time.Time
	Parties []struct{ Kind, Name string }
}

// Raises reports whether the status has an alarm of that name.
func (b Banner) Raises(name string) bool {
	return slices.ContainsFunc(b.Alarms, func(a Alarm) bool { return a.Name == name })
}

// Troubles lists the nodes that are down, and the alarms which say that a node or its data is missing now.
// It leaves out alarms about the beam and about the past.
func (b Banner) Troubles() (names []string) {
	for _, n := range b.Nodes {
		if !n.Alive || !n.Ready {
			names = append(names, n.Name)
		}
	}
	endings := []string{"_silent", "_unreached", "_awaited", "_absent", "_stalled", "_replicated", "_unreachable", "_destroyed", "_stale", "_quorum"}
	for _, a := range b.Alarms {
		endsWith := func(ending string) bool { return strings.HasSuffix(a.Name, ending) }
		if a.Name != "board_silent" && slices.ContainsFunc(endings, endsWith) {
			names = append(names, a.Name)
		}
	}
	return names
}

// HealsWithin is how long after the last fault a status may still show troubles.
const HealsWithin = 14 * time.Second

// A Change is a numbered entry of `kestrel history`.
type Change struct {
	Seq                 uint64
	Time                time.Time
	Who, Action, Detail string
}

// ByOperator tells the entries that commands made from those that the site made by itself.
func (c Change) ByOperator() bool { return strings.HasPrefix(c.Who, "operator") }

// A Reading is the history as one control node gave it through the API.
type Reading struct {
	Node        string
	From, Until time.Time
	Changes     []Change
}
