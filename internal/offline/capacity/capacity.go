// Package capacity works out what a site needs for a given beam, and what it then
// absorbs. It is arithmetic on measured costs, with the rules that the dispatcher
// and the ledger size themselves by. journal/capacity-runs.md compares it with real fills.
package capacity

import (
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// Needs describes a beam and the machines on offer.
type Needs struct {
	// Scenario gives the rate, the detector, the menu's shares, the racks, and the
	// readouts' memory and spill.
	Scenario scenario.Scenario
	// If Given is set, the numbers of nodes and the buffer's size also come from Scenario. Otherwise the plan chooses
	// them.
	Given bool
	// BoardBytes, unless nil, replaces the synthetic detector's sizes. It is scaled to the scenario's EventBytes.
	BoardBytes []float64
	// Cabling, unless nil, is how many boards each of the Given readouts serves.
	Cabling []int
	// DisksPerMachine is how many stores share a machine's cores and link. If it is 0, the scenario says.
	DisksPerMachine int
	// Basis says where the figures come from, if not from a scenario.
	Basis []string

	// KeptBytes, unless nil, is the bytes of saved events and summaries for each collision. Otherwise the scenario says.
	KeptBytes *float64
	// Stage1 and Stage2 are the median times to judge one event.
	Stage1, Stage2 time.Duration
	// PackingSaves is the share of a fragment's bytes that a readout or a builder leaves out by packing it.
	PackingSaves float64
	// Lag is how far stage two may be behind after a fill that lasts for Fill.
	Lag, Fill time.Duration
	// Load is the most that may be used of any core, link or disk, from 0 to 1.
	Load float64
	// StoreFailures and RackFailures are the shares of the stores and of the racks that a year destroys.
	StoreFailures, RackFailures float64

	Readout, Farm, Store Machine
	// OneMachineCores, unless it is 0, means that all the Given nodes share one machine with so many cores, and Store's disk.
	OneMachineCores int
}

// Machine is what one node of a role has.
type Machine struct {
	Cores     int
	LinkGbitS float64 // each way, as TCP gets it
	DiskMBS   float64 // synced writes, and reads are taken to cost as much; a farm node needs none
}

// DefaultNeeds is for the reference algorithms on ordinary servers.
func DefaultNeeds() Needs {
	server := Machine{Cores: 32, LinkGbitS: 25, DiskMBS: 1500}
	return Needs{
		Scenario: scenario.Default(), Stage1: 19 * time.Microsecond, Stage2: 385 * time.Microsecond, PackingSaves: 0.3,
		Lag: 4 * time.Hour, Fill: 12 * time.Hour, Load: 0.7, Readout: server, Farm: server, Store: server,
		StoreFailures: 0.02, RackFailures: 0.002,
	}
}

func (n Needs) check() error {
	for i, m := range []Machine{n.Readout, n.Farm, n.Store} {
		if role := []string{"readout", "farm node", "store"}[i]; m.Cores < 1 || !(m.LinkGbitS > 0) || !(m.DiskMBS > 0) {
			return fmt.Errorf("a %s's cores, link speed and disk speed must all be above 0", role)
		}
	}
	switch {
	case !(n.Load > 0 && n.Load <= 1):
		return fmt.Errorf("the load is %v, and must be above 0 and at most 1", n.Load)
	case !(min(n.StoreFailures, n.RackFailures) >= 0 && max(n.StoreFailures, n.RackFailures) <= 1):
		return errors.New("the shares of stores and of racks that fail in a year must be from 0 to 1")
	case n.OneMachineCores < 0:
		return errors.New("the one machine must have at least one core")
	case n.KeptBytes != nil && !(*n.KeptBytes >= 0 && *n.KeptBytes <= 2*event.MaxEventBytes):
		return fmt.Errorf("the bytes kept for each collision must be from 0 to %d", 2*event.MaxEventBytes)
	case n.Stage1 < 0 || n.Stage2 < 0:
		return errors.New("a stage cannot take less than no time")
	case n.Fill <= 0 || n.Lag < 0 || n.Lag > n.Fill:
		return fmt.Errorf("a lag of %v does not fit in a fill of %v", n.Lag, n.Fill)
	case n.Scenario.PeakRate() <= 0:
		return errors.New("the scenario has no beam")
	}
	if n.BoardBytes == nil {
		return n.Scenario.Check()
	}
	// Another detector need not be one that the generator can make.
	c := &yamlfile.Checker{}
	profile.Check(c, n.Scenario.Rate, n.Scenario.Block, nil)
	yamlfile.Within(c, "event_bytes", n.Scenario.Detector.EventBytes, len(n.BoardBytes)*event.MinFragmentBytes, event.MaxEventBytes)
	yamlfile.Within(c, "stage1_pass", n.Scenario.Menu.Stage1Pass, 0, 1)
	return c.Err
}

// Plan is a site, and how it would fare at the beam's highest rate.
type Plan struct {
	Rate    float64 `json:"rate"`
	Readout Role    `json:"readout"`
	Farm    Role    `json:"farm"`
	Store   Role    `json:"store"`
	// StoreRackLost is the stores that are left after a rack's loss, while they repair it.
	StoreRackLost Role `json:"store_rack_lost"`
	// OneMachine is set if all nodes share a machine. Its CPUShare is of the cores' time that such a machine can use.
	OneMachine *Role `json:"one_machine,omitempty"`
	// CeilingRate is where the first core, link or disk is used up, and Bottleneck says which.
	CeilingRate float64    `json:"ceiling_rate"`
	Bottleneck  Bottleneck `json:"bottleneck"`

	SliceEvents uint64  `json:"slice_events"`
	SliceBytes  float64 `json:"slice_bytes"`
	SlicesPerS  float64 `json:"slices_per_s"`
	// PiecesPerS counts the messages in which all readouts together send their parts of the slices.
	PiecesPerS float64 `json:"pieces_per_s"`

	// ReadoutMemoryBytes is the memory of the busiest readout, and BufferBytes is the buffer of each store.
	ReadoutMemoryBytes float64 `json:"readout_memory_bytes"`
	BufferBytes        float64 `json:"buffer_bytes"`
	// KeptBytesPerS is one copy of the saved events and summaries.
	KeptBytesPerS float64 `json:"kept_bytes_per_s"`
	// DiskBytes is what each store needs for its buffer, the room for repair beside it, and what is kept of one fill.
	DiskBytes float64 `json:"disk_bytes"`
	// PrescalesAt is the fill of the buffer above which prescales rise.
	PrescalesAt float64 `json:"prescales_at"`
	// BufferBytesPerS is how fast all buffers together fill while stage two is held, until builders begin to pack.
	BufferBytesPerS float64 `json:"buffer_bytes_per_s"`
	SegmentsPerS    float64 `json:"segments_per_s"`
	WaitingSegments float64 `json:"waiting_segments"` // at the full lag

	// With the farm or the stores all down, readouts spill after SpillAfterS and
	// lose events after OutageS.
	SpillAfterS float64 `json:"spill_after_s"`
	OutageS     float64 `json:"outage_s"`
	// FarmMayLose is the share of the farm that can go with no protected event lost: the rest then
	// builds in two steps, with the top prescales and no stage two. Up to FarmSpare, nothing is shed.
	FarmSpare   float64 `json:"farm_spare"`
	FarmMayLose float64 `json:"farm_may_lose"`
	// With stage two held, prescales rise after ShedAfterS. An empty buffer would be
	// full after FullAfterS if they did not. Both are 0 if nothing is parked.
	ShedAfterS float64 `json:"shed_after_s"`
	FullAfterS float64 `json:"full_after_s"`
	// DrainS is how long the full lag takes to work off with no beam.
	DrainS float64 `json:"drain_s"`

	Repair Repair `json:"repair"`

	// Basis says where the figures come from, if not from a scenario.
	Basis []string `json:"basis,omitempty"`
	// Warnings are the ways in which the site falls short.
	Warnings []string `json:"warnings"`
}

// Role is the nodes of one role. Its shares, from 0 to 1, are the busiest node's.
type Role struct {
	Nodes     int     `json:"nodes"`
	Cores     float64 `json:"cores"` // in use, on all the nodes together
	CPUShare  float64 `json:"cpu_share"`
	LinkShare float64 `json:"link_share"`
	DiskShare float64 `json:"disk_share"`
}

func (r Role) busiest() float64 { return max(r.CPUShare, r.LinkShare, r.DiskShare) }

// Bottleneck is something that a site can run out of.
type Bottleneck struct {
	// Resource is named as in a fill's report, or is OneMachineResource.
	Resource model.Resource `json:"resource"`
	// Part is "cores", "link" or "disk".
	Part string `json:"part"`
}

// demand is the share of one part that the busiest node of a role needs.
type demand struct {
	Bottleneck
	share float64
}

func demands(readout, farm, store Role) (all []demand) {
	for i, r := range []Role{readout, farm, store} {
		of := []model.Resource{model.ReadoutResource, model.FarmResource, model.StoresResource}[i]
		all = append(all, demand{Bottleneck{of, "cores"}, r.CPUShare}, demand{Bottleneck{of, "link"}, r.LinkShare}, demand{Bottleneck{of, "disk"}, r.DiskShare})
	}
	return all
}

// busiest names the node of each kind whose load a plan gives.
var busiest = map[model.Resource]string{
	model.ReadoutResource: "the busiest readout", model.FarmResource: "the busiest farm node", model.StoresResource: "the busiest store",
	OneMachineResource: "the one machine",
}
