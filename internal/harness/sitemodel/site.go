// Package sitemodel judges how well a dispatcher uses a site, in simulated time.
//
// The product's own code runs for the hosts, with their dispatchers and succession, for the readouts' followers, for the
// builders' sessions, and for the ledger that gives the orders. All are driven through their public interfaces. Events are
// only counted. Their cost is modelled as queues at ports and processors, which wasted work loads as much as useful work does.
//
// Package sim checks that no promise is broken. This package measures residence, shedding and wasted bytes. One seed always
// gives the same result, so nothing here may read a real clock or depend on the order of a map.
package sitemodel

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/site"
)

// readoutBuffer is how long a readout's memory lasts at the full rate. The readouts have no spill.
const readoutBuffer = 2 * time.Second

// Site describes the beam and the hardware.
type Site struct {
	Readouts, Builders int
	// Ports is how many readouts are modelled in full, if not all are. Each then stands for a group that does the same work at
	// the same time, which makes a large site quick to play. Every readout still answers the dispatcher's calls.
	Ports int
	// Grouped means that the readouts of each such group share a machine, of which they have one core each.
	Grouped bool
	// Hot is how many of those have four times the bytes of the others.
	Hot int

	Rate       float64 // events a second
	EventBytes int
	// SliceBytes is the largest slice that a builder asks for, and Window is how many grants it has under way at most.
	SliceBytes, Window int

	// ReadoutPort and BuilderPort are in bytes a second. StorePorts is what all the stores take together.
	ReadoutPort, BuilderPort, StorePorts float64
	// LeastTimeout is TCP's least retransmission timeout.
	LeastTimeout time.Duration
	// Stalls is the share of the messages that the network holds up, for meanStall on average.
	Stalls float64
	// ColdLink is the processor time that a readout's machine spends on its first piece for each builder.
	ColdLink time.Duration

	// SharedCores is the cores of the one machine on which all nodes run. With 0, each node has a machine of its own.
	SharedCores float64
	// Workers is the cores that a builder can use at once.
	Workers int
	// Spread is how much longer the slowest builder's machine takes than the quickest, as a share.
	Spread float64
	Costs  Costs
}

// Costs is the processor time that work takes.
type Costs struct {
	// Message is what each end spends on a piece, whatever its size.
	Message time.Duration
	// Send, Receive and Judge are for one whole event. Beam is what the synthetic detector takes from shared cores to make it.
	Send, Receive, Judge, Beam time.Duration
	// Pick is what the readouts spend on each event of a slice, if a second step asks for only some of them. It takes back
	// part of what building in two steps saves, and no menu declares it.
	Pick time.Duration
}

func (s *Site) nodes() (readouts, farm []site.Node) {
	const racks = 3
	network := 10
	if s.SharedCores > 0 {
		network = 127
	}
	node := func(role site.Role, index, number int) site.Node {
		return site.Node{Role: role, Index: index, Rack: index % racks, Host: fmt.Sprintf("%d.0.%d.%d", network, number/250, 1+number%250), Port: 7000}
	}
	for i := range s.Readouts {
		n := node(site.Readout, i, i)
		if s.Grouped {
			n.Host = node(site.Readout, i, i*s.Ports/s.Readouts).Host
			n.Port += i
		}
		n.FirstBoard, n.Boards = i, 1
		readouts = append(readouts, n)
	}
	for i := range s.Builders {
		farm = append(farm, node(site.Farm, i, s.Readouts+i))
	}
	return readouts, farm
}
