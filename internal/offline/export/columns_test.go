package export_test

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"go-hep.org/x/hep/groot"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// brittle fails in a different way on each of the first events. No line gets as far as running it.
func init() {
	register := func(name string, needs []string, run trigger.Func) {
		trigger.Register(trigger.Spec{Name: name, Version: 1, Stage: 2, Columns: []string{"x"}, Needs: needs, New: func(trigger.Setup) trigger.Algorithm { return run }})
	}
	register("brittle", nil, func(in *trigger.Input, out *trigger.Table) {
		switch out.Add(1); in.Event.ID {
		case 1:
			panic("cannot fit")
		case 2:
			os.Exit(3)
		case 3:
			in.Event.Payload(0)[0]++
		case 4:
			in.Exhausted = true
		}
	})
	register("dependent", []string{"brittle"}, func(_ *trigger.Input, out *trigger.Table) { out.Add(2) })
}

// exportUnder takes a run of sound events under some menus, and exports it as one Parquet file.
func exportUnder[Row any](t *testing.T, columns string, texts ...string) (*archivetest.Cluster, export.Result, []Row) {
	var menus []*menu.Menu
	for _, text := range texts {
		m, err := menu.Parse("m", []byte("name: m\nstreams: {s: {priority: protected}}\nlines:\n"+text))
		must(t, err)
		menus = append(menus, m)
	}
	sc := archivetest.Scenario()
	sc.Bad.Corrupt, sc.Bad.Missing, sc.Bad.Poison, sc.Beam[0].For = 0, 0, 0, time.Duration(2*len(texts))*time.Second
	run, err := archivetest.TakeUnder(sc, menus, func(int) int { return 0 })
	must(t, err)
	c := run.Serve(t)
	cfg := config(t, c, export.Parquet)
	var rows []Row
	cfg.Columns, cfg.FileBytes, cfg.Progress = strings.Split(columns, ","), 1<<30, func(f export.File) {
		rows, err = parquet.ReadFile[Row](f.Path)
		must(t, err)
	}
	r := exportAll(t, cfg)
	return c, r, rows
}

func TestAFailureDuringExportIsMarkedAndReported(t *testing.T) {
	_, r, rows := exportUnder[struct {
		Event     uint64    `parquet:"event"`
		X         []float64 `parquet:"dependent_x,list"`
		Failed    bool      `parquet:"failed_dependent"`
		Unrelated bool      `parquet:"failed_muons"`
	}](t, "event,dependent_x,n_muons", `- {name: all, stream: s, sample: 1}
- {name: never, stream: s, stage1: ["count(muons) > 99"], stage2: ["count(dependent) > 0"]}`)
	for _, row := range rows {
		if fails := 1 <= row.Event && row.Event <= 4; row.Failed != fails || fails == (len(row.X) == 1) || row.Unrelated {
			t.Errorf("%+v", row)
		}
	}
	if f := r.Failures["dependent"]; len(rows) != 600 || len(r.Failures) != 1 || f.Events != 4 || f.First != 1 || !strings.Contains(f.Cause, "brittle panicked: cannot fit") {
		t.Errorf("%d rows, with the failures %+v", len(rows), r.Failures)
	}
}

func TestTheDocumentedYieldSurvivesChangesToItsLine(t *testing.T) {
	const other = "- {name: other, stream: s, sample: 7}\n"
	c, _, rows := exportUnder[struct {
		Block   uint64  `parquet:"block"`
		Section uint64  `parquet:"luminosityBlock"`
		Weight  float64 `parquet:"weight_every"`
	}](t, "block,luminosityBlock,weight_every", other+"- {name: every, stream: s, sample: 1}", other+"- {name: every, stream: s, sample: 1, enabled: false}",
		other, "- {name: every, stream: s, sample: 3}\n"+other)
	good, live := map[uint64]bool{}, 0.0
	for block := range 9 {
		s, err := c.Reader.Summary(t.Context(), c.Block(block), false)
		must(t, err)
		b := lumi.Of(s)
		if b.Require([]string{"every"}); b.Good(nil) {
			good[b.Block], live = true, live+float64(b.Live)
		}
	}
	var sum, variance float64
	for _, row := range rows {
		if row.Section != row.Block+1 {
			t.Fatalf("%+v", row)
		}
		if good[row.Block] {
			sum, variance = sum+row.Weight, variance+row.Weight*(row.Weight-1)
		}
	}
	if live != 1200 || variance == 0 || math.Abs(sum-live) > 3*math.Sqrt(variance) {
		t.Errorf("the line takes every event, and its weights sum to %.0f ± %.0f of %.0f", sum, math.Sqrt(variance), live)
	}
}

type labelled struct {
	Run      uint32 `groot:"run" parquet:"run"`
	Fill     uint32 `groot:"fill" parquet:"fill"`
	Block    uint64 `groot:"block" parquet:"block"`
	Event    uint64 `groot:"event" parquet:"event"`
	BeamNs   int64  `groot:"beam_ns" parquet:"beam_ns"`
	OffsetNs int64  `groot:"offset_ns" parquet:"offset_ns"`
	Bytes    int32  `groot:"n_payload_7" parquet:"n_payload_7"`
	Payload  []byte `groot:"payload_7[n_payload_7]" parquet:"payload_7"`
}

func TestALaterRunOfAFillHasItsOwnNumbersAndChosenPayloads(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	c.Edit(func(info *model.RunInfo, blocks []model.Block) []model.Block {
		info.Number, info.OffsetNs, blocks = 2, 1e9, blocks[1:]
		for i := range blocks {
			blocks[i].Run, blocks[i].Block = 2, uint64(i)
		}
		return blocks
	})
	for _, format := range []export.Format{export.ROOT, export.Parquet} {
		cfg, checked := config(t, c, format), uint64(0)
		cfg.Columns, cfg.Payloads = []string{"run", "fill", "block", "event", "*_ns"}, []int{7}
		check := func(got labelled) {
			b := run.Blocks[1]
			e, _ := event.Parse(b.Events[b.Place(got.Event)].Data, 1, got.Event, 24)
			if checked++; got.Run != 2 || got.Fill != 1 || got.Block != 0 || got.OffsetNs != 1e9 || got.BeamNs != e.BeamTime()-1e9 || !bytes.Equal(got.Payload, e.Payload(7)) {
				t.Errorf("%s has %+v", format, got)
			}
		}
		exportAll(t, cfg)
		if path := filepath.Join(cfg.Dir, "run000002-block000000."+string(format)); format == export.Parquet {
			rows, err := parquet.ReadFile[labelled](path)
			must(t, err)
			for _, row := range rows {
				check(row)
			}
		} else {
			file, err := groot.Open(path)
			must(t, err)
			tree, err := file.Get("events")
			must(t, err)
			var row labelled
			r, err := rtree.NewReader(tree.(rtree.Tree), rtree.ReadVarsFromStruct(&row))
			must(t, err)
			must(t, r.Read(func(rtree.RCtx) error { check(row); return nil }))
			must(t, r.Close())
			must(t, file.Close())
		}
		if checked != c.Block(0).Counts.Saved {
			t.Errorf("%s has %d events", format, checked)
		}
		cfg.Payloads = []int{24}
		if _, err := export.Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "no board 24") {
			t.Error(err)
		}
	}
}
