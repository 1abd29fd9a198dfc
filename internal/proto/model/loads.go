package model

import (
	"cmp"
	"slices"
)

// Resource is a kind of thing that a site can be short of.
type Resource string

// The resources that the dispatcher measures.
const (
	// FarmResource is the builders' capacity to fetch and judge events.
	FarmResource Resource = "farm"
	// ReadoutResource is the port and the processor of the slowest readout machine.
	ReadoutResource Resource = "readout"
	// StoresResource is the speed at which the stores take writes.
	StoresResource Resource = "stores"
	// BufferResource is the room in the racks that a write needs.
	BufferResource Resource = "buffer"
	// SpillResource is the room on the fullest readout disk.
	SpillResource Resource = "spill"
)

// Load is how near one resource is to its limit.
type Load struct {
	Resource Resource `json:"resource"`
	// Nodes names the nodes that set the limit. It is empty if a whole role does.
	Nodes []string `json:"nodes"`
	// Load is the share of the resource that the beam needs with nothing shed, from 0 to 1.
	Load float64 `json:"load"`
	// Overload is how much more of the resource the beam needs, beyond a Load of 1. It is 4 for a farm that would have
	// to be five times as large.
	Overload float64 `json:"overload,omitempty"`
	// Unexplained means that the farm seems short although its processors are not busy. The dispatcher cannot tell the
	// builders' own time from a wait that all readouts cause alike, so the cause is unknown.
	Unexplained bool `json:"unexplained,omitempty"`
}

// A farm node says with these metrics whether its processors are what events wait for.
const (
	// ProcessorsBusy is a gauge of the share of their time in which its machine's processors are in use, apart from stage two.
	ProcessorsBusy = "processors_busy"
	// HeldUp is a gauge that is 1 while the node's process is kept from running. Readouts have it too.
	HeldUp = "held_up"
	// These count the microseconds for which each stage has waited for its workers. Waits at the same time add up.
	StageOneWaitedUs = "stage1_waited_us"
	StageTwoWaitedUs = "stage2_waited_us"
)

// MostNeed is the Need of a resource that delivers nothing at all, such as a farm with no usable node.
const MostNeed = 100

// Need is the share of the resource that the beam needs, which may be above 1.
func (l Load) Need() float64 { return l.Load + l.Overload }

// LoadsExceededBy summarises samples of loads. For each resource it returns the sample that the given share of its
// samples exceed, so 0.5 gives the median. The scarcest resource comes first.
func LoadsExceededBy(share float64, samples []Load) []Load {
	byResource := map[Resource][]Load{}
	for _, sample := range samples {
		byResource[sample.Resource] = append(byResource[sample.Resource], sample)
	}
	highestFirst := func(a, b Load) int {
		return cmp.Or(cmp.Compare(b.Need(), a.Need()), cmp.Compare(a.Resource, b.Resource))
	}
	loads := []Load{}
	for _, all := range byResource {
		slices.SortStableFunc(all, highestFirst)
		load := all[int(share*float64(len(all)))]
		load.Nodes = append([]string{}, load.Nodes...)
		loads = append(loads, load)
	}
	slices.SortFunc(loads, highestFirst)
	return loads
}
