package export_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
)

func TestATableThatARowsSummaryLacksIsMarkedAsFailed(t *testing.T) {
	run := archivetest.TakeKeeping(t, archivetest.Turbo, ", keep: {tables: [dimuons]}")
	got, later := exportColumns(t, run.Serve(t), nil), 0
	for id, version := range got["menu"] {
		lacks := version == run.Menus[1].Version
		if lacks {
			later++
		}
		if (got["failed_muons"][id] == "true") != lacks || got["failed_dimuons"][id] != "false" {
			t.Errorf("event %d, of menu %s, has %s muons and failed_muons %s", id, version, got["n_muons"][id], got["failed_muons"][id])
		}
	}
	if later == 0 {
		t.Error("no row is of the second menu")
	}
}

func TestQuarantineWithSummariesDoesNotSayWhichCandidatesFired(t *testing.T) {
	got := exportColumns(t, archivetest.TakeKeeping(t, archivetest.Turbo).Serve(t), func(c *export.Config) { c.Stream = archive.QuarantineStream })
	if marks := got["dimuons_fired_jpsi"]; marks != nil || got["dimuons_mass"] == nil {
		t.Errorf("no summary has marks, and yet the table gives %v", marks)
	}
}

func TestAMakerGivesAStreamThatBeginsLaterOnlyTheTablesThatItKeeps(t *testing.T) {
	var menus []*menu.Menu
	for _, text := range []string{
		string(reco.ReferenceMenu(0, true)),
		"name: later\nstreams: {ecal: {priority: protected, keep: {boards: 3}}}\nlines: [{name: pedestals, stream: ecal, sample: 4}]\n",
	} {
		m, err := menu.Parse("menu", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		menus = append(menus, m)
	}
	run, err := archivetest.TakeUnder(archivetest.Scenario(), menus, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	c := run.Serve(t)
	later := c.Block(2)
	for _, n := range []int{2, 3} { // the switch is yet to come
		b := c.Block(n)
		b.Menu = menus[0].Version
		c.Set(b)
	}
	maker, err := export.NewMaker(t.Context(), export.Config{Reader: c.Reader, Run: 1, Stream: "ecal", Format: export.Parquet, Dir: t.TempDir(), Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer maker.Close()
	c.Set(later)
	f, err := maker.Write(t.Context(), later)
	if err != nil || f.Events == 0 {
		t.Fatalf("%+v, %v", f, err)
	}
	data, err := os.ReadFile(f.Path)
	if err != nil {
		t.Fatal(err)
	}
	for _, field := range parquet.NewReader(bytes.NewReader(data)).Schema().Fields() {
		if strings.HasPrefix(field.Name(), "failed_") {
			t.Errorf("the stream keeps no table, and has the column %s", field.Name())
		}
	}
	if f, err := maker.Write(t.Context(), c.Block(0)); err != nil || f.Events != 0 {
		t.Errorf("a block from before the stream gives %+v, %v", f, err)
	}
}

func TestAKeptResultsSummarisedEventsHaveTheirWeightsAndStreams(t *testing.T) {
	run, whole := archivetest.TakeKeeping(t, archivetest.Turbo), archivetest.TakeKeeping(t, "").Blocks[0]
	c := run.Serve(t)
	var kept parcel.Parcel
	summarised := run.Blocks[0].Sheet.Select(func(v *parcel.Verdict) bool { return v.Reason == parcel.Summarised })
	kept.Sheet = run.Blocks[0].Sheet.Restrict(summarised)
	for _, e := range run.Blocks[0].Events {
		if summarised.Has(e.ID) {
			e.Data = whole.Events[whole.Place(e.ID)].Data
			kept.Events = append(kept.Events, e)
		}
	}
	b := c.Block(0)
	b.Kept = append(b.Kept, c.Put(t, segment.Result, kept))
	c.Set(b)
	cfg := config(t, c, export.Parquet)
	cfg.Blocks = ids.One(0)
	files, err := export.Kept(t.Context(), cfg)
	if err != nil || len(files) != 1 {
		t.Fatalf("%+v, %v", files, err)
	}
	rows, err := parquet.ReadFile[struct {
		Fired    bool    `parquet:"line_jpsi"`
		Weight   float64 `parquet:"weight_jpsi"`
		InStream bool    `parquet:"stream_muons"`
	}](files[0].Path)
	fired := 0
	for _, row := range rows {
		if row.Fired {
			fired++
		}
		if row.Fired != (row.Weight == 1) || !row.InStream {
			t.Errorf("a summarised event is exported as %+v", row)
		}
	}
	if err != nil || fired == 0 {
		t.Errorf("%d rows fired the line: %v", fired, err)
	}
}
