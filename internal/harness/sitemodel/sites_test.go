package sitemodel

import (
	"time"

	"valmont.example/kestrel/internal/transport/link"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
	s  = time.Second

	megabit, gigabit = 1e6 / 8, 1e9 / 8
)

// The first three sites are those on which real fills were measured (journal/a-model-of-the-site.md).

// ports is limited by its readouts' ports. The real ones carry 120 and 640 Mbit/s, and packing saves about a fifth of the bytes.
func ports(rate float64) Site {
	return Site{
		Readouts: 60, Builders: 34, Rate: rate, EventBytes: 15_000, SliceBytes: 16 << 20, Window: 16,
		ReadoutPort: 148 * megabit, BuilderPort: 790 * megabit, StorePorts: 20 * gigabit, LeastTimeout: link.LeastRetransmit,
		SharedCores: 8, Workers: 4, Costs: Costs{Message: 30 * us, Send: 8 * us, Receive: 14 * us, Judge: 8 * us, Beam: 14 * us},
	}
}

// cores is limited by its six cores, at about 55,000 events a second.
func cores(rate float64) Site {
	return Site{
		Readouts: 120, Hot: 6, Builders: 10, Rate: rate, EventBytes: 30_000, SliceBytes: 64 << 20, Window: 40,
		ReadoutPort: 40 * gigabit, BuilderPort: 40 * gigabit, StorePorts: 40 * gigabit, LeastTimeout: link.LeastRetransmit,
		SharedCores: 6, Workers: 4, Costs: Costs{Message: 30 * us, Send: 14 * us, Receive: 22 * us, Judge: 29 * us, Beam: 30 * us, Pick: 50 * us},
	}
}

// fanIn is 480 readouts on one machine of 32 cores, which can take about 65,000 events a second.
func fanIn(rate float64) Site {
	return Site{
		Readouts: 480, Hot: 24, Builders: 30, Rate: rate, EventBytes: 120_000, SliceBytes: 240 << 20, Window: 32,
		ReadoutPort: 40 * gigabit, BuilderPort: 40 * gigabit, StorePorts: 100 * gigabit, LeastTimeout: link.LeastRetransmit,
		SharedCores: 32, Workers: 2, Costs: Costs{Message: 40 * us, Send: 80 * us, Receive: 120 * us, Judge: 70 * us, Beam: 130 * us, Pick: 210 * us},
	}
}

// manyMachines is the brief's test on 250 virtual machines (journal/the-briefs-test.md). A slice takes a quarter of a second
// there, the network holds up some piece of most slices, and the site can carry about one and a half times its beam.
func manyMachines() Site {
	return Site{
		Readouts: 480, Ports: 120, Grouped: true, Builders: 105, Rate: 200_000, EventBytes: 120_000, SliceBytes: 240 << 20, Window: 16,
		ReadoutPort: 2 * gigabit, BuilderPort: 4.2 * gigabit, StorePorts: 100 * gigabit, LeastTimeout: link.LeastRetransmit, Stalls: 0.01,
		Workers: 4, Spread: 0.6, Costs: Costs{Message: 60 * us, Send: 1100 * us, Receive: 100 * us, Judge: 70 * us},
	}
}

// crowdedHosts is the same on hosts that others use too.
func crowdedHosts(rate float64) Site {
	site := manyMachines()
	site.Rate, site.Stalls, site.ColdLink = rate, 0.03, 8*ms
	return site
}

// narrowFarm is a small site whose six builders' ports together carry so many times the beam.
func narrowFarm(times float64) Site {
	const builders, rate, eventBytes = 6, 1000, 12_672
	return Site{
		Readouts: 3, Builders: builders, Rate: rate, EventBytes: eventBytes, SliceBytes: 16 << 20, Window: 16,
		ReadoutPort: 10 * gigabit, BuilderPort: times * rate * eventBytes / builders, StorePorts: 20 * gigabit, LeastTimeout: link.LeastRetransmit,
		Workers: 1, Costs: Costs{Message: 30 * us, Send: 8 * us, Receive: 14 * us, Judge: 8 * us},
	}
}

// production has a machine for each node, and needs 45,000 slices a second.
func production() Site {
	return Site{
		Readouts: 480, Ports: 1, Builders: 2000, Rate: 30e6, EventBytes: 120_000, SliceBytes: 80e6, Window: 32,
		ReadoutPort: 100 * gigabit, BuilderPort: 50 * gigabit, StorePorts: 8000 * gigabit, LeastTimeout: link.LeastRetransmit,
		Workers: 1, Costs: Costs{Message: 2 * us, Send: 20 * us, Receive: 8 * us, Judge: 24 * us},
	}
}
