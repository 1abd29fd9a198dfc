package sitemodel

import (
	"slices"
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
		{name: "hung at 95% of the top rate", Fill: fill(fanIn(62_000), 6*s, hung), seeds: 6, want: []limit{residence(650 * ms), nothingShed, takeovers(1)}},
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

// onCrowdedHosts is a fill in which some readout's machine stands nearly still for up to 0.2 s, three times a second.
func onCrowdedHosts(rate float64, length time.Duration, faults ...Fault) Fill {
	hiccups := Fault{0, AtRandom(300*ms, StarveAReadout(0.05, 0.3, 30*ms, 200*ms))}
	return Fill{Site: crowdedHosts(rate), Ramp: 5 * s, Length: length, Faults: append(faults, hiccups)}
}

// The figures in the comments are those of a dispatcher with no window and no ladder, which sheds nothing.
func TestCrowdedHosts(t *testing.T) {
	handover := onCrowdedHosts(200_000, 9*s, Fault{5 * s, Pause(Dispatcher, ForGood)}, Fault{5200 * ms, SlowMachine(118, 0.2, 400*ms)})
	gentle := onCrowdedHosts(200_000, 6*s, Fault{2 * s, SlowMachine(118, 0.03, 2*s)})
	handover.Ramp, gentle.Ramp = 3*s, 30*s
	judge(t, []trial{
		{name: "the ramp", Fill: onCrowdedHosts(200_000, 4*s), seeds: 8, want: []limit{residence(s), nothingShed}},
		// The memory holds over 10 s of this light beam.
		{name: "a machine is starved on the ramp", Fill: gentle, seeds: 4, want: []limit{nothingShed}},
		// 1,043 ms at worst.
		{name: "a machine stutters", Fill: onCrowdedHosts(100_000, 12*s, Fault{6 * s, Stutter(40, 130*ms, 300*ms, 5*s)}), seeds: 6, want: []limit{residence(1250 * ms), nothingShed}},
		{name: "a machine stutters at random", Fill: onCrowdedHosts(100_000, 14*s, Fault{7 * s, StutterAtRandom(40, 5*s)}), seeds: 6, want: []limit{residence(1250 * ms), nothingShed}},
		// 1,035 ms at worst. Every event needs this machine's boards.
		{name: "a machine stalls at a handover", Fill: handover, seeds: 6, want: []limit{residence(1150 * ms), nothingShed}},
		// 1,719 ms at worst, so the memory would hold it. But for its first second it looks like a lasting shortage, which needs a step by then.
		{
			name: "a machine is starved for 1.5 s", Fill: onCrowdedHosts(200_000, 14*s, Fault{7 * s, SlowAReadout(100, 0.15, 1500*ms)}), seeds: 4,
			want: []limit{dead(0.02), unexamined(0.11), shedUntil(13 * s)}, target: []limit{nothingShed},
			bug: "a readout machine that is starved for over a second causes shedding, although the memory would have absorbed it",
		},
	})
}

// A readout's machine needs 0.7 of a core at 100,000 events a second, and 0.9 at 200,000. The last 15 have the boards that every event needs.
func TestStarvedMachines(t *testing.T) {
	with := func(length time.Duration, faults ...Fault) Fill { return onCrowdedHosts(100_000, length, faults...) }
	ramp := onCrowdedHosts(200_000, 4*s, Fault{0, KeepStarving(120, 0.9)})
	ramp.Ramp = 12 * s
	inTime, lasting := []limit{dead(0), overstay(3 * s)}, slices.Repeat([]float64{0.45}, 10)
	judge(t, []trial{
		{name: "one at a time", Fill: with(13*s, Fault{5 * s, StarveAsMeasured(120, 0.7)}), seeds: 10, want: inTime},
		{name: "on the ramp", Fill: ramp, seeds: 4, want: []limit{nothingShed}},
		{
			name: "one recovers while another stays slow", seeds: 3, want: inTime,
			Fill: with(14*s, Fault{5 * s, Starve(60, lasting...)}, Fault{7 * s, Starve(40, 0.5, 0.5)}),
		},
		{
			name: "a second is starved before the first is relieved", seeds: 2, want: []limit{dead(0.02)}, target: inTime,
			Fill: with(13*s, Fault{5 * s, Starve(40, 0.5, 0.5)}, Fault{6 * s, Starve(60, lasting[:7]...)}, Fault{8 * s, Starve(80, 0.5, 0.5)}),
			bug:  "Y6: a stall that meets the backlog of another causes dead time, and no machine is probed under prescales",
		},
		{name: "one that every event needs", Fill: with(9*s, Fault{5 * s, Starve(118, 0.7, 0.7)}), seeds: 4, want: []limit{nothingShed}},
		{
			name: "one that every event needs is far short", Fill: with(10*s, Fault{5 * s, Starve(118, 0.29, 0.8, 0.53)}), seeds: 1, target: []limit{dead(0.02)},
			bug: "building in two steps makes the stall of a machine that every event needs worse",
		},
		{
			name: "two or three at any moment", Fill: with(16*s, Fault{0, KeepStarving(120, 0.7)}), seeds: 2, target: []limit{dead(0)},
			bug: "Y6: readout machines that are starved for seconds cause dead time",
		},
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
			name: "a hundredth lost, before Linux 6.15", Fill: fill(olderKernel, 15*s, Fault{0, LosePackets(0.01)}), seeds: 6,
			want: []limit{residence(900 * ms), nothingShed},
		},
	})
}

func TestAShortage(t *testing.T) {
	halfBeam := fill(ports(45_000), 20*s, Fault{12 * s, Kill(Builders(32), ForGood)})
	halfBeam.Ramp = 30 * s
	judge(t, []trial{
		// Each of these three would end in dead time if every event were fetched whole.
		{name: "most of the farm is lost", Fill: fill(ports(45_000), 12*s, Fault{4 * s, Kill(Builders(29), ForGood)}), seeds: 3, want: []limit{dead(0), residence(s), unexamined(0.45)}},
		{name: "one port is slow", Fill: fill(ports(30_000), 12*s, Fault{4 * s, ScalePorts(1, 0.25, ForGood)}), seeds: 3, want: []limit{dead(0), residence(s), unexamined(0.01)}},
		{name: "the farm is short for a while", Fill: fill(ports(45_000), 14*s, Fault{4 * s, Kill(Builders(29), 5*s)}), seeds: 3, want: []limit{dead(0), shedUntil(12 * s)}},
		// Three seconds of beam are 30% of this fill. A poor planner misses the limits with only one seed in six, so it takes many.
		{
			name: "half of the cores are away for a second", Fill: fill(cores(40_000), 11*s, Fault{5 * s, TakeCores(3, s)}), seeds: 30,
			want:   []limit{dead(0), shedUntil(9 * s), shed(0.3)},
			target: []limit{shedUntil(6500 * ms)}, bug: "on one crowded machine, shedding may outlast a short shortage",
		},
		// The ports then carry 82% of the beam, so 13% of this fill must be lost.
		{
			name: "all ports are halved", Fill: fill(ports(45_000), 15*s, Fault{5 * s, ScalePorts(60, 0.5, ForGood)}), seeds: 8,
			want: []limit{dead(0.18)},
		},
		// The memory then lasts for 4 s, but waiting for that would gain nothing.
		{name: "most of the farm is lost under half of the beam", Fill: halfBeam, seeds: 3, want: []limit{dead(0), residence(1250 * ms)}},
		// The top level carries about a fifth more than this site's top rate.
		{name: "118% of the top rate", Fill: fill(fanIn(77_000), 12*s), seeds: 1, want: []limit{dead(0), residence(1650 * ms)}},
		// Building in two steps saves little on this site. If it still decides 95% of its top rate, it loses 22% of this fill.
		{name: "130% of the top rate", Fill: fill(fanIn(85_000), 10*s), seeds: 1, want: []limit{dead(0.22)}},
	})
}
