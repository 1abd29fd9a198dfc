package system

import (
	"slices"
	"strings"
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

// A site of version 2 has no rolling upgrade to this program.
func TestASiteSkipsVersionsOnlyOnceItHasStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds an earlier version")
	}
	t.Parallel()
	old, next := rig.BuildVersion(t, "e605018"), thisProgram(t)
	s := startTwin(t, rig.Small, old)
	s.give(next, "upgrade check", 1, "stop every node")
	for name, refusal := range map[string]string{"store-1": "store-1 cannot start", "control-0": "still runs an earlier program"} {
		s.Eventually("a note in "+name, func() bool { return len(s.files(name+"/site-version-2-*")) > 0 })
		s.stop(name)
		s.give(next, strings.Replace(name, "-", " --index ", 1), 1, refusal)
		s.startWith(old, name)
		if version := s.checkUpgrade(old).SiteVersion; version != siteversion.Second {
			t.Fatalf("%s has raised the running site to version %d", name, version)
		}
	}
	s.give(old, "run stop --drain", 0, "")

	nodes := []string{"farm-0", "readout-0", "store-0", "store-1", "control-0"}
	for _, name := range nodes {
		s.stop(name)
	}
	for _, name := range nodes {
		if s.startWith(next, name); name == "farm-0" || name == "readout-0" {
			s.Await(s.Programs[name], "waiting for control")
		}
	}
	s.give(next, "run start --wait 2m", 0, "")
	s.give(next, "history", 0, "site version 3, because")
	s.give(next, "audit --run 1", 0, "")
	s.give(old, "run stop", 1, "install the newer program")
	s.give(next, "run stop --drain", 0, "")
	s.give(next, "audit --run 2", 0, "")
}
