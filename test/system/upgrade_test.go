package system

import (
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

// releases are the commits whose stored data every later program must open.
var releases = []string{"f41365d", "6fac9ee", "6bf5b62", "f2fe9f4", "b2c413b", "e605018", "52283076"}

const firstWithHistograms = "52283076"

// objectsIn is the objects among a command's lines.
func objectsIn(s rig.Scratch, output string) (rows []map[string]any) {
	for line := range strings.Lines(output) {
		if row := map[string]any{}; json.Unmarshal([]byte(line), &row) == nil {
			rows = append(rows, row)
		}
	}
	if len(rows) == 0 {
		s.Fatalf("no rows in %q", output)
	}
	return rows
}

// expectSameRows lets a later program add keys. Which stores hold an event may change with repair.
func expectSameRows(s rig.Scratch, what string, before, after []map[string]any) {
	s.Helper()
	if len(before) != len(after) {
		s.Fatalf("%s has %d rows, and had %d", what, len(after), len(before))
	}
	for i, row := range before {
		for key, was := range row {
			if key != "stores" && !reflect.DeepEqual(after[i][key], was) {
				s.Fatalf("%s has %v, and had %v", what, after[i], row)
			}
		}
	}
}

func TestWhatEachReleaseStoredOpensWhole(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds every earlier version")
	}
	t.Parallel()
	for i, commit := range releases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			release := rig.BuildVersion(t, commit)
			openRelease(rig.New(t), release, i >= slices.Index(releases, firstWithHistograms))
		})
	}
}

// openRelease has a release finish run 1 and leave run 2, of the same collisions, waiting for stage two. The site is
// then stopped, and opened by this program.
func openRelease(s rig.Scratch, release string, hasHistograms bool) {
	old := func(line string) string { return s.Finish(s.StartAs(release, line+" --dir data"), 0) }
	now := func(line string) string { return s.Run(line+" --dir data", 0) }
	stop := func(up *rig.Program) {
		s.Signal(up, syscall.SIGTERM)
		s.Finish(up, 0)
	}
	s.Write("s.yaml", rig.Small+"bad: {corrupt: 0.01, poison: 0.01}\nbeam: [{for: 3s}]\n")
	old("fill s.yaml")
	up := s.StartAs(release, "up --dir data")
	s.Await(up, "ready")
	old("stage2 hold")
	old("run start --for 3s --wait 2m")
	s.Eventually("the end of run 2", func() bool { return objectsIn(s, old("run list --json"))[1]["ended"] == true })
	told := map[string][]map[string]any{}
	for _, question := range []string{"blocks", "decisions", "events", "events --quarantine"} {
		told[question+" --run 1"] = objectsIn(s, old(question+" --run 1 --json"))
	}
	old("export --run 1 --format raw --out raw")
	var histograms []map[string]any
	if hasHistograms {
		s.Write("edited.yaml", old("menu show")+histogramNamed("edited"))
		old("menu switch edited.yaml")
		histograms = objectsIn(s, old("histograms --run 1 --json"))
	}
	stop(up)

	check := func() {
		for question, rows := range told {
			expectSameRows(s, question, rows, objectsIn(s, now(question+" --json")))
		}
		for _, run := range []string{" --run 1", " --run 2"} {
			now("audit --scenario s.yaml" + run)
			now("replay" + run)
		}
	}
	up = s.Start("up --dir data")
	s.Await(up, "ready")
	if waiting := objectsIn(s, now("run list --json"))[1]; waiting["drained"] == true {
		s.Fatalf("run 2 did not wait: %v", waiting)
	}
	now("upgrade finish")
	if hasHistograms {
		expectSameRows(s, "the list of histograms", histograms, objectsIn(s, now("histograms --run 1 --json")))
		if shown := now("menu show"); !strings.Contains(shown, "edited: {") {
			s.Errorf("the menu has lost its edited histogram:\n%s", shown)
		}
	}
	now("stage2 resume")
	s.Eventually("run 2 drained", func() bool { return objectsIn(s, now("run list --json"))[1]["drained"] == true })
	expectSameRows(s, "the backlog's decisions", repeatable(objectsIn(s, now("decisions --run 1 --json"))), repeatable(objectsIn(s, now("decisions --run 2 --json"))))
	for _, question := range []string{"blocks", "decisions", "events"} {
		told[question+" --run 2"] = objectsIn(s, now(question+" --run 2 --json"))
	}
	now("replay raw")
	now("export --run 1 --format parquet --out tables")
	now("scrub")
	check()
	stop(up)

	if err := os.RemoveAll(s.Path("data/control-0")); err != nil {
		s.Fatal(err)
	}
	up = s.Start("up --dir data")
	s.Await(up, "ready")
	now("recover")
	check()
	now("run start --wait 2m")
	now("run next")
	s.Eventually("a block of run 4", func() bool { return objectsIn(s, now("run list --json"))[3]["blocks"] != 0.0 })
	now("run stop --drain")
	for i, run := range objectsIn(s, now("run list --json")) {
		if fill := float64(min(i+1, 3)); run["fill"] != fill || (run["offset_ns"] == 0.0) != (run["run"] == fill) {
			s.Errorf("each stored run is a fill of its own, and only run 4 follows on, but there is %v", run)
		}
	}
	now("audit --run 3")
	now("audit --run 4")
	stop(up)
}

// repeatable leaves in decisions only what two runs of the same collisions must share. Which unselected
// incomplete events are quarantined as samples depends on how the clock cut the slices, in every release.
func repeatable(decisions []map[string]any) []map[string]any {
	for _, d := range decisions {
		delete(d, "run")
		if d["reason"] == "incomplete" && d["selected_by"] == nil && d["failed_lines"] == nil {
			delete(d, "quarantined")
		}
	}
	return decisions
}
