package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Map groups the nodes of one role by rack, or the boards by readout, so that a whole group's failure shows as one.
type Map struct {
	Name    string  `json:"name"`
	Summary string  `json:"summary"` // names the cells that are not up
	Groups  []Group `json:"groups"`
}

// Group is a rack or a readout.
type Group struct {
	Name  string `json:"name"`
	Cells []Cell `json:"cells,omitempty"`
}

// Cell is a node or a board.
type Cell struct {
	Name   string `json:"name"`
	State  string `json:"state"`
	Detail string `json:"detail,omitempty"`
	// DrainEnds is in Unix seconds, since only the reader's side knows the time zone.
	DrainEnds int64 `json:"drain_ends,omitempty"`
}

const namesShown = 6

func roles(nodes []model.NodeStatus) (list []Map) {
	for _, role := range site.AllRoles {
		racks, all, versions := map[int][]Cell{}, []Cell{}, map[string]int{}
		var covered []string
		for _, n := range nodes {
			if n.Role == role {
				cell := NodeOf(n)
				racks[n.Rack], all = append(racks[n.Rack], cell), append(all, cell)
				versions[n.Version]++
				if len(n.Spares) > 0 {
					covered = append(covered, n.Name)
				}
			}
		}
		if len(all) == 0 && !slices.Contains(site.Roles, role) {
			continue
		}
		m := Map{Name: string(role), Summary: summary(all, slices.Clone, "silent", "absent", "full", "unready", "waiting", "drained", "retired"), Groups: []Group{}}
		if len(covered) > 0 {
			m.Summary += "; a spare stands by for " + firstOf(covered, namesShown)
		}
		delete(versions, "")
		for _, version := range slices.Sorted(maps.Keys(versions)) {
			m.Summary += fmt.Sprintf("; %s on %s", Count(versions[version]), version)
		}
		for _, number := range slices.Sorted(maps.Keys(racks)) {
			m.Groups = append(m.Groups, Group{Name: strconv.Itoa(number), Cells: racks[number]})
		}
		list = append(list, m)
	}
	return list
}

// summary counts the cells that are up, and names those in the given states. shorten may condense each list of names.
func summary(cells []Cell, shorten func(names []string) []string, states ...string) string {
	byState := map[string][]string{}
	for _, cell := range cells {
		byState[cell.State] = append(byState[cell.State], cell.Name)
	}
	text := fmt.Sprintf("%s of %s up", Count(len(byState["up"])), Count(len(cells)))
	for _, state := range states {
		if names := shorten(byState[state]); len(names) > 0 {
			text += fmt.Sprintf("; %s: %s", state, firstOf(names, namesShown))
		}
	}
	return text
}

// NodeOf describes one node.
func NodeOf(n model.NodeStatus) Cell {
	cell := Cell{Name: n.Name, State: "up", Detail: fmt.Sprintf("%s, rack %d", n.Host, n.Rack)}
	switch {
	case cmp.Or(n.Standing, model.Present) != model.Present:
		cell.State = string(n.Standing)
	case n.Drain.InForce() && (n.Alive || !n.Drain.WasDown):
		cell.State, cell.DrainEnds = "drained", n.Drain.Until.Unix()
		cell.Detail += ", drained by " + n.Drain.By
		if !n.Alive {
			cell.Detail += ", unheard for " + Span(n.SilentS)
		}
	case !n.Alive:
		cell.State = "silent"
		cell.Detail += ", unheard for " + Span(n.SilentS)
	case n.Metrics["disk_full"] > 0:
		cell.State = "full"
	case !n.Ready && n.Role == site.Farm: // it offers no credit while readouts or stores keep it waiting
		if n.Metrics["events_built_per_s"] == 0 {
			cell.State = "waiting"
		}
	case !n.Ready:
		cell.State = "unready"
	}
	if n.Role == site.Store {
		cell.Detail += ", " + Counted(n.Segments, "segment", "segments")
	}
	for _, m := range nodeMetrics {
		if value, ok := n.Metrics[m.name]; ok && (value > 0 || !m.ifAny) {
			cell.Detail += ", " + fmt.Sprintf(m.format, m.write(value))
		}
	}
	if len(n.Spares) > 0 {
		cell.Detail += ", spare at " + SomeOf(n.Spares)
	}
	if n.Version != "" {
		cell.Detail += ", version " + n.Version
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
