package export_test

import (
	"context"
	"os"
	"testing"
	"time"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/selection/menu"
)

func TestAFollowingExportWaitsForStoresThatAreAway(t *testing.T) {
	for _, format := range []export.Format{export.Raw, export.Parquet} {
		c := archivetest.Example(t).Serve(t)
		for i := range c.Nodes.Nodes {
			c.Nodes.Stop(i)
		}
		cfg := config(t, c, format)
		cfg.Follow, cfg.Notice = true, func(string) {
			for i := range c.Nodes.Nodes {
				c.Nodes.Restart(i)
			}
		}
		if r, err := export.Run(t.Context(), cfg); err != nil || r.Written != 4 {
			t.Errorf("%s: %+v, %v", format, r, err)
		}
	}
}

// underTwoMenus serves a run whose last two blocks have a menu with other lines. The ledger has only the first two, until grow is called.
func underTwoMenus(t *testing.T) (c *archivetest.Cluster, grow func()) {
	other, err := menu.Parse("overlap", []byte(overlapping))
	if err != nil {
		t.Fatal(err)
	}
	run, err := archivetest.TakeUnder(archivetest.Scenario(), []*menu.Menu{archivetest.Example(t).Menus[0], other}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	c = run.Serve(t)
	var all []model.Block
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		all, run.Ended = blocks, false
		return blocks[:2]
	})
	return c, func() {
		c.Edit(func(run *model.RunInfo, _ []model.Block) []model.Block {
			run.Ended = true
			return all
		})
	}
}

func TestAFollowingExportEndsWithAllColumnsInEveryFile(t *testing.T) {
	c, grow := underTwoMenus(t)
	cfg := config(t, c, export.Parquet)
	cfg.Follow, cfg.Columns, cfg.Progress = true, []string{"event", "line_*"}, func(export.File) { grow() }
	if _, err := export.Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	if again, err := export.Run(t.Context(), cfg); err != nil || again.Resumed != 4 || len(again.Outdated) > 0 {
		t.Errorf("the same command then gives %+v, %v", again, err)
	}
}

// failingMenus is a ledger that is out of reach for as many requests for a menu as failures has tokens.
type failingMenus struct {
	*archivetest.Cluster
	failures chan struct{}
}

func (l failingMenus) Menu(ctx context.Context, version string) (model.Menu, error) {
	select {
	case <-l.failures:
		return model.Menu{}, rpc.ErrUnavailable
	default:
		return l.Cluster.Menu(ctx, version)
	}
}

func TestAFollowingExportAsksAgainForAMenuThatItCouldNotFetch(t *testing.T) {
	c, grow := underTwoMenus(t)
	ledger := failingMenus{c, make(chan struct{}, 1)}
	c.Reader.Ledger = ledger
	cfg, grown := config(t, c, export.Parquet), false
	cfg.Follow, cfg.Columns, cfg.Progress = true, []string{"event"}, func(f export.File) {
		if f.Block == 1 && !grown {
			grown = true
			ledger.failures <- struct{}{}
			grow()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if r, err := export.Run(ctx, cfg); err != nil || r.Written != 4 {
		t.Errorf("%+v, %v", r, err)
	}
}

func TestAFollowingExportWritesAgainAFileThatWasMovedAway(t *testing.T) {
	c, grow := underTwoMenus(t)
	cfg, moved := config(t, c, export.Parquet), ""
	cfg.Follow, cfg.Columns, cfg.Progress = true, []string{"event", "line_*"}, func(f export.File) {
		if moved == "" {
			moved = f.Path
			if err := os.Remove(moved); err != nil {
				t.Error(err)
			}
			grow()
		}
	}
	if _, err := export.Run(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(moved); err != nil {
		t.Error(err)
	}
}
