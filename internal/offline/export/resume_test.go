package export_test

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/model"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// eventsIn lists the IDs in all the files that a physicist's pattern would find.
func eventsIn(t *testing.T, c export.Config) (events []uint64) {
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "*."+string(c.Format)))
	for _, path := range paths {
		var records []record
		var err error
		switch c.Format {
		case export.ROOT:
			records, err = readROOT(path)
		case export.Parquet:
			records, err = parquet.ReadFile[record](path)
		case export.Raw:
			file, err := os.Open(path)
			must(t, err)
			r, err := raw.NewReader(bufio.NewReader(file))
			must(t, err)
			must(t, errors.Join(r.Events(func(e parcel.Stored) error {
				records = append(records, record{Event: e.ID})
				return nil
			}), file.Close()))
		}
		must(t, err)
		for _, r := range records {
			events = append(events, r.Event)
		}
	}
	slices.Sort(events)
	return events
}

// eachLayout runs a test on the example run for each format, with joined files and without. Block 0 has two settings.
func eachLayout(t *testing.T, test func(t *testing.T, c *archivetest.Cluster, cfg export.Config, saved []uint64)) {
	for name, fileBytes := range map[string]int64{"raw": 0, "root": 0, "parquet": 0, "root joined": 1 << 30, "parquet joined": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := archivetest.Example(t)
			run.Split()
			c := run.Serve(t)
			cfg := config(t, c, export.Format(strings.Fields(name)[0]))
			cfg.FileBytes = fileBytes
			var saved []uint64
			for block := range run.Blocks {
				listing, err := c.Reader.Events(t.Context(), c.Block(block), "")
				must(t, err)
				for _, e := range listing.Events {
					saved = append(saved, e.ID)
				}
			}
			test(t, c, cfg, saved)
		})
	}
}

func exportAll(t *testing.T, c export.Config) export.Result {
	t.Helper()
	r, err := export.Run(t.Context(), c)
	must(t, err)
	return r
}

func TestAResumedExportReplacesWhatALateResultOutdated(t *testing.T) {
	eachLayout(t, func(t *testing.T, c *archivetest.Cluster, cfg export.Config, saved []uint64) {
		whole := c.WriteOff(t, 1)
		exportAll(t, cfg)
		if again := exportAll(t, cfg); again.Written != 0 || again.Resumed != 4 || len(eventsIn(t, cfg)) >= len(saved) {
			t.Fatalf("with nothing changed: %+v", again)
		}
		c.Reopen(1)
		if r := exportAll(t, cfg); len(r.SetAside) != 1 || slices.ContainsFunc(eventsIn(t, cfg), whole.Range().Has) {
			t.Fatalf("with the block open again: %+v", r)
		}
		c.Set(whole)
		cfg.Blocks = ids.One(1)
		exportAll(t, cfg)
		if aside, _ := filepath.Glob(cfg.Dir + "/*.outdated"); !slices.Equal(eventsIn(t, cfg), saved) || len(aside) > 0 {
			t.Errorf("the files have %d events of %d, and %v are left", len(eventsIn(t, cfg)), len(saved), aside)
		}
	})
}

func TestAFollowingExportReplacesWhatChangesMeanwhile(t *testing.T) {
	eachLayout(t, func(t *testing.T, c *archivetest.Cluster, cfg export.Config, saved []uint64) {
		whole := c.WriteOff(t, 1)
		cfg.Follow, cfg.Progress = true, func(f export.File) {
			if f.State == model.Damaged {
				c.Set(whole)
			}
		}
		if r := exportAll(t, cfg); !slices.Equal(eventsIn(t, cfg), saved) || len(r.Damaged)+len(r.SetAside) > 0 || !r.Outdated.Has(1) {
			t.Errorf("the files have %d events of %d: %+v", len(eventsIn(t, cfg)), len(saved), r)
		}
	})
}

func TestAResumedExportReplacesFilesThatAreDamagedOrDoubled(t *testing.T) {
	eachLayout(t, func(t *testing.T, _ *archivetest.Cluster, cfg export.Config, saved []uint64) {
		exportAll(t, cfg)
		paths, _ := filepath.Glob(cfg.Dir + "/run*")
		whole, err := os.ReadFile(paths[0])
		must(t, err)
		flipped := slices.Clone(whole)
		flipped[len(whole)/2] ^= 1
		must(t, os.WriteFile(paths[0], flipped, 0o600))
		if r := exportAll(t, cfg); !r.Outdated.Has(0) {
			t.Errorf("with a bit flipped: %+v", r)
		}
		for _, size := range []int{0, 70, len(whole) / 2, len(whole) - 9} {
			must(t, os.RemoveAll(cfg.Dir+"/.checksums")) // as an earlier release left the folder
			must(t, os.WriteFile(paths[0], whole[:size], 0o600))
			if r := exportAll(t, cfg); !r.Outdated.Has(0) || !slices.Equal(eventsIn(t, cfg), saved) {
				t.Errorf("cut to %d bytes of %d: %+v", size, len(whole), r)
			}
		}
		if cfg.FileBytes > 0 {
			single := cfg
			single.Dir, single.FileBytes, single.Blocks = t.TempDir(), 0, ids.One(2)
			exportAll(t, single)
			name := "/run000001-block000002." + string(cfg.Format)
			must(t, os.Rename(single.Dir+name, cfg.Dir+name))
			if r := exportAll(t, cfg); !slices.Equal(eventsIn(t, cfg), saved) {
				t.Errorf("with a block in two files: %+v", r)
			}
		}
	})
}

func TestTheFileOfABlockThatWasDestroyedSinceIsKept(t *testing.T) {
	eachLayout(t, func(t *testing.T, c *archivetest.Cluster, cfg export.Config, saved []uint64) {
		whole := c.WriteOff(t, 1)
		exportAll(t, cfg)
		gone := c.Block(2)
		gone.State, gone.Gone, gone.Archive = model.Damaged, ids.Of(gone.Range()), &model.Source{Segment: gone.Archive.Segment}
		c.Set(gone)
		c.Set(whole)
		r := exportAll(t, cfg)
		if kept := cfg.FileBytes == 0 && slices.Equal(eventsIn(t, cfg), saved) || cfg.FileBytes > 0 && len(r.SetAside) == 1; !kept || !r.Destroyed.Has(2) {
			t.Errorf("%+v", r)
		}
	})
}

func TestAFileOfUnknownOriginIsNotReplaced(t *testing.T) {
	cfg := config(t, archivetest.Example(t).Serve(t), export.ROOT)
	path := filepath.Join(cfg.Dir, "run000001-block000001.root")
	must(t, os.WriteFile(path, []byte("somebody's"), 0o600))
	for range 2 {
		_, err := export.Run(t.Context(), cfg)
		if text, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "choose another folder") || string(text) != "somebody's" {
			t.Fatalf("%v, and the file has %q", err, text)
		}
	}
}

func TestASecondWriterOfAFolderIsRefused(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	first := config(t, c, export.Raw)
	second := first
	second.Format, second.Stream = export.Parquet, archive.DebugStream
	first.Progress = func(export.File) {
		if _, err := export.Run(t.Context(), second); !errors.Is(err, destination.ErrBusy) {
			t.Errorf("the second export gave %v", err)
		}
	}
	exportAll(t, first)
	if r := exportAll(t, second); r.Written != 4 {
		t.Errorf("afterwards: %+v", r)
	}
}

func TestACopyThatLacksBlocksOutdatesNoFile(t *testing.T) {
	eachLayout(t, func(t *testing.T, c *archivetest.Cluster, cfg export.Config, saved []uint64) {
		exportAll(t, cfg)
		c.Reopen(1)
		c.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block { return blocks[:2] })
		c.Reader.OfCopy = true
		if r, err := export.Run(t.Context(), cfg); err != nil || len(r.Outdated) > 0 || !slices.Equal(eventsIn(t, cfg), saved) {
			t.Errorf("%+v, %v", r, err)
		}
	})
}
