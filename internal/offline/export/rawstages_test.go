package export_test

import (
	"bufio"
	"bytes"
	"os"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/export/raw"
)

func TestABlockWithAPayloadInStageTwoHasOneRawFile(t *testing.T) {
	run := archivetest.Example(t)
	calibrated := run.Menus[0].WithPayloads(conditions.Sets{nil, {{Name: "gains"}}})
	calibrated.Text = calibrated.TextWithPayloads()
	run.Menus = append(slices.Clone(run.Menus), calibrated)
	b := &run.Blocks[0]
	whole, held := b.Sheet.Counts(), b.Sheet.Held()
	b.Second = &parcel.Parcel{Sheet: b.Sheet.Restrict(held), Events: b.Events}
	b.Second.Sheet.Menu, b.Sheet, b.Events = calibrated.Version, b.Sheet.Restrict(b.Sheet.IDs().Minus(held)), nil

	cfg := config(t, run.Serve(t), export.Raw)
	cfg.Blocks = ids.One(0)
	result := exportAll(t, cfg)
	file, err := os.ReadFile(cfg.Dir + "/run000001-block000000.raw")
	must(t, err)
	r, err := raw.NewReader(bufio.NewReader(bytes.NewReader(file)))
	must(t, err)
	if h := r.Header; result.Written != 1 || r.Sheet.IDs().Len() != whole.Saved || h.Menu != calibrated.Version || h.Rejected != whole.Rejected {
		t.Errorf("the first of %d files has %d of %d events, and the header %+v", result.Written, r.Sheet.IDs().Len(), whole.Saved, h)
	}
	if again := exportAll(t, cfg); again.Written != 0 {
		t.Errorf("a second export gives %+v", again)
	}
}
