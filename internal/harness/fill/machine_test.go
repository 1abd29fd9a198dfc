package fill

import (
	"errors"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestMemoryCheckCountsTheSimulatedCollisions(t *testing.T) {
	sc := scenario.Default()
	sc.Rate, sc.Detector.EventBytes = 10, 2_000_000 // 40 MB of buffers
	s := sitefile.Local(sc, t.TempDir())
	if err := checkMemory(s, s.Nodes, 16<<30); !errors.Is(err, ErrMemory) {
		t.Errorf("got %v", err)
	}
	if err := checkMemory(s, s.Nodes, 40<<30); err != nil {
		t.Error(err)
	}
}

func TestRolesDivideAMachinesCores(t *testing.T) {
	nodes := func(readout, farm, store, control int) (all []site.Node) {
		for role, count := range map[site.Role]int{site.Readout: readout, site.Farm: farm, site.Store: store, site.Control: control} {
			all = append(all, slices.Repeat([]site.Node{{Role: role}}, count)...)
		}
		return all
	}
	for _, c := range []struct {
		name  string
		cores int
		nodes []site.Node
		role  site.Role
		want  int
	}{
		{"alone", 8, nodes(1, 0, 0, 0), site.Readout, 8},
		{"one of many", 32, nodes(8, 12, 6, 3), site.Farm, 2},
		{"the only one of its role", 32, nodes(1, 12, 6, 3), site.Readout, 7},
		{"a small farm", 32, nodes(8, 3, 6, 3), site.Farm, 5},
		{"more readouts than cores", 4, nodes(6, 0, 0, 0), site.Readout, 1},
		{"one core", 1, nodes(2, 2, 3, 1), site.Store, 1},
	} {
		if got := shareOfCores(c.role, c.cores, c.nodes); got != c.want {
			t.Errorf("%s: %d threads, want %d", c.name, got, c.want)
		}
	}
}
