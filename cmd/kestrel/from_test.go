package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

// answers is what the reading commands say of a run, from a site or from a copy, but for where the events are kept.
func (s scratch) answers(run int, source string) map[string]string {
	places, got := regexp.MustCompile(`,"freed_to":"[^"]*"|,"stores":\[[^]]*\]`), map[string]string{}
	for _, question := range []string{"blocks", "decisions --all", "events", "events --quarantine", "events --stream muons --block 1", "lumi", "lumi --good --cms --line z", "replay"} {
		got[question] = places.ReplaceAllString(s.run(fmt.Sprintf("%s --json --run %d %s", question, run, source), 0), "")
	}
	folder := s.TempDir()
	s.run(fmt.Sprintf("export --format parquet --payloads 0-1,5 --out %s --run %d %s", folder, run, source), 0)
	if err := os.Rename(folder, s.path(filepath.Base(folder))); err != nil {
		s.Fatal(err)
	}
	got["export"] = fmt.Sprint(exported[struct {
		Run     ids.Run   `parquet:"run"`
		Event   uint64    `parquet:"event"`
		BeamNs  int64     `parquet:"beam_ns"`
		Muons   []float64 `parquet:"muons_pt,list"`
		Payload []byte    `parquet:"payload_5"`
	}](s, filepath.Base(folder)))
	return got
}

func (s scratch) expectAnswers(want map[string]string, run int, source string) {
	for question, got := range s.answers(run, source) {
		if got != want[question] || !strings.Contains(want["events"], "sha256") {
			s.Errorf("%s %s gives\n%s\nand the site gave\n%s", question, source, got, want[question])
		}
	}
}

func TestATransferredRunIsReadWithItsSiteDeleted(t *testing.T) {
	t.Parallel()
	s := newScratch(t)
	s.write("s.yaml", small+"bad: {corrupt: 0.002, poison: 0.01}\n")
	stop := s.up("up s.yaml --dir data")
	s.run("run start --wait 2m --dir data", 0)
	s.eventually("a block", func() bool { return s.newestRun().Blocks > 0 })
	s.run("run next --dir data", 0)
	s.eventually("run 2's blocks", func() bool { return s.newestRun().Number == 2 && s.newestRun().Blocks > 1 })
	s.run("board mask 5 --dir data", 0)
	masked := s.newestRun().Blocks
	s.eventually("masked blocks", func() bool { return s.newestRun().Blocks > masked+1 })
	s.run("run stop --drain --dir data", 0)
	want, tape := s.answers(2, "--dir data"), "file://"+s.newTape()
	s.run("transfer --run 2 --free --dir data --to "+tape, 0)
	stop()
	if err := os.RemoveAll(s.path("data")); err != nil {
		t.Fatal(err)
	}
	s.expectAnswers(want, 2, "--from "+tape)
	s.run("export --format raw --out raw --from "+tape+"/run-2", 0)
	s.run("replay raw", 0)
	if refusal := s.run("export --follow --run 2 --from "+tape, 1); !strings.Contains(refusal, "--follow would have no effect") {
		t.Error(refusal)
	}
}

func TestWhatTheThirdReleaseExportedAndTransferredOpensAndResumes(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds another program")
	}
	t.Parallel()
	s := newScratch(t)
	release, tape := buildRelease(s, "6bf5b62"), "file://"+s.newTape()
	old := func(line string) { s.finish(s.startAs(release, line+" --dir data"), 0) }
	s.write("s.yaml", small+"bad: {corrupt: 0.002, poison: 0.01}\nbeam: [{for: 3s}]\n")
	old("fill s.yaml")
	up := s.startAs(release, "up --dir data")
	s.await(up, "ready")
	// Tables with candidates lack the columns that mark failures, and have the old marks of what fired.
	exports := map[string]string{
		"export --out out --format raw":                        "; 2 blocks were there",
		"export --out out --columns event,weight_*":            "; 2 blocks were there",
		"export --out tables --format parquet --file-size 1GB": "; 0 blocks were there",
	}
	for line := range exports {
		old(line + " --block 0-1")
	}
	old("transfer --run 1 --free --to " + tape)
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)

	defer s.up("up --dir data")()
	want := s.answers(1, "--dir data")
	s.expectAnswers(want, 1, "--from "+tape)
	if said := s.run("transfer --run 1 --free --dir data --to "+tape, 0); !strings.Contains(said, "0 blocks copied") {
		t.Error(said)
	}
	for line, summary := range exports {
		if said := s.run(line+" --dir data", 0); !strings.Contains(said, summary) {
			t.Errorf("%s says\n%s", line, said)
		}
	}
	type row struct {
		Event uint64 `parquet:"event"`
	}
	if rows := exported[row](s, "tables"); len(rows) != strings.Count(want["events"], "\n") || len(slices.Compact(slices.Clone(rows))) != len(rows) {
		t.Errorf("the tables have the events %v", rows)
	}
}
