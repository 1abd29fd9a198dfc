package export_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
)

func TestFilesOfAnEarlierRevisionAreFoundAndReplaced(t *testing.T) {
	for name, change := range map[string]func(*export.Config){
		"root":       func(*export.Config) {},
		"raw stream": func(c *export.Config) { c.Format, c.Stream = export.Raw, archive.DebugStream },
		"joined":     func(c *export.Config) { c.Format, c.FileBytes = export.Parquet, 1<<30 },
	} {
		t.Run(name, func(t *testing.T) {
			c := archivetest.Example(t).Serve(t)
			revise := c.CloseWithDeadTime(t, 1)
			cfg := config(t, c, export.ROOT)
			change(&cfg)
			wantMismatched := func(want ids.Set) {
				t.Helper()
				run, _ := c.Reader.Run(t.Context(), 0)
				found, err := export.Find(t.Context(), c.Reader, run, archive.AllBlocks, cfg.Dir)
				if err != nil || len(found) != 1 || !found[0].Blocks.Has(1) || !slices.Equal(found[0].Mismatched, want) {
					t.Fatalf("found %+v; want %v not to match (%v)", found, want, err)
				}
			}
			if _, err := export.Run(t.Context(), cfg); err != nil {
				t.Fatal(err)
			}
			wantMismatched(nil)
			revise()
			wantMismatched(ids.Of(ids.One(1)))
			if result, err := export.Run(t.Context(), cfg); err != nil || !result.Outdated.Has(1) || len(result.SetAside) > 0 {
				t.Fatalf("%+v, %v", result, err)
			}
			wantMismatched(nil)
		})
	}
}

func TestABlockThatIsRevisedDuringAnExportIsWrittenAgain(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	revise := sync.OnceFunc(c.CloseWithDeadTime(t, 0))
	cfg := config(t, c, export.Raw)
	cfg.Progress = func(export.File) { revise() }
	if result, err := export.Run(t.Context(), cfg); err != nil || !result.Outdated.Has(0) || len(result.Damaged) > 0 {
		t.Errorf("%+v, %v", result, err)
	}
}

func TestABlockThatIsInTwoFilesDoesNotPass(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	single, joined := config(t, c, export.Parquet), config(t, c, export.Parquet)
	joined.FileBytes = 1 << 30
	for _, cfg := range []export.Config{single, joined} {
		if _, err := export.Run(t.Context(), cfg); err != nil {
			t.Fatal(err)
		}
	}
	files, _ := filepath.Glob(filepath.Join(joined.Dir, "*-blocks*.parquet"))
	for _, file := range files {
		if err := os.Rename(file, filepath.Join(single.Dir, filepath.Base(file))); err != nil {
			t.Fatal(err)
		}
	}
	run, _ := c.Reader.Run(t.Context(), 0)
	if found, err := export.Find(t.Context(), c.Reader, run, archive.AllBlocks, single.Dir); err != nil || len(found) != 1 || !found[0].Mismatched.Has(1) {
		t.Errorf("with %v copied in, it finds %+v (%v)", files, found, err)
	}
}
