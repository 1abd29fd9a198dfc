package system

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

// wide has boards enough that one of the tracker's is a small part of its layer.
var wide = strings.Replace(rig.Small, "boards: 24, event_bytes: 8000", "boards: 480, event_bytes: 40000", 1)

func expecting(scenario string, incomplete int) string {
	return strings.Replace(scenario, "expect: {", fmt.Sprintf("expect: {incomplete: %d, ", incomplete), 1)
}

func TestSickBoardsCostOnlyThePhysicsThatNeedsThem(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	const beam, steps = "beam: [{for: 6s}]\n", `steps:
  - {at: 0s, do: silence_board, board: 200, for: 2s}
  - {at: 2s, do: garble_board, board: 75, for: 2s}
  - {at: 4s, do: slip_board, board: 430}`
	s.Write("well.yaml", wide+beam)
	s.Write("sick.yaml", expecting(wide, 1200)+beam+steps)
	s.Write("unexpected.yaml", expecting(wide, 199)+"beam: [{for: 1s}]\n"+steps)
	s.Run("fill well.yaml --dir data --report well.json", 0)
	s.Run("fill sick.yaml --dir data --report sick.json", 0)
	if output := s.Run("fill unexpected.yaml --dir data", 1); !strings.Contains(output, "incomplete: 200 events") {
		t.Error(output)
	}
	well, sick := s.Report("well.json"), s.Report("sick.json")
	if sick.Incomplete != 1200 || sick.Saved != 0 || len(sick.Quarantined) != len(well.Streams) {
		t.Errorf("in health %v were saved, and now %+v", well.Streams, sick)
	}
	if healthy, now := well.Counters["bytes_written"], sick.Counters["bytes_written"]; now == 0 || now > 2*healthy {
		t.Errorf("the stores wrote %d bytes, against %d in health", now, healthy)
	}

	defer s.Up("up --dir data")()
	lost := map[uint64]bool{}
	for _, e := range rig.JSONRows[archive.Event](s, "events --run 1") {
		lost[e.ID] = true
	}
	kept := rig.JSONRows[archive.Event](s, "events --run 2 --quarantine")
	for _, e := range kept {
		if delete(lost, e.ID); !slices.Equal(e.Boards, []uint16{[]uint16{200, 75, 430}[e.ID/400]}) || len(e.Stores) != 3 || len(e.SelectedBy) == 0 {
			t.Errorf("%+v", e)
		}
	}
	if well.Saved < 20 || float64(len(lost)) > 0.05*float64(well.Saved) {
		t.Errorf("of %d events that were saved in health, quarantine lacks %v", well.Saved, slices.Sorted(maps.Keys(lost)))
	}
	s.Run("export --run 2 --stream quarantine --format parquet --out tables --dir data", 0)
	s.Run("export --run 2 --stream quarantine --format raw --out raw --dir data", 0)
	if output := s.Run("replay raw", 0); !strings.Contains(output, fmt.Sprintf(": %d identical", len(kept))) {
		t.Error(output)
	}
}

func TestAMaskedBoardIsNoPartOfTheDetector(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("dead.yaml", expecting(wide, 1000)+"beam: [{for: 4s}]\nsteps: [{do: garble_board, board: 200}]")
	stop := s.Up("up dead.yaml --dir data")
	s.Run("board mask 200 --dir data", 0)
	stop()
	s.Run("fill dead.yaml --dir data --report masked.json", 0)
	r := s.Report("masked.json")

	defer s.Up("up --dir data")()
	s.Run("board unmask 200 --dir data", 0)
	events := rig.JSONRows[archive.Event](s, "events")
	if r.Incomplete > 0 || r.Saved == 0 || len(events) != int(r.Saved) {
		t.Fatalf("%d events are listed after %+v", len(events), r)
	}
	if f := rig.JSONRows[model.FillRecord](s, "status --fills")[0]; !f.Exact || f.Masked != r.Events || f.Recorded != 0 {
		t.Errorf("of %d masked events, the fill's record is %+v", r.Events, f)
	}
	for _, e := range events {
		if e.Masked != parcel.SetOf(200) || e.Fragments != 479 || len(e.Boards) > 0 {
			t.Errorf("%+v", e)
		}
	}
	s.Run("export --format raw --out raw --dir data", 0)
	s.Run("replay raw", 0)
	s.Run("audit --dir data", 0)
}

func TestARunKeepsItsDetectorWhenTheSiteChanges(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("small.yaml", rig.Small)
	stop := s.Up("up small.yaml --dir data")
	s.Run("run start --for 2s --dir data", 0)
	s.AwaitRuns("run 1 drained", func(r model.RunInfo) bool { return r.Drained })
	before := rig.JSONRows[archive.Event](s, "events --run 1")
	s.Run("stage2 hold --dir data", 0)
	s.Run("run start --for 2s --dir data", 0)
	s.AwaitRuns("run 2 ended", func(r model.RunInfo) bool { return r.Ended })
	stop()

	text, err := os.ReadFile(s.Path("data/site.yaml"))
	changed := strings.NewReplacer("boards: 24", "boards: 18", "seed: 1", "seed: 2").Replace(string(text))
	if err != nil || !strings.Contains(changed, "boards: 18") {
		t.Fatalf("%v\n%s", err, text)
	}
	s.Write("data/site.yaml", changed)
	defer s.Up("up --dir data")()
	s.Run("stage2 resume --dir data", 0)
	s.AwaitRuns("run 2 drained", func(r model.RunInfo) bool { return r.Drained })
	for _, run := range []string{"1", "2"} {
		same := func(a, b archive.Event) bool { return a.ID == b.ID && a.Fragments == 24 }
		if now := rig.JSONRows[archive.Event](s, "events --run "+run); len(before) == 0 || !slices.EqualFunc(now, before, same) {
			t.Errorf("run %s has %+v, and run 1 had %+v", run, now, before)
		}
		s.Run("replay --dir data --run "+run, 0)
		if output := s.Run("audit --dir data --run "+run, 0); !strings.Contains(output, "agree with the generator") {
			t.Error(output)
		}
	}
}
