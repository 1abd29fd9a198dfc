package system

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/test/system/rig"
)

// The last program from before there were site versions needs one stop of the whole site.
func TestAnUpgradeWithAStopKeepsTheBacklogThoughItIsInterrupted(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds an earlier version")
	}
	t.Parallel()
	rig.NeedsCores(t, 4)
	old, next, nodes := rig.BuildVersion(t, "f2fe9f4"), thisProgram(t), slices.Concat(mixedRacks...)
	twin := startTwin(t, rig.Small, old)
	s := startMixed(t, rig.Small, old, nodes)
	s.give(old, "run start --wait 2m", 0, "")
	s.Eventually("a complete block", func() bool { return s.Runs()[0].Complete > 0 })
	s.give(old, "stage2 hold", 0, "")
	s.Eventually("a backlog", func() bool { run := s.Runs()[0]; return run.Blocks > run.Complete+10 })
	s.give(next, "upgrade check", 1, "Stop every node")
	s.give(old, "run stop", 0, "")
	killAll := func() {
		for name, p := range s.Programs {
			_, _ = p.Process.Kill(), p.Wait() // an old control node ends by itself if it is elected over newer records
			delete(s.Programs, name)
		}
	}
	killAll()

	// The new program is killed again and again, each time later in its first start.
	for lasts := 20 * time.Millisecond; lasts < 3*time.Second; lasts = lasts * 3 / 2 {
		for _, name := range nodes {
			s.startWith(next, name)
		}
		time.Sleep(lasts)
		killAll()
	}
	// The site then comes up with the old program still on one rack.
	for _, name := range nodes {
		s.startWith(map[bool]string{true: old, false: next}[slices.Contains(mixedRacks[1], name) && name != "control-1"], name)
	}
	s.Eventually("the old nodes refused", func() bool {
		return slices.ContainsFunc(s.status().Alarms, func(a model.Alarm) bool { return a.Name == "node_mismatch" && len(a.Parties) == 3 })
	})
	killAll()

	for _, name := range nodes {
		s.startWith(next, name)
	}
	if version, run := s.checkUpgrade(next).SiteVersion, s.Runs()[0]; version != siteversion.Spoken().Oldest || run.Drained {
		t.Fatalf("the site is at version %d, with the run %+v", version, run)
	}
	s.give(next, "stage2 resume", 0, "")
	s.wantTheEventsOf(twin, next)
}
