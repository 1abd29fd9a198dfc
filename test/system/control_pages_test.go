package system

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

func TestAPagedBacklogOutlivesACrashOfAllNodesEachRackAndControlsDisks(t *testing.T) {
	t.Parallel()
	const leastPages = 10
	m := rig.StartMachines(t, rig.Small+"page_segments: 1\n", false)
	status := func() model.Status { return rig.RowsOf[model.Status](m, "status")[0] }
	m.Do("stage2 hold")
	m.Eventually("many pages", func() bool { return status().Backlog.Pages > leastPages })
	m.Do("run stop")
	m.Eventually("the run's end", func() bool { return m.Runs()[0].Ended })
	m.Do("scrub")
	waiting, decisions := status().Backlog.Segments, m.Do("decisions --all --run 1 --json")
	expectSameBacklog := func(after string) {
		m.Do("scrub")
		m.Eventually("pages after "+after, func() bool { return status().Backlog.Pages >= leastPages })
		if now := status().Backlog.Segments; now != waiting || m.Do("decisions --all --run 1 --json") != decisions {
			t.Fatalf("after %s, %d of %d segments wait, or stage one's decisions have changed", after, now, waiting)
		}
	}

	nodes := slices.Sorted(maps.Keys(m.Programs))
	for _, name := range nodes {
		m.Kill(name)
	}
	for _, name := range nodes {
		m.StartNode(name, "")
	}
	expectSameBacklog("a crash of all nodes")
	for _, rack := range []string{"store-0", "store-1"} {
		m.ReplaceDisk(rack, "")
		expectSameBacklog("the loss of " + rack)
	}
	m.ReplaceDisk("control-0", "")
	m.Do("recover")
	expectSameBacklog("the loss of control's disk")

	m.Do("stage2 resume")
	m.Eventually("the backlog's end", func() bool { return m.Runs()[0].Drained })
	if run := m.Runs()[0]; run.Complete != run.Blocks || run.Totals.Saved == 0 || run.Totals.Saved+run.Totals.Rejected != run.IDs.Len() {
		t.Errorf("the run ends as %+v", run)
	}
	m.Do("audit --run 1 --scenario scenario.yaml")
	m.Do("replay --run 1")
	m.Eventually("no page or parked segment on the stores", func() bool {
		pages, _ := filepath.Glob(m.Path("data/store-*/page/*"))
		parked, _ := filepath.Glob(m.Path("data/store-*/buffer/*.seg"))
		return len(pages)+len(parked) == 0
	})
}
