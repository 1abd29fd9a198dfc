package export_test

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"go-hep.org/x/hep/groot"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

// record is a few of the columns, one of each kind.
type record struct {
	Event    uint64    `groot:"event" parquet:"event"`
	Menu     string    `groot:"menu" parquet:"menu"`
	Debug    bool      `groot:"stream_debug" parquet:"stream_debug"`
	D0       bool      `groot:"line_d0" parquet:"line_d0"`
	Prescale uint64    `groot:"prescale_d0" parquet:"prescale_d0"`
	Pairs    int32     `groot:"n_dimuons" parquet:"n_dimuons"`
	Masses   []float64 `groot:"dimuons_mass[n_dimuons]" parquet:"dimuons_mass,list"`
}

func readROOT(path string) (records []record, err error) {
	file, err := groot.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	tree, err := file.Get("events")
	if err != nil || tree.(rtree.Tree).Entries() == 0 {
		return nil, err
	}
	var current record
	r, err := rtree.NewReader(tree.(rtree.Tree), rtree.ReadVarsFromStruct(&current))
	if err != nil {
		return nil, err
	}
	defer func() { _ = r.Close() }()
	err = r.Read(func(rtree.RCtx) error {
		records = append(records, current)
		records[len(records)-1].Masses = slices.Clone(current.Masses)
		return nil
	})
	return records, err
}

func expected(b archivetest.Block, m *menu.Menu) (records []record) {
	d0 := slices.IndexFunc(m.Lines, func(l menu.Line) bool { return l.Name == "d0" })
	evaluator := menutest.NewEvaluator(m, 24)
	for _, stored := range b.Events {
		v, _ := b.Sheet.Find(stored.ID)
		r := record{Event: stored.ID, Menu: m.Version, Debug: v.Reason == parcel.Debug, D0: v.Fired.Has(d0), Prescale: m.Prescale(m.Lines[d0].Streams[0], b.Cut.Level)}
		e, _ := event.Parse(stored.Data, archivetest.Number, stored.ID, 24)
		evaluator.Load(&e)
		for pairs := evaluator.Table("dimuons"); int(r.Pairs) < pairs.Len(); r.Pairs++ {
			r.Masses = append(r.Masses, pairs.Row(int(r.Pairs))[0])
		}
		if v.Reason != parcel.Incomplete {
			records = append(records, r)
		}
	}
	return records
}

func config(t *testing.T, c *archivetest.Cluster, format export.Format) export.Config {
	return export.Config{Reader: c.Reader, Blocks: archive.AllBlocks, Format: format, Dir: t.TempDir(), Workers: 2, Progress: func(export.File) {}}
}

func TestTablesHoldTheSavedEvents(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	for format, read := range map[export.Format]func(string) ([]record, error){
		export.ROOT:    readROOT,
		export.Parquet: func(path string) ([]record, error) { return parquet.ReadFile[record](path) },
	} {
		var masses int
		cfg := config(t, c, format)
		cfg.Progress = func(f export.File) {
			got, err := read(f.Path)
			want := expected(run.Blocks[f.Block], run.Menus[f.Block/2])
			if err != nil || len(got) != len(want) || f.Events != uint64(len(want)) {
				t.Errorf("%s has %d events, want %d (%v)", f.Path, len(got), len(want), err)
				return
			}
			for i := range got {
				masses += len(got[i].Masses)
				if got[i].Masses = append([]float64(nil), got[i].Masses...); !reflect.DeepEqual(got[i], want[i]) {
					t.Errorf("%s has %+v, want %+v", f.Path, got[i], want[i])
				}
			}
		}
		if r, err := export.Run(t.Context(), cfg); err != nil || r.Written != 4 || masses == 0 {
			t.Errorf("%s: %+v, %v, with %d dimuons", format, r, err, masses)
		}
	}
}

func TestChoiceOfBlocksAndStream(t *testing.T) {
	run := archivetest.Example(t)
	cfg := config(t, run.Serve(t), export.Raw)
	cfg.Blocks, cfg.Stream = ids.One(1), archive.DebugStream
	r, err := export.Run(t.Context(), cfg)
	if _, missing := os.Stat(filepath.Join(cfg.Dir, "run000001-block000001-debug.raw")); err != nil || missing != nil {
		t.Fatal(err, missing)
	}
	if r.Written != 1 || r.Events == 0 || r.Events != run.Blocks[1].Sheet.Counts().Debug {
		t.Errorf("%+v", r)
	}
}

func TestOpenBlockIsReportedAndResumed(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	cfg, closed := config(t, c, export.Raw), c.Block(1)
	c.Reopen(1)
	if r, err := export.Run(t.Context(), cfg); err != nil || r.Written != 3 || !slices.Equal(r.Open, ids.Of(ids.One(1))) {
		t.Fatalf("%+v, %v", r, err)
	}
	c.Set(closed)
	if r, err := export.Run(t.Context(), cfg); err != nil || r.Written != 1 || r.Resumed != 3 || len(r.Open) > 0 {
		t.Fatalf("%+v, %v", r, err)
	}
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Start = run.Start.Add(time.Hour)
		return blocks
	})
	if _, err := export.Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("resuming from another cluster's files gave %v", err)
	}
}

func TestDestroyedBlockIsExportedOnceItsStoreReturns(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	cfg, intact, gone := config(t, c, export.Raw), c.Block(1), c.Block(1)
	gone.State, gone.Gone = model.Damaged, ids.Of(gone.Range())
	c.Set(gone)
	if r, err := export.Run(t.Context(), cfg); err != nil || r.Written != 3 || !slices.Equal(r.Destroyed, ids.Of(ids.One(1))) {
		t.Fatalf("%+v, %v", r, err)
	}
	c.Set(intact)
	if r, err := export.Run(t.Context(), cfg); err != nil || r.Written != 1 || r.Events == 0 {
		t.Fatalf("%+v, %v", r, err)
	}
}

func TestFollowWaitsForTheRest(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	var final []model.Block
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		final, run.Ended = slices.Clone(blocks), false
		return blocks[:2]
	})
	c.Reopen(0)
	cfg := config(t, c, export.Raw)
	var order []uint64
	cfg.Follow, cfg.Progress = true, func(f export.File) {
		if order = append(order, f.Block); f.Block == 1 {
			c.Edit(func(run *model.RunInfo, _ []model.Block) []model.Block {
				run.Ended = true
				return final
			})
		}
	}
	if r, err := export.Run(t.Context(), cfg); err != nil || r.Written != 4 || r.Resumed != 0 || !slices.Equal(order, []uint64{0, 1, 0, 2, 3}) {
		t.Errorf("%+v, %v, in the order %v", r, err, order)
	}
}

func TestFailedExportLeavesNoFile(t *testing.T) {
	run := archivetest.Example(t)
	c, b := run.Serve(t), &run.Blocks[0]
	for which := range 2 {
		c.Damage(t, 0, which, b.Events[b.Place(b.First(t, parcel.Saved).First)])
	}
	for _, format := range []export.Format{export.ROOT, export.Parquet, export.Raw} {
		cfg := config(t, c, format)
		cfg.Blocks = ids.One(0)
		_, err := export.Run(t.Context(), cfg)
		if left, _ := filepath.Glob(filepath.Join(cfg.Dir, "*block*")); err == nil || len(left) > 0 {
			t.Errorf("%s gave %v and left %v", format, err, left)
		}
	}
}
