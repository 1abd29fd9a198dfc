package export_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/profile"
)

// Each block has 48 MB of summaries, and so is read in portions. If it is to be joined, it waits on disk.
func TestLargeSummariesAreExportedWholeAndInOrder(t *testing.T) {
	sc := archivetest.Scenario()
	sc.Rate, sc.Beam = 40, []profile.Phase{{For: 2 * sc.Block, Rate: 1}}
	sc.Bad.Corrupt, sc.Bad.Missing, sc.Bad.Duplicate, sc.Bad.Poison = 0, 0, 0, 0
	sc.Detector.Boards, sc.Detector.EventBytes = 120, 1_200_000
	m, err := menu.Parse("large", []byte("name: large\nstreams:\n  all: {priority: protected, keep: {boards: 0-119}}\nlines:\n  - {name: any, stream: all, sample: 1}\n"))
	if err != nil {
		t.Fatal(err)
	}
	run, err := archivetest.TakeUnder(sc, []*menu.Menu{m}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	type row struct {
		Event   uint64 `parquet:"event"`
		Payload []byte `parquet:"payload_119"`
	}
	var want []row
	for _, b := range run.Blocks {
		for _, stored := range b.Events {
			e, _ := event.Parse(stored.Data, archivetest.Number, stored.ID, sc.Detector.Boards)
			want = append(want, row{stored.ID, e.Payload(119)})
		}
	}
	c := run.Serve(t)
	for _, fileBytes := range []int64{0, 1 << 30} {
		var got []row
		cfg := config(t, c, export.Parquet)
		cfg.Stream, cfg.Workers, cfg.FileBytes, cfg.Columns = "all", 3, fileBytes, []string{"event", "payload_11*"}
		cfg.Progress = func(f export.File) {
			rows, err := parquet.ReadFile[row](f.Path)
			if got = append(got, rows...); err != nil {
				t.Error(err)
			}
		}
		_, err := export.Run(t.Context(), cfg)
		if same := func(a, b row) bool { return a.Event == b.Event && bytes.Equal(a.Payload, b.Payload) }; err != nil || len(got) < 80 || !slices.EqualFunc(got, want, same) {
			t.Errorf("with files of %d bytes, %d rows differ from the %d summaries: %v", fileBytes, len(got), len(want), err)
		}
	}
}
