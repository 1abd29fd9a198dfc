package export_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/export"
)

func TestAMakerTakesColumnsThatAMenuLacksAndStopsWithoutItsLock(t *testing.T) {
	c, dir := archivetest.Example(t).Serve(t), t.TempDir()
	maker, err := export.NewMaker(t.Context(), export.Config{Reader: c.Reader, Run: 1, Format: export.Parquet, Dir: dir, Columns: []string{"of_another_menu_*"}, Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer maker.Close()
	if f, err := maker.Write(t.Context(), c.Block(0)); err != nil || f.Events != c.Block(0).Counts.Saved {
		t.Errorf("%+v, %v", f, err)
	}
	if err := os.Remove(filepath.Join(dir, ".lock")); err != nil {
		t.Fatal(err)
	}
	if _, err := maker.Write(t.Context(), c.Block(1)); !errors.Is(err, destination.ErrBusy) {
		t.Errorf("without its lock it writes with %v", err)
	}
}
