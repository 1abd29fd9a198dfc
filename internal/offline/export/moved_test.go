package export_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/reco"
)

func TestParkedEventsAreExportedWithTheConstantsThatWillDecideThem(t *testing.T) {
	run := archivetest.Example(t)
	calibrated := menutest.Parse(t, string(reco.ReferenceMenu(0, true))+"stage2_calibration: {field_tesla: 2.2}")
	run.Menus = append(slices.Clone(run.Menus), calibrated)
	c, b := run.Serve(t), &run.Blocks[0]
	for _, v := range slices.Clone(b.Sheet.Verdicts) {
		if v.Reason == parcel.Saved {
			v.Outcome = parcel.Outcome{Reason: parcel.Parked, Passed: v.Passed}
			b.Replace(v)
		}
	}
	c.Reopen(0, c.Put(t, segment.Buffer, b.Parcel))
	sample := func() (menus []string, mass float64) {
		cfg := config(t, c, export.Parquet)
		cfg.Blocks = ids.One(0)
		f, err := export.Parked(t.Context(), cfg, 1000)
		if err != nil {
			t.Fatal(err)
		}
		records, err := parquet.ReadFile[record](f.Path)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range records {
			if menus = append(menus, r.Menu); len(r.Masses) > 0 {
				mass = max(mass, slices.Max(r.Masses))
			}
		}
		return menus, mass
	}
	parked, before := sample()
	c.Edit(func(info *model.RunInfo, blocks []model.Block) []model.Block {
		info.Moves = []model.Move{{Fill: archivetest.Number, From: run.Menus[0].Version, To: calibrated.Version}}
		return blocks
	})
	menus, after := sample()
	if !slices.Equal(menus, slices.Repeat([]string{calibrated.Version}, len(parked))) || before == 0 || math.Abs(after/before-1.1) > 0.01 {
		t.Errorf("the highest mass goes from %v to %v, and the rows have the menus %v", before, after, menus)
	}
}

func TestASampleOfParkedEventsNamesTheBlocksWithDestroyedEvents(t *testing.T) {
	run := archivetest.Example(t)
	c, b := run.Serve(t), &run.Blocks[0]
	for _, v := range slices.Clone(b.Sheet.Verdicts) {
		if v.Reason == parcel.Saved {
			v.Outcome = parcel.Outcome{Reason: parcel.Parked, Passed: v.Passed}
			b.Replace(v)
		}
	}
	c.Reopen(0, c.Put(t, segment.Buffer, b.Parcel))
	c.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block {
		blocks[0].SourcesDestroyed, blocks[2].Gone = true, ids.Of(blocks[2].Range())
		return blocks
	})
	cfg, told := config(t, c, export.Parquet), ""
	cfg.Notice = func(text string) { told += text }
	if f, err := export.Parked(t.Context(), cfg, 1000); err != nil || f.Events == 0 || !strings.Contains(told, "blocks 0,2 are destroyed") {
		t.Errorf("the export wrote %d events, told %q, and ended with %v", f.Events, told, err)
	}
}
