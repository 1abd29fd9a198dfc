package recording_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/recording"
)

func TestAnExportGivesItsEventsAsExamples(t *testing.T) {
	run, dir := archivetest.Example(t), t.TempDir()
	if _, err := recording.Events(os.DirFS(dir)); err == nil {
		t.Error("an empty folder gave no error")
	}
	_, err := export.Run(t.Context(), export.Config{Reader: run.Serve(t).Reader, Blocks: archive.AllBlocks, Format: export.Raw, Dir: dir, Progress: func(export.File) {}})
	if err != nil {
		t.Fatal(err)
	}
	var saved ids.Set
	for _, b := range run.Blocks {
		saved.AddSet(b.Sheet.Select(func(v *parcel.Verdict) bool { return v.Reason.Decision() == parcel.DecisionSaved }))
	}
	events := recording.Examples(os.DirFS(dir))()
	for i, e := range events {
		if _, whole := event.Parse(e.AppendTo(nil), e.Fill, e.ID, len(e.Offsets)); !whole || !saved.Has(e.ID) || i > 0 && e.ID <= events[i-1].ID {
			t.Fatalf("event %d is not the next saved event, whole", e.ID)
		}
	}
	if uint64(len(events)) != saved.Len() {
		t.Errorf("got %d of %d events", len(events), saved.Len())
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.raw"))
	if err := os.Truncate(paths[0], 20_000); err != nil {
		t.Fatal(err)
	}
	if _, err := recording.Events(os.DirFS(dir)); err == nil || !strings.Contains(err.Error(), filepath.Base(paths[0])) {
		t.Errorf("a file that was cut short gave %v", err)
	}
}
