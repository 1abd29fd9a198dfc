package system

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
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

// answers is what the reading commands say of a run, from a site or from a copy, but for where the events are kept.
func answers(s rig.Scratch, run int, source string) map[string]string {
	places, got := regexp.MustCompile(`,"freed_to":"[^"]*"|,"stores":\[[^]]*\]`), map[string]string{}
	for _, question := range []string{"blocks", "decisions --all", "events", "events --quarantine", "events --stream muons --block 1", "lumi", "lumi --good --cms --line z", "replay"} {
		got[question] = places.ReplaceAllString(s.Run(fmt.Sprintf("%s --json --run %d %s", question, run, source), 0), "")
	}
	folder := s.TempDir()
	s.Run(fmt.Sprintf("export --format parquet --payloads 0-1,5 --out %s --run %d %s", folder, run, source), 0)
	if err := os.Rename(folder, s.Path(filepath.Base(folder))); err != nil {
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

func expectAnswers(s rig.Scratch, want map[string]string, run int, source string) {
	for question, got := range answers(s, run, source) {
		var notice string
		if (strings.HasPrefix(question, "lumi") || strings.HasPrefix(question, "blocks")) && strings.HasPrefix(source, "--from") {
			notice = flagsNotice(run, model.BoardFlags{})
		}
		if got != notice+want[question] || !strings.Contains(want["events"], "sha256") {
			s.Errorf("%s %s gives\n%s\nand the site gave\n%s", question, source, got, want[question])
		}
	}
}

func TestATransferredRunIsReadWithItsSiteDeleted(t *testing.T) {
	rig.AlsoOnDisk(t)
	t.Parallel()
	s := rig.New(t)
	s.Write("s.yaml", rig.Small+"bad: {corrupt: 0.002, poison: 0.01}\n")
	stop := s.Up("up s.yaml --dir data")
	s.Run("run start --wait 2m --dir data", 0)
	s.Eventually("a block", func() bool { return s.NewestRun().Blocks > 0 })
	s.Run("run next --dir data", 0)
	s.Eventually("run 2's blocks", func() bool { return s.NewestRun().Number == 2 && s.NewestRun().Blocks > 1 })
	s.Run("board mask 5 --dir data", 0)
	masked := s.NewestRun().Blocks
	s.Eventually("masked blocks", func() bool { return s.NewestRun().Blocks > masked+1 })
	s.Run("run stop --drain --dir data", 0)
	want, tape := answers(s, 2, "--dir data"), "file://"+s.NewTape()
	s.Run("transfer --run 2 --free --dir data --to "+tape, 0)
	stop()
	if err := os.RemoveAll(s.Path("data")); err != nil {
		t.Fatal(err)
	}
	expectAnswers(s, want, 2, "--from "+tape)
	s.Run("export --format raw --out raw --from "+tape+"/run-2", 0)
	s.Run("replay raw", 0)
	if refusal := s.Run("export --follow --run 2 --from "+tape, 1); !strings.Contains(refusal, "--follow would have no effect") {
		t.Error(refusal)
	}
}

func TestWhatTheThirdReleaseExportedAndTransferredOpensAndResumes(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds another program")
	}
	t.Parallel()
	release := rig.BuildVersion(t, "6bf5b62")
	s := rig.New(t)
	tape := "file://" + s.NewTape()
	old := func(line string) { s.Finish(s.StartAs(release, line+" --dir data"), 0) }
	s.Write("s.yaml", rig.Small+"bad: {corrupt: 0.002, poison: 0.01}\nbeam: [{for: 3s}]\n")
	old("fill s.yaml")
	up := s.StartAs(release, "up --dir data")
	s.Await(up, "ready")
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
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)

	defer s.Up("up --dir data")()
	want := answers(s, 1, "--dir data")
	expectAnswers(s, want, 1, "--from "+tape)
	if said := s.Run("transfer --run 1 --free --dir data --to "+tape, 0); !strings.Contains(said, "0 blocks copied") {
		t.Error(said)
	}
	for line, summary := range exports {
		if said := s.Run(line+" --dir data", 0); !strings.Contains(said, summary) {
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
