package launch

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestMemoryCheckCountsTheSimulatedCollisions(t *testing.T) {
	sc := scenario.Default()
	sc.Rate, sc.Detector.EventBytes = 10, 2_000_000 // 40 MB of buffers
	s := sitefile.Local(sc, t.TempDir())
	if err := CheckMemory(s, s.Nodes, 16<<30); !errors.Is(err, ErrMemory) {
		t.Errorf("got %v", err)
	}
	if err := CheckMemory(s, s.Nodes, 40<<30); err != nil {
		t.Error(err)
	}
}

func TestMemoryCheckCountsARingOnceAndAtTheSitesRate(t *testing.T) {
	// The ring takes 40,000 × 12 KB × 2.3 s, and would take a quarter of that at the scenario's rate.
	s, err := sitefile.Parse(filepath.Join(t.TempDir(), "site.yaml"), []byte(`{rate: 40000, boards: 48, event_bytes: 12000, board_program: [boards],
  readout: [127.0.0.1], farm: [127.0.0.2], store: ["127.0.0.[3-4]"], control: [127.0.0.5]}`))
	if err != nil {
		t.Fatal(err)
	}
	readout := s.Nodes[:1]
	if err := CheckMemory(s, readout, 1035<<20); !errors.Is(err, ErrMemory) {
		t.Errorf("with too little memory for the ring: %v", err)
	}
	if err := errors.Join(CheckMemory(s, readout, 1177<<20), os.Mkdir(s.NodeDir(readout[0]), 0o700)); err != nil {
		t.Error(err)
	}
	folder, err := os.Open(s.NodeDir(readout[0]))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = folder.Close() }()
	if err := errors.Join(unix.Flock(int(folder.Fd()), unix.LOCK_EX), CheckMemory(s, readout, 100<<20)); err != nil {
		t.Errorf("beside a board program that holds the ring: %v", err)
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

func TestMemoryIsCheckedAgainstThePeakRate(t *testing.T) {
	sc := scenario.Default() // 2.4 GB of buffers
	s := sitefile.Local(sc, t.TempDir())
	if err := CheckMemory(s, s.Of(site.Readout), 8<<30); err != nil {
		t.Error(err)
	}
	sc.Beam[0].To = new(4.0)
	s = sitefile.Local(sc, t.TempDir())
	if err := CheckMemory(s, s.Of(site.Readout), 8<<30); !errors.Is(err, ErrMemory) {
		t.Errorf("got %v", err)
	}
}

func TestBuiltInScenariosFitSmallAndLargeMachines(t *testing.T) {
	for _, cores := range []int{1, 2, 32, 256} {
		sc := Modest("test", cores, 2<<30)
		s := sitefile.Local(sc, t.TempDir())
		if err := errors.Join(sc.Check(), CheckMemory(s, s.Nodes, 2<<30)); err != nil {
			t.Errorf("%d cores: %v", cores, err)
		}
	}
}

func TestOnlyACrowdedMachineNicesItsReadoutsAndWidensTheTimersSlack(t *testing.T) {
	for readouts, crowded := range map[int]bool{8: false, 480: true} {
		nodes := []site.Node{{Role: site.Farm}}
		for i := range readouts {
			nodes = append(nodes, site.Node{Role: site.Readout, Index: i})
		}
		nice, slack := niceness(site.Readout, 32, nodes), timerSlack(32, nodes)
		if nice > 0 != crowded || slack.Milliseconds() > 0 != crowded || niceness(site.Farm, 32, nodes) != 0 {
			t.Errorf("%d readouts have a niceness of %d and a slack of %v", readouts, nice, slack)
		}
	}
}
