package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"syscall"
	"testing"
)

// releases are the commits whose stored data every later program must open.
var releases = []string{"f41365d", "6fac9ee", "6bf5b62"}

// buildRelease builds an earlier program from this repository's history.
func buildRelease(s scratch, commit string) string {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil && os.Getenv("CI") == "" {
		s.Skipf("this checkout lacks the history back to %s", commit)
	}
	source, program := s.TempDir(), s.path("kestrel-"+commit)
	build := exec.CommandContext(s.Context(), "sh", "-ec", `git -C ../.. archive "$0" | tar -x -C "$1"; go -C "$1" build -trimpath -o "$2" ./cmd/kestrel`, commit, source, program)
	if output, err := build.CombinedOutput(); err != nil {
		s.Fatalf("building %s: %v\n%s", commit, err, output)
	}
	return program
}

// objectsIn is the objects among a command's lines.
func objectsIn(s scratch, output string) (rows []map[string]any) {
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
func expectSameRows(s scratch, what string, before, after []map[string]any) {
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
		t.Skip("it builds three more programs")
	}
	t.Parallel()
	for _, commit := range releases {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			openRelease(newScratch(t), commit)
		})
	}
}

// openRelease has a release finish run 1 and leave run 2, of the same collisions, waiting for stage two.
func openRelease(s scratch, commit string) {
	release := buildRelease(s, commit)
	old := func(line string) string { return s.finish(s.startAs(release, line+" --dir data"), 0) }
	now := func(line string) string { return s.run(line+" --dir data", 0) }
	stop := func(up *program) {
		s.signal(up, syscall.SIGTERM)
		s.finish(up, 0)
	}
	s.write("s.yaml", small+"bad: {corrupt: 0.01, poison: 0.01}\nbeam: [{for: 3s}]\n")
	old("fill s.yaml")
	up := s.startAs(release, "up --dir data")
	s.await(up, "ready")
	old("stage2 hold")
	old("run start --for 3s --wait 2m")
	s.eventually("the end of run 2", func() bool { return objectsIn(s, old("run list --json"))[1]["ended"] == true })
	told := map[string][]map[string]any{}
	for _, question := range []string{"blocks", "decisions", "events", "events --quarantine"} {
		told[question+" --run 1"] = objectsIn(s, old(question+" --run 1 --json"))
	}
	old("export --run 1 --format raw --out raw")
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
	up = s.start("up --dir data")
	s.await(up, "ready")
	if waiting := objectsIn(s, now("run list --json"))[1]; waiting["drained"] == true {
		s.Fatalf("run 2 did not wait: %v", waiting)
	}
	now("stage2 resume")
	s.eventually("run 2 drained", func() bool { return objectsIn(s, now("run list --json"))[1]["drained"] == true })
	expectSameRows(s, "the backlog's decisions", repeatable(objectsIn(s, now("decisions --run 1 --json"))), repeatable(objectsIn(s, now("decisions --run 2 --json"))))
	for _, question := range []string{"blocks", "decisions", "events"} {
		told[question+" --run 2"] = objectsIn(s, now(question+" --run 2 --json"))
	}
	now("replay raw")
	now("export --run 1 --format parquet --out tables")
	now("scrub")
	check()
	stop(up)

	if err := os.RemoveAll(s.path("data/control-0")); err != nil {
		s.Fatal(err)
	}
	up = s.start("up --dir data")
	s.await(up, "ready")
	now("recover")
	check()
	now("run start --wait 2m")
	now("run next")
	s.eventually("a block of run 4", func() bool { return objectsIn(s, now("run list --json"))[3]["blocks"] != 0.0 })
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
