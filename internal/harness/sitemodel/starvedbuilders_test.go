package sitemodel

import "testing"

// A builder that its host starves takes two to four times as long, and still speaks on time (journal/whose-tail.md).
// The target is what such a site keeps to with no fault. Over a third of all seeds pass a second, and one in eight passes 1.1 s.
func TestStarvedBuildersAfterAHandover(t *testing.T) {
	hung, starved := Fault{7 * s, Pause(Dispatcher, ForGood)}, Fault{7100 * ms, Every(150*ms, Slow(Builders(3), 2.5, s))}
	judge(t, []trial{{
		name: "hung", Fill: onCrowdedHosts(200_000, 9*s, hung, starved), seeds: 6, want: []limit{dead(0), residence(1100 * ms)},
		target: []limit{residence(850 * ms)}, bug: "a builder that is starved after it has fetched a slice holds it for twice the usual time",
	}})
}

// A successor's backlog is old already, so it must not go to the builders that its predecessor had found slow.
func TestBuildersThatWereSlowBeforeAHandover(t *testing.T) {
	starved, hung := Fault{3 * s, Slow(Builders(12), 3, ForGood)}, Fault{5 * s, Pause(Dispatcher, ForGood)}
	f := onCrowdedHosts(200_000, 6*s, starved, hung)
	f.Ramp = 3 * s
	judge(t, []trial{{name: "hung", Fill: f, seeds: 6, want: []limit{nothingShed, residence(s)}}})
}
