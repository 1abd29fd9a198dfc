package sitemodel

import "testing"

// Whole events just fit. The low levels in two steps cost more than those, and lead to a backlog that no level clears in time.
func TestOneMachineThatLosesACoreNearItsLimit(t *testing.T) {
	judge(t, []trial{{
		name: "for good", Fill: fill(cores(46_000), 14*s, Fault{5 * s, TakeCores(1, ForGood)}), seeds: 12,
		want: []limit{dead(0.07)}, target: []limit{dead(0)}, bug: "a site on one machine can have dead time if it loses a core near its top rate",
	}})
}
