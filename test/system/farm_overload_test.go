package system

import (
	"encoding/json"
	"math"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/test/system/rig"
)

// collisions is one beam, of which 6% is saved, most of it to charm.
const collisions = `
seed: 13
rate: 400
detector: {boards: 48, event_bytes: 12000}
busy: {fraction: 0}
menu: {stage1_pass: 0.1, saved: 0.06, low_priority: 0.8}
cluster: {readout: 2, farm: 1, store: 3, control: 1}
beam: [{for: 20s}]
`

// savedEvent is a row of an export.
type savedEvent struct {
	Event  uint64  `parquet:"event"`
	Muons  bool    `parquet:"stream_muons"`
	Jets   bool    `parquet:"stream_jets"`
	Weight float64 `parquet:"weight_d0"`
}

// takeAndRead takes a fill, and returns what it saved, by ID, and its decisions.
func takeAndRead(s rig.Scratch, name, scenario string) (saved map[uint64]savedEvent, decisions []archive.Decision) {
	s.Write(name+".yaml", collisions+scenario)
	s.Run("fill "+name+".yaml --report "+name+".json --dir "+name, 0)
	up := s.Start("up --dir " + name)
	s.Await(up, "ready: ")
	s.Run("export --run 1 --format parquet --file-size 1GB --columns event,stream_*,weight_d0 --out "+name+"-out --dir "+name, 0)
	s.Run("replay --run 1 --dir "+name, 0)
	for line := range strings.Lines(s.Run("decisions --run 1 --all --json --dir "+name, 0)) {
		var d archive.Decision
		if err := json.Unmarshal([]byte(line), &d); err != nil {
			s.Fatal(err)
		}
		decisions = append(decisions, d)
	}
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
	saved = map[uint64]savedEvent{}
	files, _ := filepath.Glob(s.Path(name + "-out/*.parquet"))
	for _, file := range files {
		rows, err := parquet.ReadFile[savedEvent](file)
		if err != nil {
			s.Fatal(err)
		}
		for _, row := range rows {
			saved[row.Event] = row
		}
	}
	return saved, decisions
}

// The farm's two workers have 70% of the time that stage one needs. On a busy machine they have
// less, and some of the beam is dead time; what is checked holds for the rest all the same.
func TestAShortFarmSavesTheProtectedStreamsAndWeighsTheRest(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1")
	s := rig.New(t)
	truth, _ := takeAndRead(s, "calm", "readout_buffer: 2m\nexpect: {max_residence: 2m, spill: allowed}")
	saved, decisions := takeAndRead(s, "short", `cost: {stage1: 6ms}
spill_bytes: 0
buffer_bytes: 24MiB
steps: [{at: 0s, do: hold_stage2, for: 20s}]
expect: {dead_time: 8000, incomplete: 8000, max_residence: 1h, shed: required, spill: allowed}`)

	prescales := []float64{1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 250, 1000}
	var due, weighed, variance float64
	var partly, unexamined, protected uint64
	levels := map[int]bool{}
	for _, d := range decisions {
		for id := d.First; id <= d.Last && d.Decision != parcel.DecisionDeadTime && len(d.Boards) == 0; id++ {
			want, got := truth[id], saved[id]
			if got.Muons != want.Muons || got.Jets != want.Jets || got.Weight > 0 && want.Weight == 0 {
				t.Errorf("event %d is %+v under %+v, and %+v with no overload", id, got, d, want)
			}
			due, weighed, variance = due+want.Weight, weighed+got.Weight, variance+want.Weight*(prescales[d.Level]-1)
			levels[d.Level], unexamined = true, unexamined+uint64(len(d.Unexamined))
			if d.Partly {
				partly++
			}
			if want.Muons || want.Jets {
				protected++
			}
		}
	}
	t.Logf("%d protected events; d0 weighs %.0f ± %.0f over %d levels, and is %.0f with no overload", protected, weighed, math.Sqrt(variance), len(levels), due)
	if math.Abs(weighed-due) > 4*math.Sqrt(variance) || protected == 0 || len(levels) < 2 {
		t.Error("the yields differ, or nothing was compared")
	}
	if r := s.Report("short.json"); partly == 0 || r.Incomplete == 0 && (r.PartlyBuilt != partly || r.Unexamined["charm"] != unexamined) {
		t.Errorf("%d events were partly built and %v unexamined; the decisions have %d and %d", r.PartlyBuilt, r.Unexamined, partly, unexamined)
	}
}
