package export_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
)

func TestATableThatCannotBeWidenedStaysAndHoldsUpNoOther(t *testing.T) {
	for _, fileBytes := range []int64{0, 1} {
		c, grow := underTwoMenus(t)
		cfg, kept, grown := config(t, c, export.Parquet), c.Block(0), false
		freed := kept
		freed.Freed = &model.Freed{URL: "file://" + filepath.Join(t.TempDir(), "unmounted")}
		cfg.Follow, cfg.FileBytes, cfg.Columns = true, fileBytes, []string{"event", "line_*"}
		cfg.Progress = func(f export.File) {
			if f.Block == 1 && !grown {
				grown = true
				grow()
				c.Set(freed)
			}
		}
		for _, written := range []uint64{5, 0} { // the follower, and the same command again
			r, err := export.Run(t.Context(), cfg)
			files, _ := filepath.Glob(cfg.Dir + "/*.parquet")
			if err == nil || !strings.Contains(err.Error(), "files of blocks 0 are kept") || r.Written != written || len(files) != 4 || len(r.SetAside) > 0 {
				t.Fatalf("%+v, %v, with the files %v", r, err, files)
			}
		}
		c.Set(kept)
		if r := exportAll(t, cfg); r.Written != 1 || r.Resumed != 3 {
			t.Errorf("with the block in reach: %+v", r)
		}
		if r := exportAll(t, cfg); r.Resumed != 4 {
			t.Errorf("and once more: %+v", r)
		}
	}
}

func TestAJoinedTableIsWidenedUnderItsName(t *testing.T) {
	c, grow := underTwoMenus(t)
	cfg := config(t, c, export.ROOT)
	cfg.FileBytes = 1 << 30
	exportAll(t, cfg)
	before := eventsIn(t, cfg)
	grow()
	r := exportAll(t, cfg)
	after := eventsIn(t, cfg)
	if r.Written != 2 || r.Events != uint64(len(after)) || !slices.Equal(after[:len(before)], before) || exportAll(t, cfg).Resumed != 4 {
		t.Errorf("%+v, with %d events in the files", r, len(after))
	}
}

func TestANarrowTableWithEventsThatTheStoresLostIsKept(t *testing.T) {
	c, grow := underTwoMenus(t)
	cfg := config(t, c, export.Parquet)
	exportAll(t, cfg)
	grow()
	c.WriteOff(t, 1)
	if r := exportAll(t, cfg); len(r.SetAside) != 1 || !strings.Contains(r.SetAside[0], "block000001") || r.Written != 4 {
		t.Errorf("%+v", r)
	}
}

func TestAnOutdatedFileIsNeverOverwritten(t *testing.T) {
	c, _ := underTwoMenus(t)
	cfg := config(t, c, export.Raw)
	exportAll(t, cfg)
	path := filepath.Join(cfg.Dir, "run000001-block000001.raw")
	lastCopy, err := os.ReadFile(path)
	must(t, err)
	whole := c.WriteOff(t, 1)
	exportAll(t, cfg)
	must(t, os.WriteFile(path, []byte("damaged"), 0o600))
	r := exportAll(t, cfg)
	if kept, err := os.ReadFile(path + ".outdated"); err != nil || !slices.Equal(kept, lastCopy) || len(r.SetAside) != 2 {
		t.Errorf("%d bytes of %d are left: %+v, %v", len(kept), len(lastCopy), r, err)
	}
	c.Set(whole)
	exportAll(t, cfg)
	if left, _ := filepath.Glob(cfg.Dir + "/*.outdated"); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

func TestAFileThatWasMovedAwayIsNotListedAsSetAside(t *testing.T) {
	c, _ := underTwoMenus(t)
	c.WriteOff(t, 1)
	cfg := config(t, c, export.Raw)
	cfg.Progress = func(f export.File) {
		if f.State == model.Damaged {
			c.Reopen(1)
			must(t, os.Remove(f.Path))
		}
	}
	if r := exportAll(t, cfg); len(r.SetAside) > 0 || !r.Outdated.Has(1) {
		t.Errorf("%+v", r)
	}
}
