package system

import (
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"valmont.example/kestrel/internal/farm"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/test/system/rig"
)

// The test's own binary is shared by all its processes, and may carry the race detector. So only shared memory
// is compared in bytes, and the rest as a number of processes.
func TestTheMemoryCheckCountsWhatAFarmNodeTakes(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("a.yaml", "rate: 10\ndetector: {boards: 24, event_bytes: 8000}\ncluster: {readout: 8, farm: 1, store: 2, control: 1}")
	s.Env = []string{"GOMAXPROCS=2"}
	up := s.Start("up a.yaml --dir data")
	defer func() { s.Signal(up, syscall.SIGTERM); s.Finish(up, 0) }()
	s.Await(up, "ready:")
	layout, err := sitefile.Load(s.Path("data/site.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	counted := farm.StartBytes(layout.Site, layout.Of(site.Farm)[0].Workers)
	var taken uint64
	defer func() { t.Logf("%d MiB are counted, and %d taken", counted>>20, taken>>20) }()
	s.Eventually("as much memory taken as is counted, within a tenth", func() bool {
		all, _ := procfs.AllProcs()
		parent := func(p procfs.Proc) int { stat, _ := p.Stat(); return stat.PPID }
		node := all[slices.IndexFunc(all, func(p procfs.Proc) bool {
			args, _ := p.CmdLine()
			return parent(p) == up.Process.Pid && len(args) > 1 && args[1] == "farm"
		})]
		status, _ := node.NewStatus()
		children := slices.DeleteFunc(all, func(p procfs.Proc) bool { return parent(p) != node.PID })
		taken = status.RssShmem + uint64(len(children))*6<<20
		return taken > counted*9/10 && taken < counted*11/10
	})
}
