package node

import (
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestAMachinesUnitsGetOneEntryEachAfterTheFileHasChanged(t *testing.T) {
	for hosts, want := range map[string][]int{
		"a a a a b b b c": {4, 5, 6},
		"a a a b b b c":   {3, 4, 5},
		"a b b b":         {1, 2, 3},
		"b b b c c c c c": {0, 1, 2},
		"a a a a a b b b": {5, 6, 7},
		"a a a a c c c":   {4, 5, 6}, // it has no entry, and fails as before
	} {
		var entries []site.Node
		for i, host := range strings.Fields(hosts) {
			entries = append(entries, site.Node{Index: i, Host: host})
		}
		var got []int
		for _, unit := range []int{4, 5, 6} {
			if n, shifted := shiftedEntry(entries, unit, func(host string) bool { return host == "b" }); shifted {
				unit = n.Index
			}
			got = append(got, unit)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("on %q, b's units run the entries %v, want %v", hosts, got, want)
		}
	}
}

func TestAUnitWhosePortANeighbourHasTakesTheFreeOne(t *testing.T) {
	var entries []site.Node
	for i, host := range strings.Fields("a b b c") {
		entries = append(entries, site.Node{Index: i, Host: host})
	}
	for _, c := range []struct {
		busy []int
		want int
	}{{nil, 2}, {[]int{1}, 2}, {[]int{2}, 1}, {[]int{1, 2}, 2}} {
		if got := freeEntry(entries, entries[2], func(n site.Node) bool { return !slices.Contains(c.busy, n.Index) }); got.Index != c.want {
			t.Errorf("with %v running, it takes entry %d, want %d", c.busy, got.Index, c.want)
		}
	}
}
