package system

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/sandbox"
	"valmont.example/kestrel/test/system/rig"
)

// releaseSite is a site under beam, to which a test gives releases made from testdata/tagger.c.
type releaseSite struct{ *rig.Machines }

func newReleaseSite(m *rig.Machines) releaseSite {
	s := releaseSite{m}
	if _, err := sandbox.Command(s.Context(), sandbox.Access{}, ""); err != nil {
		s.Skip(err)
	}
	s.must(os.Mkdir(s.Path("build"), 0o700))
	credentials := fmt.Sprintf("-DCREDENTIALS=%q", s.Path("credentials/node.pem"))
	output, err := exec.Command("cc", credentials, "-I../../include", "-o", s.Path("build/tagger"), "testdata/tagger.c").CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		s.Skip(err)
	} else if err != nil {
		s.Fatalf("%v: %s", err, output)
	}
	weights := make([]byte, weightsBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(weights) // this cannot fail
	s.Write("build/weights", string(weights))
	return s
}

// weightsBytes is the size of a file that all the releases share.
const weightsBytes = 5 << 20

func (s releaseSite) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// put stores the release of a week, and writes the menu weekN.yaml. That menu saves the events whose IDs end in 9, and
// would save others under any other week's release.
func (s releaseSite) put(week int) releasestore.Stored {
	s.Helper()
	s.Write("build/model", string([]byte{byte(week)}))
	s.writeMenu(week, 0)
	return rig.RowsOf[releasestore.Stored](s.Machines, fmt.Sprint("release put build --name week", week))[0]
}

func (s releaseSite) writeMenu(week, shift int) {
	s.Write(fmt.Sprintf("week%d.yaml", week), fmt.Sprintf(`name: tagged
release: week%d
calibration: {tagger_shift: %d}
streams: {tagged: {priority: protected}}
lines:
  - {name: tag, stream: tagged, stage1: ["any(tagger, score > %[3]d + 6.5)"], stage2: ["any(tagger, score > %[3]d + 8.5 and score < %[3]d + 9.5)"]}
`, week, shift, week+shift))
}

// wantRightEvents checks that a menu of put's has saved events, and only the right ones.
func (s releaseSite) wantRightEvents(version string) {
	s.Helper()
	saved := 0
	for _, e := range rig.RowsOf[struct {
		ID      uint64
		Menu    string
		Streams []string
	}](s.Machines, "events") {
		if e.Menu == version {
			if saved++; e.ID%10 != 9 || !slices.Equal(e.Streams, []string{"tagged"}) {
				s.Errorf("menu %s saved %+v", version, e)
			}
		}
	}
	if saved == 0 {
		s.Errorf("menu %s saved nothing", version)
	}
}

// switchTo puts a week's menu in force, and returns its version once a whole block has been taken under it.
func (s releaseSite) switchTo(week int) string {
	s.Helper()
	version := rig.RowsOf[model.Menu](s.Machines, fmt.Sprintf("menu switch week%d.yaml", week))[0].Version
	s.awaitBlocksUnder(version)
	return version
}

func (s releaseSite) awaitBlocksUnder(version string) {
	s.Helper()
	s.Eventually("blocks under menu "+version, func() bool { return strings.Count(s.Do("blocks --json"), `"menu":"`+version) >= 2 })
}

// stopWithNothingLost ends the run, and audits it.
func (s releaseSite) stopWithNothingLost() {
	s.Helper()
	s.Do("run stop --drain")
	if totals := s.Runs()[0].Totals; totals.DeadTime+totals.Debug+totals.Incomplete > 0 {
		s.Errorf("the totals are %+v", totals)
	}
	s.Do("audit")
}

func (s releaseSite) glob(pattern string) []string {
	found, err := filepath.Glob(s.Path(pattern))
	s.must(err)
	return found
}

func (s releaseSite) startSecondFarmNode() {
	s.StartNode("farm-1", "--host "+s.Net+"8")
	s.Eventually("farm-1 at work", func() bool {
		return slices.ContainsFunc(rig.RowsOf[model.Status](s.Machines, "status")[0].Nodes, func(n model.NodeStatus) bool { return n.Name == "farm-1" && n.Alive })
	})
}

func (s releaseSite) eventsBuiltBy(node string) int64 { return s.counter(node, "events_built") }

func (s releaseSite) counter(node, name string) (count int64) {
	for _, file := range s.glob("data/" + node + "/metrics*.json") {
		var snapshot struct{ Counters map[string]int64 }
		if text, err := os.ReadFile(file); err == nil && json.Unmarshal(text, &snapshot) == nil {
			count += snapshot.Counters[name]
		}
	}
	return count
}

func TestANewReleaseTakesOverUnderBeamAndBothReplayWithoutTheSite(t *testing.T) {
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	s.put(1)
	s.Do("stage2 hold")
	first := s.switchTo(1)
	s.Eventually("rejected events that were judged again", func() bool { return s.counter("farm-0", model.RecheckedEvents) > 0 })
	if second := s.put(2); second.SentBytes > weightsBytes/10 {
		t.Errorf("the second release cost %d bytes", second.SentBytes)
	}

	s.Write("data/farm-0/slow-set-up", "")
	switching := s.Start("menu switch week2.yaml --site site.yaml")
	s.Await(switching, "0 of 1 farm nodes have set up")
	built := s.eventsBuiltBy("farm-0")
	s.Eventually("events built during the set-up", func() bool { return s.eventsBuiltBy("farm-0") > built+200 })
	if inForce := rig.RowsOf[model.Status](s.Machines, "status")[0].Menu; inForce != first {
		t.Errorf("menu %s took effect before it was set up", inForce)
	}
	s.must(os.Remove(s.Path("data/farm-0/slow-set-up")))
	s.Finish(switching, 0)
	listed := rig.RowsOf[model.ReleaseInfo](s.Machines, "release list")
	if len(listed) != 2 || listed[0].InForce || !slices.Equal(listed[0].Menus, []string{first}) || !listed[1].InForce {
		t.Fatalf("the releases are %+v", listed)
	}
	s.awaitBlocksUnder(listed[1].Menus[0])
	s.ReplaceDisk("farm-0", "") // it must fetch the first release again, for the backlog
	s.Do("stage2 resume")
	s.stopWithNothingLost()
	s.wantRightEvents(first)
	s.wantRightEvents(listed[1].Menus[0])

	tape := "file://" + s.NewTape()
	s.Do("transfer --run 1 --free --to " + tape)
	onSite := s.Do("replay")
	for name := range s.Programs {
		s.Kill(name)
	}
	s.must(errors.Join(os.RemoveAll(s.Path("build")), os.RemoveAll(s.Path("credentials"))))
	s.Run("export --run 1 --out tables --from "+tape, 0)
	s.Run("export --run 1 --format raw --out raw --from "+tape, 0)
	for _, command := range []string{"replay --run 1 --from " + tape, "replay raw"} {
		if out := s.Run(command, 0); out != onSite {
			t.Errorf("%s gives %q, and the site gave %q", command, out, onSite)
		}
	}
	if left := s.glob("tmp/*"); len(left) > 0 {
		t.Errorf("the commands have left %v", left)
	}
}

func TestANodeWithADamagedCopyOrOtherArithmeticIsNamedAndDecidesNothingWrong(t *testing.T) {
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	s.put(1)
	s.must(os.Mkdir(s.Path("data/farm-1"), 0o700))
	s.Write("data/farm-1/other-arithmetic", "")
	s.startSecondFarmNode()
	if out := s.Run("menu switch week1.yaml --site site.yaml", 1); !strings.Contains(out, "cannot run on farm-1 (") {
		t.Errorf("the refusal is %s", out)
	}
	s.Do("node retire farm-1")
	version := s.switchTo(1)
	s.AwaitBlocks(1, 1)
	s.Kill("farm-1")
	s.Do("node present farm-1")
	builtBefore := s.eventsBuiltBy("farm-1")
	s.startSecondFarmNode()
	s.AwaitAlarm("menu_unrunnable", "farm-1")

	for _, whileRunning := range []bool{true, false} {
		if !whileRunning {
			s.Kill("farm-0")
		}
		for _, file := range s.glob("data/farm-0/releases/*/files/model") {
			s.must(errors.Join(os.Chmod(file, 0o600), os.WriteFile(file, []byte{2}, 0)))
		}
		if !whileRunning {
			s.StartNode("farm-0", "")
		}
		s.Await(s.Programs["farm-0"], "copy of a release is damaged")
		s.AwaitAlarm("release_copy_damaged", "farm-0")
		s.AwaitBlocks(1, 2)
	}
	s.stopWithNothingLost()
	if s.wantRightEvents(version); s.eventsBuiltBy("farm-1") != builtBefore {
		t.Error("the node with other arithmetic has judged events")
	}
}

func TestReleasesNeedNoControlAndComeBackWithARecovery(t *testing.T) {
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	s.put(1)
	s.put(2) // which no menu names yet
	first, listed := s.switchTo(1), s.Do("release list")
	s.AwaitBlocks(1, 1)

	s.Kill("control-0")
	s.ReplaceDisk("farm-0", "")
	s.Eventually("events built by an empty node while control is down", func() bool { return s.eventsBuiltBy("farm-0") > 200 })

	s.must(os.RemoveAll(s.Path("data/control-0")))
	s.ReplaceDisk("store-0", "")
	s.StartNode("control-0", "")
	s.Do("recover")
	if again := s.Do("release list"); again != listed {
		t.Errorf("the releases were\n%s\nand are\n%s", listed, again)
	}
	s.Do("scrub")
	s.ReplaceDisk("store-1", "") // so only repair's copies are left
	s.Do("scrub")
	second := s.switchTo(2)
	s.stopWithNothingLost()
	s.wantRightEvents(first)
	s.wantRightEvents(second)
}

func TestABacklogMovesToAnotherReleasesStageTwo(t *testing.T) {
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	s.put(1)
	text, err := os.ReadFile(s.Path("week1.yaml"))
	s.must(err)
	head, lines, _ := strings.Cut(string(text), "lines:") // a menu in several files needs its release while it is put together
	s.Write("week1.yaml", head+"include: [lines.yaml]")
	s.Write("lines.yaml", "lines:"+lines)
	s.Do("stage2 hold")
	parkedUnder := s.switchTo(1)
	s.Do("run stop")

	s.Write("build/notes", "mended")
	if out := s.Do("release put build --name week1"); !strings.Contains(out, "Until now week1 was") {
		t.Errorf("a second release of the name gives %s", out)
	}
	for command, want := range map[string]string{
		"menu diff week1.yaml": "release", "menu algorithms week1": "tagger_shift", "menu check week1.yaml": "is good", "menu try week1.yaml --parked": "tagged",
	} {
		if out := s.Do(command); !strings.Contains(out, want) {
			t.Errorf("%s gives %s", command, out)
		}
	}
	moved := rig.RowsOf[userapi.Moved](s.Machines, "stage2 move week1.yaml")[0]
	if len(moved.Variants) != 1 || moved.Variants[0].From != parkedUnder {
		t.Fatalf("the move gives %+v", moved)
	}
	s.Do("stage2 resume")
	s.stopWithNothingLost()
	s.wantRightEvents(moved.Variants[0].To)
	tape := "file://" + s.Path("tape")
	s.Do("transfer --run 1 --to " + tape)
	if s.Run("replay --run 1 --from "+tape, 0); len(s.glob("tape/run-1/release-*.tar")) != 2 {
		t.Errorf("the transfer has %v", s.glob("tape/run-1/release-*"))
	}
}

func TestALostReleaseStopsFreeingUntilItIsStoredAgain(t *testing.T) {
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	tar := "/run-1/release-" + s.put(1).Hash + ".tar"
	s.switchTo(1)
	s.Do("run stop --drain")
	early, late := s.NewTape(), s.NewTape()
	s.Do("transfer --run 1 --to file://" + early)
	refused := func(command, want string) {
		t.Helper()
		if out := s.Run(command+" --site site.yaml", 1); !strings.Contains(out, want) || strings.Contains(s.Do("blocks --json"), "file://") {
			t.Fatalf("%s has freed blocks, or gives %s", command, out)
		}
	}
	s.must(os.Truncate(early+tar, weightsBytes))
	refused("transfer --run 1 --free --to file://"+early, "had lost or altered release-") // and it writes the file again

	for _, file := range s.glob("data/store-*/release/*") {
		s.must(os.Truncate(file, 0))
	}
	refused("scrub", "week1")
	if status := s.Do("status --json"); !strings.Contains(status, `"release_lost"`) {
		t.Errorf("no alarm is raised: %s", status)
	}
	refused("transfer --run 1 --free --to file://"+late, "could not be copied")

	s.must(os.Rename(s.Path("credentials/operator.pem"), s.Path("operator.pem")))
	refused("release put --name week1 "+early+tar, "only an operator")
	s.must(os.Rename(s.Path("operator.pem"), s.Path("credentials/operator.pem")))
	s.Do("release put --name week1 " + early + tar)
	s.Do("scrub")
	s.Do("transfer --run 1 --free --to file://" + late)
	if s.Run("replay --run 1 --from file://"+late, 0); !strings.Contains(s.Do("blocks --json"), "file://") {
		t.Error("no block was freed")
	}
}

// footprint returns the bytes in a farm node's folder, and the number and private memory of its processes.
func (s releaseSite) footprint(node string) (diskBytes, processes, memoryBytes int64) {
	_ = filepath.WalkDir(s.Path("data/"+node), func(_ string, entry fs.DirEntry, err error) error { // files may vanish meanwhile
		if err == nil {
			if info, err := entry.Info(); err == nil {
				diskBytes += info.Size()
			}
		}
		return nil
	})
	all, err := procfs.AllProcs()
	s.must(err)
	for _, proc := range all {
		folder, _ := proc.Cwd() // it may have ended
		if status, err := proc.NewStatus(); err == nil && (proc.PID == s.Programs[node].Process.Pid || strings.HasPrefix(folder, s.Path("data/"+node))) {
			processes, memoryBytes = processes+1, memoryBytes+int64(status.RssAnon)
		}
	}
	return diskBytes, processes, memoryBytes
}

var releaseCount = flag.Int("releases", 5, "how many releases, with ten menu switches each, the test of a flat footprint takes")

func TestManyReleasesAndSwitchesLeaveAFarmNodesMemoryAndDiskFlat(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector's own memory grows")
	}
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	var firstProcesses, firstMemory int64
	for week := 1; week <= *releaseCount; week++ {
		releaseBytes := s.put(week).Bytes
		for shift := range 10 {
			s.writeMenu(week, shift)
			s.Do(fmt.Sprintf("menu switch week%d.yaml", week))
		}
		s.AwaitBlocks(1, 1) // no backlog needs an earlier release now
		disk, processes, memory := s.footprint("farm-0")
		t.Logf("after %d releases: %d MB on disk, and %d processes with %d MB", week, disk/1e6, processes, memory/1e6)
		firstProcesses, firstMemory = cmp.Or(firstProcesses, processes), cmp.Or(firstMemory, memory)
		// The node has the copy in use, two that it keeps for a minute, and perhaps one that a menu still holds on to.
		if disk > 4*releaseBytes+1<<20 || processes > 2*firstProcesses || memory > 2*firstMemory {
			t.Fatal("the node has grown")
		}
	}
	s.stopWithNothingLost()
}

func TestAWaitingSwitchDoesNotUndoALaterCommand(t *testing.T) {
	t.Parallel()
	s := newReleaseSite(rig.StartMachines(t, rig.Small, false))
	s.put(1)
	s.Write("data/farm-0/slow-set-up", "")
	switching := s.Start("menu switch week1.yaml --site site.yaml")
	s.Await(switching, "0 of 1 farm nodes have set up")
	s.Do("menu off d0")
	s.must(os.Remove(s.Path("data/farm-0/slow-set-up")))
	if out := s.Finish(switching, 1); !strings.Contains(out, "nothing was changed") {
		t.Errorf("the switch printed %s", out)
	}
}
