package monitor

import (
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const (
	beamRate = 1000
	rigMenu  = `{name: m, streams: {muons: {priority: protected}, charm: {priority: low, prescales: [1, 10]}},
  lines: [{name: z, stream: muons, stage1: [{algorithm: muons}]}, {name: d0, stream: charm, stage1: [{algorithm: clusters}]}]}`
)

// rig is a healthy site in its first run, as the monitor hears it. farm-0 dispatches, and each
// readout has eight boards and a ring for 6 s. Tests change the nodes and the ledger between seconds.
type rig struct {
	*testing.T
	*Monitor
	site   *site.Site
	stored map[string][]byte
	now    time.Time
	nodes  map[string]*rigNode
	ledger Snapshot
	runs   []model.RunInfo
	closes bool // whether blocks close, two seconds after their start
}

type rigNode struct {
	*telemetry.Set
	down        bool
	boot        uint64
	loads       []model.Load
	readoutsSum uint64
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, site: &site.Site{}, stored: map[string][]byte{}, now: time.Unix(1_800_000_000, 0), nodes: map[string]*rigNode{}, closes: true}
	r.site.FragmentBytes = slices.Repeat([]float64{1}, 16)
	for _, role := range site.Roles {
		for i := range map[site.Role]int{site.Readout: 2, site.Farm: 3, site.Store: 3, site.Control: 1}[role] {
			n := site.Node{Role: role, Index: i, Rack: i}
			if role == site.Readout {
				n.FirstBoard, n.Boards = 8*i, 8
			}
			r.site.Nodes, r.nodes[n.Name()] = append(r.site.Nodes, n), &rigNode{Set: telemetry.NewSet()}
			r.ledger.Members = append(r.ledger.Members, Member{Node: n, Standing: model.Present})
		}
	}
	r.ledger.InForce, r.ledger.Status.MaxLevel = model.Menu{Version: "v", Text: []byte(rigMenu)}, 11
	r.runs = []model.RunInfo{{Run: model.Run{Number: 1, Period: model.Period{Start: r.now, Block: time.Second}}, Fill: 1}}
	r.dispatcher().Gauge("dispatching").Set(1)
	r.elect()
	r.pass(12, nil)
	return r
}

func (r *rig) dispatcher() *rigNode { return r.nodes["farm-0"] }
func (r *rig) run() *model.RunInfo  { return &r.runs[len(r.runs)-1] }

// block is the fill's block that is being taken.
func (r *rig) block() uint64 { return uint64(r.now.Sub(r.runs[0].Start) / time.Second) }

func (r *rig) elect() {
	r.Monitor = must(Open(Config{Site: r.site, Log: slog.Default()}, func(key string) ([]byte, error) { return r.stored[key], nil }, r.now))
}

// nextRun labels the fill's blocks from this one on as a new run.
func (r *rig) nextRun() {
	r.run().Ended = true
	r.runs = append(r.runs, model.RunInfo{
		Run: model.Run{Number: r.run().Number + 1, Period: model.Period{Start: r.now, Block: time.Second}}, Fill: 1, OffsetNs: int64(r.now.Sub(r.runs[0].Start)),
	})
}

// pass takes beam for some seconds, and calls each before every one.
func (r *rig) pass(seconds int, each func()) {
	for range seconds {
		if each != nil {
			each()
		}
		r.now = r.now.Add(time.Second)
		for _, n := range r.site.Nodes {
			node := r.nodes[n.Name()]
			if n.Role == site.Readout {
				node.Counter("events_in").Add(beamRate)
				node.Counter("bytes_in").Add(r.site.MemoryBytes(n) / 6)
			}
			if node == r.dispatcher() {
				node.Counter("events_built").Add(beamRate)
			}
			if !node.down {
				r.Hear(nodeapi.Heartbeat{Node: n, Boot: node.boot, Ready: true, Metrics: node.Report(), Loads: node.loads, ReadoutsSum: node.readoutsSum, ClockNs: r.now.UnixNano()}, r.now)
			}
		}
		r.lookNow()
	}
}

func (r *rig) lookNow() {
	s := r.ledger
	if run := r.run(); !run.Ended {
		run.Blocks = uint64(r.now.Sub(run.Start) / time.Second)
		run.IDs = ids.Range{End: run.Blocks * beamRate}
	}
	for i := range r.runs {
		run := &r.runs[i]
		if r.closes {
			run.Complete = min(run.Blocks, uint64(max(r.now.Sub(run.Start)/time.Second-2, 0)))
			run.Drained = run.Ended && run.Complete == run.Blocks
		}
		if i == len(r.runs)-1 || slices.Contains(r.account.Followed(), run.Number) {
			s.Runs = append(s.Runs, *run)
		}
	}
	s.FillRuns = r.runs
	s.Status.Time, s.Status.Run = r.now, new(*r.run())
	r.look(s)
	maps.Copy(r.stored, r.Changes())
}

// lose has the dispatcher name the first events of the present block as dead time.
func (r *rig) lose(events uint64) {
	nodeapi.BlockLoss{Block: r.block(), Dead: ids.Set{{First: r.block() * beamRate, End: r.block()*beamRate + events}}}.Report(r.dispatcher().Set, 1)
}

// spoil has events of the present block lack a board.
func (r *rig) spoil(events int64, board string) {
	r.dispatcher().Counter("events_incomplete").Add(events)
	r.dispatcher().Counter("board_incomplete/" + board).Add(events)
	nodeapi.ReportLacked(r.dispatcher().Set, map[int]int64{must(strconv.Atoi(board)): events})
	nodeapi.BlockLoss{Block: r.block(), Incomplete: uint64(events)}.Report(r.dispatcher().Set, 1)
}

func (r *rig) acknowledge(alarm string) {
	r.Helper()
	if done, _, _ := r.Acknowledge("", alarm, "ada", false, false, r.now); !done {
		r.Fatalf("%s is not raised", alarm)
	}
}

// shows demands the banner, and exactly these alarms.
func (r *rig) shows(headline string, tone view.Tone, alarms ...string) {
	r.Helper()
	var names []string
	for _, a := range r.last.Alarms {
		names = append(names, a.Name)
	}
	if b := view.BannerOf(r.last); b.Headline != headline || b.Tone != tone || !slices.Equal(names, alarms) {
		r.Fatalf("the banner is %q (%s) and not %q (%s), with the alarms %+v", b.Headline, b.Tone, headline, tone, r.last.Alarms)
	}
}

// records is the history's entries of an alarm.
func (r *rig) records(name string) []model.AlarmRecord {
	return slices.DeleteFunc(r.Alarms(), func(a model.AlarmRecord) bool { return a.Name != name })
}

// recorded demands one entry of an alarm in the history, with these words.
func (r *rig) recorded(name string, words ...string) model.AlarmRecord {
	r.Helper()
	records := r.records(name)
	if len(records) != 1 {
		r.Fatalf("the history has %d entries of %s: %+v", len(records), name, r.Alarms())
	}
	r.says(view.AtItsWorst(records[0]), words...)
	return records[0]
}

func (r *rig) says(text string, words ...string) {
	r.Helper()
	for _, want := range words {
		if !strings.Contains(text, want) {
			r.Fatalf("%q is not in: %s", want, text)
		}
	}
}

const takingData = "Taking data, live time 100%"
