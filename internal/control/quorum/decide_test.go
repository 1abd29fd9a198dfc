package quorum

import (
	"slices"
	"testing"
)

func TestDecide(t *testing.T) {
	old, recent := position{2, 90}, position{3, 40}
	first, second := &identity{Cluster: 1}, &identity{Cluster: 2}
	for name, c := range map[string]struct {
		reports []report
		want    action
	}{
		"alone":                        {[]report{{State: waiting, Log: old}}, useOwnDisk},
		"first start":                  {[]report{{State: waiting}, {State: waiting}, {State: leaderless}}, useOwnDisk},
		"empty, one unheard":           {[]report{{State: waiting}, {State: waiting}, {}}, awaitAll},
		"empty beside damage":          {[]report{{State: waiting}, {State: waiting}, {State: damaged}}, awaitAll},
		"empty beside two logs":        {[]report{{State: waiting}, {State: waiting, Log: old}, {State: waiting, Log: recent}}, awaitLeader},
		"live quorum":                  {[]report{{State: waiting, Log: recent}, {}, {State: led}}, copyState},
		"newest, one unheard":          {[]report{{State: waiting, Log: recent}, {State: leaderless, Log: old}, {}}, awaitAll},
		"behind, and needed":           {[]report{{State: waiting, Log: old}, {State: waiting, Log: old}, {State: waiting, Log: recent}}, useOwnDisk},
		"behind, and not needed":       {[]report{{State: waiting, Log: old}, {State: leaderless, Log: old}, {State: waiting, Log: recent}}, awaitLeader},
		"earlier founding, longer log": {[]report{{State: waiting, Log: recent, Identity: first}, {State: waiting, Log: old, Identity: second}, {State: waiting, Log: old, Identity: second}}, keepDisk},
		"beside another founding":      {[]report{{State: waiting, Log: old, Identity: second}, {State: waiting, Log: old, Identity: second}, {State: leaderless, Log: recent, Identity: first}}, useOwnDisk},
		"damaged":                      {[]report{{State: damaged}, {State: waiting, Log: old}, {State: waiting, Log: recent}}, awaitLeader},
	} {
		if got := decide(0, c.reports); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// Releases up to 6bf5b62 derived the identity from the members' addresses, so each of their foundings has the same.
func TestALongerLogOfAnOldReleasesEarlierFoundingTakesNoPart(t *testing.T) {
	same := &identity{Cluster: 2}
	disk := func(log position, era int64) report {
		return report{State: waiting, Log: log, Identity: same, age: age{log.Index - 1, era}}
	}
	current := disk(position{2, 90}, 200)
	for name, c := range map[string]struct {
		reports []report
		want    []action
	}{
		"a later term":        {[]report{disk(position{3, 40}, 100), current, current}, []action{keepDisk, useOwnDisk, useOwnDisk}},
		"more entries":        {[]report{disk(position{2, 500}, 100), current, current}, []action{keepDisk, useOwnDisk, useOwnDisk}},
		"from before mirrors": {[]report{disk(position{9, 500}, 0), current, current}, []action{keepDisk, useOwnDisk, useOwnDisk}},
		"beside an empty one": {[]report{disk(position{9, 500}, 100), current, {State: waiting}}, []action{keepDisk, useOwnDisk, useOwnDisk}},
		"only behind":         {[]report{disk(position{2, 50}, 100), current, current}, []action{awaitLeader, useOwnDisk, useOwnDisk}},
		"newest, and not applied": {
			[]report{{State: waiting, Log: position{2, 95}, Identity: same, age: age{80, 100}}, current, current}, []action{useOwnDisk, useOwnDisk, awaitLeader},
		},
	} {
		for i, want := range c.want {
			if got := decide(i, c.reports); got != want {
				t.Errorf("%s: member %d is %q, want %q", name, i, got, want)
			}
		}
	}
}

// For every mix of logs and of members already voting, the members that the rule
// admits can elect a leader, and never one that lacks the newest log.
func TestAdmittedMembersCanElectOnlyTheNewestLog(t *testing.T) {
	var choices []report
	for _, log := range []position{{}, {2, 9}, {2, 10}, {3, 5}} {
		choices = append(choices, report{State: waiting, Log: log}, report{State: leaderless, Log: log})
	}
	var try func(reports []report, members int)
	try = func(reports []report, members int) {
		if len(reports) == members {
			checkAdmitted(t, reports)
			return
		}
		for _, r := range choices {
			try(append(reports, r), members)
		}
	}
	for _, members := range []int{1, 3, 5} {
		try(nil, members)
	}
}

func checkAdmitted(t *testing.T, reports []report) {
	newest := slices.MaxFunc(reports, func(a, b report) int { return a.Log.compare(b.Log) }).Log
	var voters, behind, admittedBehind int
	for i, r := range reports {
		admitted := r.State == waiting && decide(i, reports) == useOwnDisk
		if admitted || r.State == leaderless {
			voters++
			if r.Log != newest {
				behind++
			}
		}
		if admitted && r.Log != newest {
			admittedBehind++
		}
	}
	majority := len(reports)/2 + 1
	if voters < majority {
		t.Fatalf("%v: only %d may vote", reports, voters)
	}
	if admittedBehind > 0 && behind >= majority {
		t.Fatalf("%v: %d voters with old logs are a majority", reports, behind)
	}
}
