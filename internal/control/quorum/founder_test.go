package quorum

import (
	"slices"
	"testing"
)

// everyMix calls check with the reports of three members, in every combination of states, foundings and logs.
func everyMix(check func(reports []report)) {
	members := map[string]uint64{"control-0": 1}
	choices := []report{{}, {State: waiting}, {State: damaged}}
	for founding := range uint64(3) {
		id, term := &identity{Cluster: founding + 1, Members: members}, 2+founding*termsSkipped
		for _, log := range []position{{term, 9}, {term, 10}} {
			choices = append(choices, report{State: waiting, Log: log, Term: term, Identity: id}, report{State: leaderless, Log: log, Term: term, Identity: id})
		}
		for _, log := range []position{{2, 9}, {2, 10}} { // it was stopped before its founding's first election
			choices = append(choices, report{State: waiting, Log: log, Term: term, Identity: id}, report{State: leaderless, Log: log, Term: term, Identity: id})
		}
	}
	for _, a := range choices {
		for _, b := range choices {
			for _, c := range choices {
				check([]report{a, b, c})
			}
		}
	}
}

func TestAMajorityAlwaysHasAWayOnAndOnlyFromTheNewestLog(t *testing.T) {
	everyMix(func(reports []report) {
		newest := slices.MaxFunc(reports, func(a, b report) int { return a.Log.compare(b.Log) })
		answering, voters := 0, map[*identity]int{}
		for i, r := range reports {
			if r.State != silent {
				answering++
			}
			if r.State == leaderless {
				voters[r.Identity]++
			} else if r.State == waiting && decide(i, reports) == useOwnDisk {
				if voters[founding(reports)]++; !slices.ContainsFunc(reports, func(o report) bool { return o.Identity == founding(reports) && o.Log == newest.Log }) {
					t.Fatalf("%v: member %d takes up an earlier founding", reports, i)
				}
			}
		}
		elects := slices.ContainsFunc(reports, func(r report) bool { return voters[r.Identity] >= 2 })
		switch at := founder(reports); {
		case at >= 0 && (reports[at].Log != newest.Log || answering < 2):
			t.Fatalf("%v: member %d is the founder", reports, at)
		case at < 0 && !elects && answering >= 2 && newest.Log != position{}:
			t.Fatalf("%v: they wait for ever", reports)
		}
	})
}

func TestADiskOfAnUnrelatedFoundingFollowsNoFounder(t *testing.T) {
	own := report{State: waiting, Log: position{2, 5}, Identity: &identity{Cluster: 1, Members: map[string]uint64{"control-0": 1}}}
	other := report{State: waiting, Log: position{3, 50}, Identity: &identity{Cluster: 3, Members: map[string]uint64{"control-0": 2}}}
	if at := founder([]report{own, other, {}}); at >= 0 {
		t.Errorf("member %d is the founder", at)
	}
	if other.State = inviting; inviter(0, []report{own, other, {}}) >= 0 {
		t.Error("it follows")
	}
}
