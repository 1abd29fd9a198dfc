package export_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/scenario"
)

// Each block has 43 MB of summaries, and so is read in portions. If it is to be joined, it waits on disk.
func TestLargeSummariesAreExportedWholeAndInOrder(t *testing.T) {
	m, err := menu.Parse("large", []byte("name: large\nstreams:\n  all: {priority: protected, keep: {boards: 0-23}}\nlines:\n  - {name: any, stream: all, sample: 1}\n"))
	if err != nil {
		t.Fatal(err)
	}
	sc := archivetest.Scenario()
	sc.Bad = scenario.Bad{}
	run, err := archivetest.TakeUnder(sc, []*menu.Menu{m}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	type row struct {
		Event   uint64 `parquet:"event"`
		Payload []byte `parquet:"payload_23"`
	}
	var want []row
	for _, b := range run.Blocks {
		for i, stored := range b.Events {
			payload := bytes.Repeat(binary.LittleEndian.AppendUint64(nil, stored.ID), 750)
			b.Events[i].Data, want = nil, append(want, row{stored.ID, payload})
			for board := range uint16(sc.Detector.Boards) {
				b.Events[i].Data = event.AppendFragment(b.Events[i].Data, board, archivetest.Number, stored.ID, 0, payload)
			}
		}
	}
	c := run.Serve(t)
	for _, fileBytes := range []int64{0, 1 << 30} {
		var got []row
		cfg := config(t, c, export.Parquet)
		cfg.Stream, cfg.Workers, cfg.FileBytes, cfg.Columns = "all", 3, fileBytes, []string{"event", "payload_2*"}
		cfg.Progress = func(f export.File) {
			rows, err := parquet.ReadFile[row](f.Path)
			if got = append(got, rows...); err != nil {
				t.Error(err)
			}
		}
		_, err := export.Run(t.Context(), cfg)
		if same := func(a, b row) bool { return a.Event == b.Event && bytes.Equal(a.Payload, b.Payload) }; err != nil || len(got) != 900 || !slices.EqualFunc(got, want, same) {
			t.Errorf("with files of %d bytes, %d rows differ from the %d summaries: %v", fileBytes, len(got), len(want), err)
		}
	}
}
