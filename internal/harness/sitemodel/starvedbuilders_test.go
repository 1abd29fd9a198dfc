package sitemodel

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

// A builder that its host starves takes two to four times as long, and still speaks on time (journal/whose-tail.md).
func starvedAfterAHandover() Fill {
	hung, starved := Fault{7 * s, Pause(Dispatcher, ForGood)}, Fault{7100 * ms, Every(150*ms, Slow(Builders(3), 2.5, s))}
	return onCrowdedHosts(200_000, 9*s, hung, starved)
}

// A successor's backlog is old already, so it must not go to the builders that its predecessor had found slow.
func slowBeforeAHandover() Fill {
	starved, hung := Fault{3 * s, Slow(Builders(12), 3, ForGood)}, Fault{5 * s, Pause(Dispatcher, ForGood)}
	f := onCrowdedHosts(200_000, 6*s, starved, hung)
	f.Ramp = 3 * s
	return f
}

// The target is what such a site keeps to with no fault. Over a third of all seeds pass a second, and one in eight passes 1.1 s.
func TestStarvedBuildersAfterAHandover(t *testing.T) {
	judge(t, []trial{{
		name: "hung", Fill: starvedAfterAHandover(), seeds: 6, want: []limit{dead(0), residence(1100 * ms)},
		target: []limit{residence(850 * ms)}, bug: "a builder that is starved after it has fetched a slice holds it for twice the usual time",
	}})
}

func TestBuildersThatWereSlowBeforeAHandover(t *testing.T) {
	judge(t, []trial{{name: "hung", Fill: slowBeforeAHandover(), seeds: 6, want: []limit{nothingShed, residence(s)}}})
}

// One seed's worst residence moves by 200 ms with any change, and the mean of many moves far less.
func TestTheMeanWorstResidenceAtAHandoverWithSlowBuilders(t *testing.T) {
	const seeds = 24
	t.Parallel()
	for name, c := range map[string]struct {
		Fill
		most time.Duration
	}{"starved after it": {starvedAfterAHandover(), 980 * ms}, "slow before it": {slowBeforeAHandover(), 920 * ms}} {
		t.Run(name, func(t *testing.T) {
			var mean time.Duration
			for i, o := range playMany(t, c.Fill, seeds) {
				if mean += o.Worst / seeds; o.Dead > 0 {
					t.Errorf("seed %d: %v", i+1, o)
				}
			}
			if t.Log(mean); mean > c.most {
				t.Errorf("it is %v, and may be %v", mean, c.most)
			}
		})
	}
}

// slowAtAHandover stops one of six builders, which is the dispatcher, and halves two more. That leaves so many times what the beam needs.
func slowAtAHandover(left float64) Fill {
	return Fill{Site: narrowFarm(left * 6 / 4), Length: 8 * s, Faults: []Fault{{2 * s, Pause(Dispatcher, 2500*ms)}, {2 * s, Slow(Builders(2), 2, 2500*ms)}}}
}

// The backlog's slices are several times as large as the usual ones. Hedges of those would take the room that is left.
func TestSlowBuildersAtAHandoverSeldomBringPrescalesToAFarmWithRoom(t *testing.T) {
	const seeds = 150
	shed := 0
	for i, o := range playMany(t, slowAtAHandover(1.07), seeds) {
		if o.Shed > 0 {
			shed++
		}
		if o.Dead > 0 {
			t.Errorf("seed %d: %v", i+1, o)
		}
	}
	if t.Log(shed); shed > seeds/15 {
		t.Errorf("%d of %d handovers shed", shed, seeds)
	}
}

func TestOpenBugSlowBuildersAtAHandoverBringPrescalesToAFarmWithLittleToSpare(t *testing.T) {
	shed := slices.ContainsFunc(playMany(t, slowAtAHandover(1.03), 60), func(o *Outcome) bool { return o.Shed > 0 })
	openbug.Expect(t, shed, "a farm with a few percent to spare sheds after a handover, although the memory would hold the backlog")
}

// Stage one takes most of a builder's time here. One is starved at a handover, and the other four have room for its slices.
func TestOpenBugAStarvedBuilderParksEventsUnjudged(t *testing.T) {
	f := Fill{Site: narrowFarm(100), Length: 4 * s, Faults: []Fault{{2 * s, Pause(Dispatcher, ForGood)}, {2 * s, Slow(Builders(1), 4, s)}}}
	f.Costs.Judge = 2 * ms
	parked := slices.ContainsFunc(playMany(t, f, 8), func(o *Outcome) bool { return o.Unjudged > 0 })
	openbug.Expect(t, parked, "a starved builder parks events unjudged that the other builders had the time to judge")
}
