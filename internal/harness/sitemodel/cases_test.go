package sitemodel

import (
	"testing"
	"time"
)

// fill has the usual ramp of three seconds.
func fill(site Site, length time.Duration, faults ...Fault) Fill {
	return Fill{Site: site, Ramp: 3 * s, Length: length, Faults: faults}
}

// briefFill is for the production site, where a second of beam takes seconds to play.
func briefFill(faults ...Fault) Fill {
	return Fill{Site: production(), Ramp: s / 2, Length: 5 * s / 2, Faults: faults}
}

func TestACalmSite(t *testing.T) {
	judge(t, []trial{
		{name: "ports", Fill: fill(ports(45_000), 8*s), seeds: 3, want: []limit{residence(450 * ms), nothingShed, wasted(50 * ms), takeovers(0)}},
		{name: "cores", Fill: fill(cores(40_000), 8*s), seeds: 3, want: []limit{residence(600 * ms), nothingShed, wasted(300 * ms), takeovers(0)}},
		{name: "fan-in", Fill: fill(fanIn(45_000), 6*s), seeds: 2, want: []limit{residence(550 * ms), nothingShed, wasted(100 * ms), takeovers(0)}},
	})
}

func TestABuilderFails(t *testing.T) {
	mild := []limit{residence(650 * ms), nothingShed, wasted(200 * ms), takeovers(0)}
	judge(t, []trial{
		{name: "killed", Fill: fill(ports(45_000), 7*s, Fault{4 * s, Kill(Builders(1), 2*s)}), seeds: 3, want: mild},
		{name: "hung", Fill: fill(ports(45_000), 7*s, Fault{4 * s, Pause(Builders(1), 2*s)}), seeds: 3, want: mild},
		{name: "a third killed", Fill: fill(ports(45_000), 7*s, Fault{4 * s, Kill(Builders(11), 2*s)}), seeds: 3, want: []limit{residence(s), nothingShed}},
		// They still speak, so only a hedge saves their slices.
		{name: "three limp", Fill: fill(ports(30_000), 8*s, Fault{4 * s, Slow(Builders(3), 20, ForGood)}), seeds: 3, want: mild},
	})
}

func TestTheDispatcherFails(t *testing.T) {
	killed, hung := Fault{4 * s, Kill(Dispatcher, ForGood)}, Fault{4 * s, Pause(Dispatcher, 2*s)}
	judge(t, []trial{
		{name: "killed", Fill: fill(ports(45_000), 8*s, killed), seeds: 3, want: []limit{dead(0), residence(450 * ms), nothingShed, takeovers(1)}},
		{name: "hung", Fill: fill(ports(45_000), 9*s, hung), seeds: 3, want: []limit{dead(0), residence(650 * ms), nothingShed, takeovers(1)}},
		{name: "killed in production", Fill: briefFill(Fault{s, Kill(Dispatcher, ForGood)}), seeds: 1, want: []limit{residence(500 * ms), nothingShed}},
		{name: "hung in production", Fill: briefFill(Fault{s, Pause(Dispatcher, ForGood)}), seeds: 1, want: []limit{residence(650 * ms), nothingShed}},
	})
}

func TestTheFaultsOfTheFanInScenario(t *testing.T) {
	faults := []Fault{
		{4 * s, Kill(Builders(1), 2*s)}, {5 * s, Pause(Builders(1), 2*s)}, {7 * s, Kill(Dispatcher, 3*s)},
		{10 * s, Kill(Builders(3), 3*s)}, {14 * s, Pause(Dispatcher, 3*s)},
	}
	judge(t, []trial{{
		name: "25,000", Fill: fill(fanIn(25_000), 18*s, faults...), seeds: 2, want: []limit{dead(0), residence(650 * ms), nothingShed, takeovers(2)},
	}, {
		name: "85% of the top rate", Fill: fill(fanIn(55_000), 18*s, faults...), seeds: 2, want: []limit{dead(0), residence(s), nothingShed, takeovers(2)},
	}})
}

func TestTheBriefsTestOnManyMachines(t *testing.T) {
	with := func(length time.Duration, faults ...Fault) Fill { return fill(manyMachines(), length, faults...) }
	within := func(most time.Duration) []limit { return []limit{residence(most), nothingShed} }
	worse := manyMachines()
	worse.Rate, worse.Stalls = 130_000, 0.05
	judge(t, []trial{
		{name: "no fault", Fill: with(5 * s), seeds: 2, want: append(within(850*ms), wasted(150*ms))},
		{name: "three hang", Fill: with(6*s, Fault{4 * s, Every(s, Pause(Builders(3), s))}), seeds: 1, want: within(900 * ms)},
		{name: "twelve limp", Fill: with(6*s, Fault{4 * s, Slow(Builders(12), 5, ForGood)}), seeds: 1, want: within(900 * ms)},
		{name: "the dispatcher dies on a worse network", Fill: fill(worse, 6*s, Fault{4 * s, Kill(Dispatcher, ForGood)}), seeds: 2, want: within(1200 * ms)},
		// The hosts of virtual machines do this to them. A quarter to a third of a second of beam piles up each time.
		{name: "a machine slows now and then", Fill: with(8*s, Fault{2 * s, Every(2*s, SlowAReadout(120, 0.35, 700*ms))}), seeds: 1, want: within(1200 * ms)},
		{name: "a machine stalls now and then", Fill: with(8*s, Fault{2 * s, Every(2*s, SlowAReadout(120, 0.05, 300*ms))}), seeds: 1, want: within(1200 * ms)},
		{name: "a machine is slow for a while", Fill: with(12*s, Fault{4 * s, SlowAReadout(100, 0.25, 3*s)}), seeds: 1, want: []limit{dead(0), unexamined(0.02), shedUntil(11 * s)}},
	})
}

func TestASiteWithRoomShedsNothing(t *testing.T) {
	within := []limit{residence(800 * ms), nothingShed}
	olderKernel := ports(30_000)
	olderKernel.LeastTimeout = 200 * ms
	pauses := []Fault{{4 * s, Every(4*s, PauseReadout(20, 250*ms))}, {6 * s, Every(4*s, PauseReadout(20, 300*ms))}}
	judge(t, []trial{
		{name: "a readout pauses", Fill: fill(ports(30_000), 15*s, pauses...), seeds: 8, want: within},
		// On real links, a pause is not always seen as complete silence.
		{name: "a readout nearly pauses", Fill: fill(ports(30_000), 12*s, Fault{4 * s, Every(2*s, ScalePorts(1, 0.05, 300*ms))}), seeds: 4, want: within},
		{name: "a thousandth of the packets lost", Fill: fill(ports(30_000), 12*s, Fault{0, LosePackets(0.001)}), seeds: 3, want: within},
		{name: "a hundredth of the packets lost", Fill: fill(ports(30_000), 15*s, Fault{0, LosePackets(0.01)}), seeds: 6, want: within},
		{
			name: "a hundredth lost, before Linux 6.15", Fill: fill(olderKernel, 15*s, Fault{0, LosePackets(0.01)}), seeds: 6, want: []limit{dead(0)},
			target: within, bug: "with a retransmission timeout of 200 ms, losing 1% of the packets brings prescales",
		},
	})
}

func TestAShortage(t *testing.T) {
	judge(t, []trial{
		// Each of these three would end in dead time if every event were fetched whole.
		{name: "most of the farm is lost", Fill: fill(ports(45_000), 12*s, Fault{4 * s, Kill(Builders(29), ForGood)}), seeds: 3, want: []limit{dead(0), residence(s), unexamined(0.45)}},
		{name: "one port is slow", Fill: fill(ports(30_000), 12*s, Fault{4 * s, ScalePorts(1, 0.25, ForGood)}), seeds: 3, want: []limit{dead(0), residence(s), unexamined(0.01)}},
		{name: "the farm is short for a while", Fill: fill(ports(45_000), 14*s, Fault{4 * s, Kill(Builders(29), 5*s)}), seeds: 3, want: []limit{dead(0), shedUntil(12 * s)}},
		// Three seconds of beam are 30% of this fill. A poor planner misses the limits with only one seed in six, so it takes many.
		{
			name: "half of the cores are away for a second", Fill: fill(cores(40_000), 11*s, Fault{5 * s, TakeCores(3, s)}), seeds: 30,
			want: []limit{dead(0), shedUntil(9 * s), shed(0.3)},
		},
		// The ports then carry 82% of the beam, so 13% of this fill must be lost.
		{
			name: "all ports are halved", Fill: fill(ports(45_000), 15*s, Fault{5 * s, ScalePorts(60, 0.5, ForGood)}), seeds: 8,
			want: []limit{dead(0.18)},
		},
		// The top level carries about a fifth more than this site's top rate.
		{name: "118% of the top rate", Fill: fill(fanIn(77_000), 12*s), seeds: 1, want: []limit{dead(0), residence(1650 * ms)}},
		// Building in two steps saves little on this site. If it still decides 95% of its top rate, it loses 22% of this fill.
		{name: "130% of the top rate", Fill: fill(fanIn(85_000), 10*s), seeds: 1, want: []limit{dead(0.22)}},
	})
}
