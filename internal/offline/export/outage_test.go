package export_test

import (
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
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
