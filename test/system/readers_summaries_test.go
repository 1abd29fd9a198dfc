package system

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/replay"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

// The menu is the one in the manual.
func TestSummariesAreKeptMovedAndReadWithoutTheSite(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	page, err := os.ReadFile("../../docs/summaries.md")
	if err != nil {
		t.Fatal(err)
	}
	light := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindStringSubmatch(string(page))[1]
	s.Write("light.yaml", light)
	s.Write("less.yaml", strings.Replace(light, "[dimuons, muons]", "[dimuons]", 1))
	s.Write("beyond.yaml", strings.Replace(light, "20-21", "20-24", 1))
	stop := s.UpWith(rig.Small)
	if said := s.Run("run start --menu beyond.yaml --dir data", 1); !strings.Contains(said, "keeps boards 24") {
		t.Errorf("a board that the detector lacks gives %s", said)
	}
	s.Run("run start --menu light.yaml --dir data", 0)
	s.AwaitRuns("summaries in both streams", func(run model.RunInfo) bool { return len(run.Totals.StreamSummaries) == 2 })
	if said := s.Run("stage2 move less.yaml --dir data", 1); !strings.Contains(said, "would no longer keep muons") {
		t.Errorf("a move that keeps less gives %s", said)
	}
	totals := s.StopAndAudit().Totals

	listed, onlySummarised := rig.JSONRows[archive.Event](s, "events --summaries"), uint64(0)
	for _, e := range listed {
		if !e.Whole {
			onlySummarised++
		}
		if len(e.Stores) < 2 || len(e.Boards) > 0 || !e.Masked.Empty() {
			t.Errorf("a summary is listed as %+v", e)
		}
	}
	tally := rig.JSONRows[replay.Tally](s, "replay")[0]
	if uint64(len(listed)) != totals.Summaries || tally.NotReplayable != onlySummarised || onlySummarised == 0 || tally.Events != totals.Saved {
		t.Errorf("%d summaries are listed, of which %d are all that is kept; the totals are %+v, and replay gives %+v", len(listed), onlySummarised, totals, tally)
	}
	hashes := func(source string) string {
		return strings.Join(regexp.MustCompile(`"sha256":"\w+"`).FindAllString(s.Run("events --summaries --json"+source, 0), -1), "")
	}
	onSite, tape := hashes(" --dir data"), " --run 1 --from file://"+s.NewTape()
	s.Run("transfer --free --dir data"+strings.Replace(tape, "from", "to", 1), 0)
	var rows uint64
	for _, f := range rig.JSONRows[export.File](s, "export --stream turbo --format parquet --out turbo") {
		rows += f.Events
	}
	stop()
	if rows != totals.StreamSummaries["turbo"] || hashes(tape) != onSite {
		t.Errorf("once they are freed, %d summaries of %d are exported, or the copy has others than the site had", rows, totals.StreamSummaries["turbo"])
	}
	s.Run("export --stream ecal --out ecal"+tape, 0)
}
