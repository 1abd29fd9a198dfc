package system

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/offline/trial"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/test/system/rig"
)

// exported reads all the Parquet files in a folder.
func exported[T any](s rig.Scratch, folder string) (all []T) {
	s.Helper()
	files, _ := filepath.Glob(s.Path(folder + "/*.parquet"))
	for _, file := range files {
		rows, err := parquet.ReadFile[T](file)
		if err != nil {
			s.Fatal(err)
		}
		all = append(all, rows...)
	}
	return all
}

func TestTheCalibrationExampleMovesThePeak(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	self, _ := os.Executable()
	script, _ := filepath.Abs("../../examples/calibration/run.sh")
	if err := os.Symlink(self, s.Path("kestrel")); err != nil {
		t.Fatal(err)
	}
	s.Env = []string{"PATH=" + s.Dir + ":" + os.Getenv("PATH")}
	output := s.Finish(s.StartAs(script, ""), 0)
	var peaks []float64
	for _, match := range regexp.MustCompile(`the peak is at ([\d.]+) GeV`).FindAllStringSubmatch(output, -1) {
		peak, _ := strconv.ParseFloat(match[1], 64)
		peaks = append(peaks, peak)
	}
	if t.Log(output); len(peaks) != 2 || math.Abs(peaks[0]-0.98*3.097) > 0.015 || math.Abs(peaks[1]-3.097) > 0.003 || !strings.Contains(output, "stage2 move") {
		t.Fatal("the peak should move from 3.035 to 3.097 GeV, by a recorded move")
	}

	defer s.Up("up --dir data")()
	versions := map[bool][]string{}
	for _, d := range rig.JSONRows[archive.Decision](s, "decisions") {
		if early := d.Reason == "stage1"; !slices.Contains(versions[early], d.Menu) {
			versions[early] = append(versions[early], d.Menu)
		}
	}
	if first := s.NewestRun().Menu; !slices.Equal(versions[true], []string{first}) || len(versions[false]) != 1 || versions[false][0] == first {
		t.Errorf("the run began under %s; stage one's rejections have %v, and the other decisions %v", first, versions[true], versions[false])
	}
	if refusal := s.Run("stage2 move calibrated.yaml --dir data", 1); !strings.Contains(refusal, "no backlog") {
		t.Error(refusal)
	}
	s.Run("stage2 hold --dir data", 0)
	s.Run("run start --for 1s --dir data", 0)
	s.Eventually("the run's end", func() bool { return s.NewestRun().Ended })
	if tried := rig.JSONRows[trial.Report](s, "menu try calibrated.yaml --parked --events 20")[0]; tried.Events != 20 || tried.Total.Passed != 1 {
		t.Errorf("a trial on parked events gave %+v", tried)
	}
	calibrated, _ := os.ReadFile(s.Path("calibrated.yaml"))
	s.Write("other.yaml", strings.Replace(string(calibrated), "field_tesla: 1.96 ", "field_tesla: 2 ", 1))
	if refusal := s.Run("stage2 move other.yaml --dir data", 1); !strings.Contains(refusal, "calibration field_tesla changes from 1.96 to 2") {
		t.Error(refusal)
	}
	s.Write("faulty.yaml", regexp.MustCompile(`stage2_calibration: .*`).ReplaceAllString(string(calibrated), "stage2_calibration: {field_tesla: 0.2}"))
	if refusal := s.Run("stage2 move faulty.yaml --dir data", 1); !strings.Contains(refusal, "nothing was moved") || !strings.Contains(refusal, " to 0") {
		t.Error(refusal)
	}
	stored := rig.JSONRows[model.Menu](s, "menu list")
	if status, reply := moveByTheAPI(s, stored[len(stored)-1].Version); status != http.StatusConflict || !strings.Contains(reply, "nothing was moved") {
		t.Errorf("the API answers a ruinous move with %d: %s", status, reply)
	} else {
		t.Log(reply)
	}
	s.Run("stage2 move faulty.yaml --force --dir data", 0)
}

// moveByTheAPI moves the backlog to a stored menu as a script would, without `force`, and returns the leader's reply.
func moveByTheAPI(s rig.Scratch, version string) (status int, reply string) {
	s.Helper()
	layout, err := sitefile.Load(s.Path("data/" + site.FileName))
	if err != nil {
		s.Fatal(err)
	}
	creds, err := credentials.Load(layout.Credentials, credentials.Operator)
	if err != nil {
		s.Fatal(err)
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: creds.ClientTLS(), DisableKeepAlives: true}}
	s.Eventually("a leader's reply", func() bool {
		return slices.ContainsFunc(layout.Of(site.Control), func(n site.Node) bool {
			response, err := client.Post("https://"+n.TLSAddr()+userapi.CallMoveBacklog.Path, "application/json", strings.NewReader(`{"menu": "`+version+`"}`))
			if err != nil {
				return false
			}
			defer func() { _ = response.Body.Close() }()
			body, err := io.ReadAll(response.Body)
			status, reply = response.StatusCode, string(body)
			return err == nil && status != http.StatusServiceUnavailable
		})
	})
	return status, reply
}

// The line feeds two prescaled streams, and a protected search keeps some of its events whatever they draw.
const overlapping = `name: overlapping
streams:
  charm: {priority: low, prescales: [1, 4, 8]}
  express: {priority: low, prescales: [1, 8, 16]}
  search: {priority: protected}
define:
  displaced: filter(cluster_tracks, pt > 2.5 and abs(d0) > 0.2)
lines:
  - name: d0
    stream: [charm, express]
    stage1: [count(displaced) >= 2]
    stage2: [{algorithm: kaon_pions, cuts: ["flight > 1", "dz < 1", "1.81 < mass < 1.92"]}]
  - {name: never, stream: search, stage1: ["count(displaced, eta > 1.6) >= 2"], stage2: ["any(kaon_pions, mass > 1000)"]}
  - {name: dormant, stream: charm, enabled: false, stage1: [count(displaced) >= 1]}
`

func TestAYieldCorrectedFromFilesIsTheGeneratorsTruth(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("menu.yaml", overlapping)
	s.Write("run.yaml", `
rate: 600
detector: {boards: 48, event_bytes: 12000}
busy: {fraction: 0}
menu: {stage1_pass: 0.5, saved: 0.4, low_priority: 0.9}
readout_buffer: 2m
buffer_bytes: 24MiB
cluster: {readout: 2, farm: 2, store: 3, control: 1}
beam: [{for: 16s}]
steps: [{at: 0s, do: hold_stage2, for: 16s}, {at: 1500ms, do: silence_board, board: 20, for: 1s}]
expect: {max_residence: 2m, spill: allowed, shed: required, incomplete: 600}`)
	s.Run("fill run.yaml --menu menu.yaml --dir data", 0)
	defer s.Up("up --dir data")()
	s.Run("export --format parquet --columns block,weight_d0 --out out --dir data", 0)
	good := rig.JSONRows[lumi.GoodList](s, "lumi --good")[0][1]
	isGood := func(block uint64) bool {
		return slices.ContainsFunc(good, func(r [2]uint64) bool { return r[0] <= block && block <= r[1] })
	}
	if !isGood(0) || isGood(1) || isGood(2) || !isGood(3) {
		t.Fatalf("the board was dead in blocks 1 and 2, and the good ones are %v", good)
	}
	for _, b := range rig.JSONRows[lumi.Block](s, "lumi") {
		if _, listed := b.Prescales["dormant"]; listed {
			t.Errorf("a line that is off has seen events: %+v", b)
		}
	}

	var events, yield, variance, truth float64
	for _, row := range exported[struct {
		Block  uint64  `parquet:"block"`
		Weight float64 `parquet:"weight_d0"`
	}](s, "out") {
		if isGood(row.Block) && row.Weight > 0 {
			events, yield, variance = events+1, yield+row.Weight, variance+row.Weight*(row.Weight-1)
		}
	}
	sc, err := scenario.Load(s.Path("run.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	library, err := collision.NewLibrary(sc, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	pick := library.Pick
	for _, b := range rig.JSONRows[archive.Summary](s, "blocks") {
		for id := b.First; id < b.First+b.Events && isGood(b.Block); id++ {
			if library.Truth(pick(id)).Process == collision.Charm {
				truth++
			}
		}
	}
	t.Logf("%.0f events weigh %.0f ± %.0f, and the generator made %.0f", events, yield, math.Sqrt(variance), truth)
	if math.Abs(yield-truth) > 4*math.Sqrt(variance) || truth-events < 6*math.Sqrt(variance) {
		t.Error("the yield is wrong, or too little was prescaled to tell")
	}
}

func TestTheWidestMenuWorksFromFilesToExport(t *testing.T) {
	if testing.Short() {
		t.Skip("each process reads 4,096 lines, which takes minutes under the race detector")
	}
	t.Parallel()
	s := rig.New(t)
	var includes []string
	for stream := range menu.MaxStreams {
		text := fmt.Sprintf("owner: group %d\nstreams: {s%[1]d: {priority: low, prescales: [1, 2]}}\nlines:\n", stream)
		for i := range menu.MaxLines / menu.MaxStreams {
			text += fmt.Sprintf("- {name: l%d_%d, stream: [s%[1]d, s0], stage1: ['count(muons, pt > 2.%03[1]d) >= 2'], stage2: ['any(pairs(muons, muons), mass > %[2]d)']}\n", stream, i)
		}
		includes = append(includes, fmt.Sprintf("g%d.yaml", stream))
		s.Write(includes[stream], text)
	}
	list, _ := json.Marshal(includes)
	s.Write("menu.yaml", "name: widest\ninclude: "+string(list))
	s.Write("run.yaml", rig.Small+"beam: [{for: 2s}]")
	s.Run("fill run.yaml --menu menu.yaml --dir data --patience 3m", 0) // stage two reads the menu on spare processor time
	defer s.Up("up --dir data")()
	for _, format := range []string{"parquet", "root"} {
		s.Run("export --file-size 1GB --out out --dir data --format "+format, 0)
	}
	s.Run("export --format raw --out raw --dir data", 0)
	s.Run("replay raw", 0)
	var fired, counted uint64
	for _, row := range exported[struct {
		Line   bool   `parquet:"line_l255_15"`
		Stream bool   `parquet:"stream_s255"`
		Muons  []bool `parquet:"muons_fired_l255_15,list"`
	}](s, "out") {
		if row.Line {
			fired++
		}
		if marked := len(slices.DeleteFunc(row.Muons, func(m bool) bool { return !m })); row.Line != (marked >= 2) || row.Line && !row.Stream {
			t.Errorf("%+v, with %d muons marked", row, marked)
		}
	}
	for _, b := range rig.JSONRows[archive.Summary](s, "blocks") {
		counted += b.Lines["l255_15"]
	}
	if stored := rig.JSONRows[model.Menu](s, "menu list"); fired == 0 || fired != counted || len(stored[len(stored)-1].Streams) != menu.MaxStreams {
		t.Errorf("the last line fired %d times in the files, and %d in the ledger", fired, counted)
	}
}
