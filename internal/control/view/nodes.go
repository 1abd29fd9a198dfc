package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// Role is the nodes of one role, by rack, so that a rack's failure shows as one.
type Role struct {
	Name    site.Role `json:"name"`
	Summary string    `json:"summary"` // names the nodes that are not up
	Racks   []Rack    `json:"racks"`
}

// Rack is a role's nodes in one rack.
type Rack struct {
	Number int    `json:"number"`
	Nodes  []Node `json:"nodes"`
}

// Node is one cell of the map.
type Node struct {
	Name   string `json:"name"`
	State  string `json:"state"` // up, unready, full, silent, absent or retired
	Detail string `json:"detail"`
}

const namesShown = 6

func roles(nodes []api.NodeStatus) []Role {
	var list []Role
	for _, name := range site.Roles {
		racks, byState := map[int][]Node{}, map[string][]string{}
		total := 0
		for _, n := range nodes {
			if n.Role == name {
				cell := NodeOf(n)
				racks[n.Rack] = append(racks[n.Rack], cell)
				byState[cell.State] = append(byState[cell.State], n.Name)
				total++
			}
		}
		role := Role{Name: name, Summary: summary(byState, total), Racks: []Rack{}}
		for _, number := range slices.Sorted(maps.Keys(racks)) {
			role.Racks = append(role.Racks, Rack{Number: number, Nodes: racks[number]})
		}
		list = append(list, role)
	}
	return list
}

func summary(byState map[string][]string, total int) string {
	text := fmt.Sprintf("%s of %s up", Count(len(byState["up"])), Count(total))
	for _, state := range []string{"silent", "absent", "full", "unready", "retired"} {
		names := byState[state]
		if len(names) > 0 {
			text += fmt.Sprintf("; %s: %s", state, strings.Join(names[:min(len(names), namesShown)], ", "))
		}
		if len(names) > namesShown {
			text += fmt.Sprintf(" and %d more", len(names)-namesShown)
		}
	}
	return text
}

// NodeOf describes one node.
func NodeOf(n api.NodeStatus) Node {
	cell := Node{Name: n.Name, State: "up", Detail: fmt.Sprintf("%s, rack %d", n.Host, n.Rack)}
	switch {
	case cmp.Or(n.Standing, api.Present) != api.Present:
		cell.State = string(n.Standing)
	case !n.Alive:
		cell.State = "silent"
		cell.Detail += ", unheard for " + Span(n.SilentS)
	case n.Metrics["disk_full"] > 0:
		cell.State = "full"
	case !n.Ready:
		cell.State = "unready"
	}
	if n.Role == site.Store {
		cell.Detail += ", " + Count(n.Segments) + " segments"
	}
	for _, m := range nodeMetrics {
		if value, ok := n.Metrics[m.name]; ok && (value > 0 || !m.ifAny) {
			cell.Detail += ", " + fmt.Sprintf(m.format, m.write(value))
		}
	}
	return cell
}

var nodeMetrics = []struct {
	name, format string
	write        func(float64) string
	ifAny        bool
}{
	{"dispatching", "dispatching%.0s", Rate, true},
	{"events_in_per_s", "taking %s", Rate, false},
	{"memory_fill", "memory %s full", Percent, false},
	{"spill_fill", "spill %s full", Percent, true},
	{"events_built_per_s", "building %s", Rate, false},
	{"stage2_events_per_s", "stage two %s", Rate, false},
	{"bytes_written_per_s", "writing %s/s", bytes, false},
	{"buffer_fill", "buffer %s full", Percent, false},
	{"disk_free_bytes", "%s free", bytes, false},
	{"disk_full_in_s", "full in %s", Span, true},
}

func bytes(n float64) string { return scaled(n, "B") }
