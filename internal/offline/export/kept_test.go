package export_test

import (
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
)

func TestTheSelectedEventsOfKeptResultsAreExportedOnce(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	c.CloseWithDeadTime(t, 1)
	b := c.Block(1)
	middle := (b.First + b.End) / 2
	for _, kept := range []ids.Range{{First: middle + 40, End: b.End - 40}, {First: middle, End: b.End - 20}, {First: middle + 20, End: b.End}} {
		source := c.Put(t, segment.Result, run.Blocks[1].Parcel)
		source.Lost = map[ids.Fill]ids.Set{b.Fill: ids.Of(kept).Missing(b.Range())}
		b.Kept = append(b.Kept, source)
	}
	c.Set(b)
	want := run.Blocks[1].Sheet.Select((*parcel.Verdict).Selected).Within(ids.Range{First: middle, End: b.End})
	for _, format := range []export.Format{export.ROOT, export.Parquet, export.Raw} {
		files, err := export.Kept(t.Context(), config(t, c, format))
		if err != nil || len(files) != 1 || filepath.Base(files[0].Path) != "kept-run000001-block000001."+string(format) || files[0].Events != want.Len() {
			t.Fatalf("%+v, %v; want one file of %d events", files, err, want.Len())
		}
		if format != export.ROOT {
			continue
		}
		records, err := readROOT(files[0].Path)
		var got ids.Set
		for _, r := range records {
			got.Add(ids.One(r.Event))
		}
		if err != nil || len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("the file has %v, want %v (%v)", got, want, err)
		}
	}
}
