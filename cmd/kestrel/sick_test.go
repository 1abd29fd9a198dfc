package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// wide has boards enough that one of the tracker's is a small part of its layer.
var wide = strings.Replace(small, "boards: 24, event_bytes: 8000", "boards: 480, event_bytes: 40000", 1)

func expecting(scenario string, incomplete int) string {
	return strings.Replace(scenario, "expect: {", fmt.Sprintf("expect: {incomplete: %d, ", incomplete), 1)
}

// jsonRows runs a command and decodes the lines of JSON among its output.
func jsonRows[T any](s scratch, line string) (rows []T) {
	s.Helper()
	for text := range strings.Lines(s.run(line+" --json --dir data", 0)) {
		var row T
		if json.Unmarshal([]byte(text), &row) == nil {
			rows = append(rows, row)
		}
	}
	return rows
}

func (s scratch) awaitRuns(what string, holds func(newest model.RunInfo) bool) {
	s.Helper()
	s.eventually(what, func() bool {
		runs := jsonRows[model.RunInfo](s, "run list")
		return holds(runs[len(runs)-1])
	})
}

func (s scratch) up(line string) (stop func()) {
	up := s.start(line)
	s.await(up, "ready: ")
	return func() {
		s.signal(up, syscall.SIGTERM)
		s.finish(up, 0)
	}
}

func TestSickBoardsCostOnlyThePhysicsThatNeedsThem(t *testing.T) {
	t.Parallel()
	s := newScratch(t)
	const beam, steps = "beam: [{for: 6s}]\n", `steps:
  - {at: 0s, do: silence_board, board: 200, for: 2s}
  - {at: 2s, do: garble_board, board: 75, for: 2s}
  - {at: 4s, do: slip_board, board: 430}`
	s.write("well.yaml", wide+beam)
	s.write("sick.yaml", expecting(wide, 1200)+beam+steps)
	s.write("unexpected.yaml", expecting(wide, 199)+"beam: [{for: 1s}]\n"+steps)
	s.run("fill well.yaml --dir data --report well.json", 0)
	s.run("fill sick.yaml --dir data --report sick.json", 0)
	if output := s.run("fill unexpected.yaml --dir data", 1); !strings.Contains(output, "incomplete: 200 events") {
		t.Error(output)
	}
	well, sick := s.report("well.json"), s.report("sick.json")
	if sick.Incomplete != 1200 || sick.Saved != 0 || len(sick.Quarantined) != len(well.Streams) {
		t.Errorf("in health %v were saved, and now %+v", well.Streams, sick)
	}
	if healthy, now := well.Counters["bytes_written"], sick.Counters["bytes_written"]; now == 0 || now > 2*healthy {
		t.Errorf("the stores wrote %d bytes, against %d in health", now, healthy)
	}

	defer s.up("up --dir data")()
	lost := map[uint64]bool{}
	for _, e := range jsonRows[archive.Event](s, "events --run 1") {
		lost[e.ID] = true
	}
	kept := jsonRows[archive.Event](s, "events --run 2 --quarantine")
	for _, e := range kept {
		if delete(lost, e.ID); !slices.Equal(e.Boards, []uint16{[]uint16{200, 75, 430}[e.ID/400]}) || len(e.Stores) != 2 || len(e.SelectedBy) == 0 {
			t.Errorf("%+v", e)
		}
	}
	if well.Saved < 20 || float64(len(lost)) > 0.05*float64(well.Saved) {
		t.Errorf("of %d events that were saved in health, quarantine lacks %v", well.Saved, slices.Sorted(maps.Keys(lost)))
	}
	s.run("export --run 2 --stream quarantine --format parquet --out tables --dir data", 0)
	s.run("export --run 2 --stream quarantine --format raw --out raw --dir data", 0)
	if output := s.run("replay raw", 0); !strings.Contains(output, fmt.Sprintf(": %d identical", len(kept))) {
		t.Error(output)
	}
}

func TestAMaskedBoardIsNoPartOfTheDetector(t *testing.T) {
	t.Parallel()
	s := newScratch(t)
	s.write("dead.yaml", expecting(wide, 1000)+"beam: [{for: 4s}]\nsteps: [{do: garble_board, board: 200}]")
	stop := s.up("up dead.yaml --dir data")
	s.run("board mask 200 --dir data", 0)
	stop()
	s.run("fill dead.yaml --dir data --report masked.json", 0)
	r := s.report("masked.json")

	defer s.up("up --dir data")()
	s.run("board unmask 200 --dir data", 0)
	events := jsonRows[archive.Event](s, "events")
	if r.Incomplete > 0 || r.Saved == 0 || len(events) != int(r.Saved) {
		t.Fatalf("%d events are listed after %+v", len(events), r)
	}
	for _, e := range events {
		if e.Masked != parcel.SetOf(200) || e.Fragments != 479 || len(e.Boards) > 0 {
			t.Errorf("%+v", e)
		}
	}
	s.run("export --format raw --out raw --dir data", 0)
	s.run("replay raw", 0)
	s.run("audit --dir data", 0)
}

func TestARunKeepsItsDetectorWhenTheSiteChanges(t *testing.T) {
	t.Parallel()
	s := newScratch(t)
	s.write("small.yaml", small)
	stop := s.up("up small.yaml --dir data")
	s.run("run start --for 2s --dir data", 0)
	s.awaitRuns("run 1 drained", func(r model.RunInfo) bool { return r.Drained })
	before := jsonRows[archive.Event](s, "events --run 1")
	s.run("stage2 hold --dir data", 0)
	s.run("run start --for 2s --dir data", 0)
	s.awaitRuns("run 2 ended", func(r model.RunInfo) bool { return r.Ended })
	stop()

	text, err := os.ReadFile(s.path("data/site.yaml"))
	changed := strings.NewReplacer("boards: 24", "boards: 18", "seed: 1", "seed: 2").Replace(string(text))
	if err != nil || !strings.Contains(changed, "boards: 18") {
		t.Fatalf("%v\n%s", err, text)
	}
	s.write("data/site.yaml", changed)
	defer s.up("up --dir data")()
	s.run("stage2 resume --dir data", 0)
	s.awaitRuns("run 2 drained", func(r model.RunInfo) bool { return r.Drained })
	for _, run := range []string{"1", "2"} {
		same := func(a, b archive.Event) bool { return a.ID == b.ID && a.Fragments == 24 }
		if now := jsonRows[archive.Event](s, "events --run "+run); len(before) == 0 || !slices.EqualFunc(now, before, same) {
			t.Errorf("run %s has %+v, and run 1 had %+v", run, now, before)
		}
		s.run("replay --dir data --run "+run, 0)
		if output := s.run("audit --dir data --run "+run, 0); !strings.Contains(output, "agree with the generator") {
			t.Error(output)
		}
	}
}
