package system

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/test/system/rig"
)

var upgradeScenario = flag.String("upgrade-scenario", rig.Small+"spill_bytes: 0\n", "the text of the scenario under which sites are upgraded")

// Both sides of an upgrade must play their part. So this checkout is once the old program, and once the new.
func TestARunningSiteIsUpgraded(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds other programs")
	}
	t.Parallel()
	rig.NeedsCores(t, 4)
	t.Run("to the next version", func(t *testing.T) {
		t.Parallel()
		old, next := thisProgram(t), rig.BuildPatched(t, "testdata/next-version.patch")
		s, twin := startRolling(t, old)
		s.give(next, "novelty", 1, "upgrade the site first")
		s.rollThereAndBack(old, next)
		s.give(next, "novelty", 1, "a novelty needs site version")
		if s.storesHave("*", "a novelty") || s.storesHave("mirror", "novelty") {
			t.Fatal("a new format was written before the finish")
		}
		s.finishWithNodesAway(old, next, func() {
			s.give(next, "novelty", 0, "")
			s.Eventually("a parcel of the new format", func() bool { return s.storesHave("buffer", "a novelty") })
		})
		s.give(next, "stage2 resume", 0, "")
		s.Eventually("an archive of the new format", func() bool { return s.storesHave("archive", "a novelty") })
		s.wantTheEventsOf(twin, next)
	})
	for _, step := range siteversion.Steps {
		if step.Commit == "" || !siteversion.Spoken().Has(step.Version) {
			continue
		}
		t.Run(fmt.Sprint("from version ", step.Version), func(t *testing.T) {
			t.Parallel()
			old, next := rig.BuildVersion(t, step.Commit[:8]), thisProgram(t)
			s, twin := startRolling(t, old)
			s.rollThereAndBack(old, next)
			if step.Version < siteversion.Spoken().Newest {
				s.finishWithNodesAway(old, next, func() {})
			}
			s.give(next, "upgrade finish", 0, "Nothing to do")
			s.editHistogram(next, "finished")
			s.give(next, "stage2 resume", 0, "")
			s.wantTheEventsOf(twin, next)
		})
	}
}

// startRolling starts a site that takes beam and parks it, and its twin.
func startRolling(t *testing.T, program string) (s, twin *mixedSite) {
	twin = startTwin(t, *upgradeScenario, program)
	s = startMixed(t, *upgradeScenario, program, slices.Concat(mixedRacks...))
	s.give(program, "run start --wait 2m", 0, "")
	s.give(program, "stage2 hold", 0, "")
	s.Eventually("a backlog", func() bool { return s.status().Backlog.Segments > 0 })
	return s, twin
}

// rollThereAndBack gives every node the next program, then the old one, and then the next again. Stage two runs only on
// the way back, so each program judges events that the other has parked, and a backlog remains for the finish.
func (s *mixedSite) rollThereAndBack(old, next string) {
	was := s.checkUpgrade(old)
	if state := s.checkUpgrade(next); !state.CanGoBack || state.CanFinish || state.Program == was.Program {
		s.Fatalf("before the upgrade, the check says %+v", state)
	}
	s.editHistogram(next, "before_the_roll")
	s.roll(next, true)
	s.editHistogram(old, "by_the_old_command")
	s.editHistogram(next, "by_the_next_command")
	s.give(old, "stage2 resume", 0, "")
	s.roll(old, true)
	s.editHistogram(old, "after_going_back")
	s.give(old, "scrub", 0, "") // the old program reads every byte that the next has written
	s.give(old, "stage2 hold", 0, "")
	if s.checkUpgrade(next).Speaks.Newest > was.SiteVersion {
		s.give(next, "upgrade finish", 1, "does not speak site version")
	}
	s.roll(next, false)
	if now := s.checkUpgrade(old).SiteVersion; now != was.SiteVersion {
		s.Fatalf("the site has gone from version %d to %d by itself", was.SiteVersion, now)
	}
}

// editHistogram checks that the menu in force still has the histogram that it was last given. It then gives it another in
// that one's place, and waits for the farm to fill it.
func (s *mixedSite) editHistogram(program, name string) {
	s.Helper()
	if shown := s.give(program, "menu show", 0, s.histogram); s.histogram == "" {
		s.Write("plain.yaml", shown)
	}
	s.histogram = name
	s.Write("edited.yaml", s.Read("plain.yaml")+histogramNamed(name))
	s.give(program, "menu switch edited.yaml", 0, "")
	s.Eventually("events in the histogram "+name, func() bool {
		listed := rig.RowsOf[listedHistogram](s.Machines, "histograms --run 1")
		return slices.ContainsFunc(listed, func(h listedHistogram) bool { return h.Name == name && h.Events > 0 })
	})
}

// histogramNamed is the end of a menu's file, with a histogram that stage one fills.
func histogramNamed(name string) string {
	return "\nhistograms: {" + name + ": {of: clusters, x: et, bins: [10, 0, 100], sample: 10}}\n"
}

// roll restarts the racks in turn with a program. Every other node is killed and not stopped, so that the one program finds
// files which the other has left half written. A farm node of another rack is killed at the same time.
func (s *mixedSite) roll(program string, killFirst bool) {
	for i, rack := range mixedRacks {
		victim := fmt.Sprint("farm-", (i+1)%len(mixedRacks))
		s.Kill(victim)
		programs := map[string]string{victim: s.runs[victim]}
		for j, name := range rack {
			programs[name] = program
			if ((i+j)%2 == 0) == killFirst {
				s.Kill(name)
			} else {
				s.stop(name)
			}
		}
		s.bringBack(programs)
	}
}

// finishWithNodesAway finishes the upgrade while some nodes are down, and then starts the old program in every role.
func (s *mixedSite) finishWithNodesAway(old, next string, useNewFormats func()) {
	away := []string{"control-2", "farm-2", "store-2"}
	s.Eventually("leave to finish", func() bool { return s.checkUpgrade(next).CanFinish })
	for _, name := range away {
		s.Kill(name)
	}
	s.Eventually("just those nodes silent", func() bool {
		return !slices.ContainsFunc(s.checkUpgrade(next).Nodes, func(n userapi.NodeProgram) bool { return n.Silent != slices.Contains(away, n.Name) })
	})
	s.give(next, "upgrade finish", 1, "--without "+strings.Join(away, ","))
	s.give(next, "upgrade finish --without control-2,farm-[1,2],store-[1-2]", 0, "The site is now at version")
	useNewFormats()
	s.give(old, "upgrade check", 1, "install the newer program")
	s.give(old, "stage2 resume", 1, "install the newer program")

	back := map[string]string{}
	for _, name := range away { // these learn of the version from control
		s.wantRefusal(old, name, "cannot join")
		s.Eventually("an alarm that names "+name, func() bool {
			return slices.ContainsFunc(s.status().Alarms, func(a model.Alarm) bool { return a.Name == "node_mismatch" && strings.Contains(a.Message, name) })
		})
		if slices.ContainsFunc(s.status().Nodes, func(n model.NodeStatus) bool { return n.Name == name && n.Alive }) {
			s.Errorf("%s counts as running", name)
		}
		back[name] = next
	}
	s.bringBack(back)
	for _, name := range mixedRacks[0] { // and these from their folders
		s.stop(name)
		kept := map[string]string{"store-0": "*/*", "control-0": "etcd/*/*/*", "farm-0": "site-version-*", "readout-0": "state"}[name]
		before := s.files(name + "/" + kept)
		s.wantRefusal(old, name, "cannot start")
		if len(before) == 0 || !maps.EqualFunc(before, s.files(name+"/"+kept), bytes.Equal) {
			s.Fatalf("the old program has changed the %d files of %s", len(before), name)
		}
		s.bringBack(map[string]string{name: next})
	}
}

// wantRefusal starts a node, which must end by itself and say why.
func (s *mixedSite) wantRefusal(program, name, how string) {
	s.Helper()
	s.give(program, strings.Replace(name, "-", " --index ", 1), 1, name+" "+how+": the site is at version")
}

// files reads those of the nodes' files that match a pattern.
func (s *mixedSite) files(pattern string) map[string][]byte {
	data, found := os.DirFS(s.Path("data")), map[string][]byte{}
	names, err := fs.Glob(data, pattern)
	if err != nil {
		s.Fatal(err)
	}
	for _, name := range names {
		found[name], _ = fs.ReadFile(data, name) // a running store may just have deleted it
	}
	return found
}

// storesHave reports whether some file in a folder of the stores has a text.
func (s *mixedSite) storesHave(folder, text string) bool {
	files := slices.Collect(maps.Values(s.files("store-*/" + folder + "/*")))
	return slices.ContainsFunc(files, func(file []byte) bool { return bytes.Contains(file, []byte(text)) })
}
