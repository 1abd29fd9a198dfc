package roster

// This file is where the ledger asks package health about nodes. Whether a store's copies count is another question,
// which the store's own calls settle (tracker/stores.go).

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// evidence is what this leader has heard from the members.
type evidence struct {
	Listener health.Listener
	Pulses   map[string]health.Pulse
	Builders health.Builders
}

func (ms *Members) Hear(beat nodeapi.Heartbeat, now time.Time) {
	if name := beat.Node.Name(); ms.ByName[name] != nil {
		ms.Pulses[name] = ms.Pulses[name].Next(&beat, now)
	}
	ms.Builders.Hear(&beat, now)
}

func (ms *Members) View() health.View {
	v := health.View{Listener: ms.Listener, Now: ms.Now, Pulses: ms.Pulses}
	for _, st := range ms.Stores {
		if st.Standing == model.Present {
			v.Stores = append(v.Stores, st.Node)
		}
	}
	return v
}

// BootOf identifies the process that last sent a member's heartbeat, or is 0.
func (ms *Members) BootOf(m *tracker.NodeEntry) uint64 {
	if p := ms.Pulses[m.Node.Name()]; p.Heartbeat != nil {
		return p.Boot
	}
	return 0
}

// Silent reports whether a member has gone unheard for too long.
func (ms *Members) Silent(m *tracker.NodeEntry) bool {
	if m.Store != nil {
		return !m.Store.Live
	}
	return ms.Listener.Runs(ms.Pulses[m.Node.Name()], ms.Now) == health.No
}

// MayBuild reports whether a farm node works, or may well. One that has missed heartbeats, and that the dispatcher lacks
// too, is known to be dead seconds before its silence alone would show that.
func (ms *Members) MayBuild(v health.View, m *tracker.NodeEntry) bool {
	heard := cmp.Or(v.Pulses[m.Node.Name()].At, v.Began)
	return v.Works(m.Node.Name()).Answer() != health.No && !ms.Builders.Lost(m.Node.Index, heard.Add(ms.Notice()))
}

// FarmUnheard reports whether a farm node that is present has fallen silent, and may be building still.
func (ms *Members) FarmUnheard() bool {
	for _, m := range ms.ByName {
		if m.Node.Role == site.Farm && m.Standing == model.Present && ms.Builders.Uses(m.Node.Index, ms.Now) != health.No && ms.Silent(m) {
			return true
		}
	}
	return false
}

func (ms *Members) WorkingFarmNode(index int) *site.Node {
	if m := ms.ByName[site.Node{Role: site.Farm, Index: index}.Name()]; m != nil && ms.GetsWork(m) {
		return &m.Node
	}
	return nil
}

// Succession is the order in which the present readouts take over as dispatcher. Those that the site file names come first.
// The racks then take turns, so that the loss of one leaves a readout near the front. Those whose boards are all masked
// may well be switched off, and go last.
func (ms *Members) Succession() []int {
	line, turn, inRack := ms.Indexes(site.Readout, true), map[int]int{}, map[int]int{}
	for _, i := range line {
		if node := ms.ByName[site.Node{Role: site.Readout, Index: i}.Name()].Node; model.AllMasked(node, ms.Head.Masked) {
			turn[i] = len(line) + 1
		} else if !node.Dispatcher {
			inRack[node.Rack]++
			turn[i] = inRack[node.Rack]
		}
	}
	slices.SortStableFunc(line, func(a, b int) int { return cmp.Compare(turn[a], turn[b]) })
	return line
}
