package export_test

import (
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
)

func TestAFileThatHasMoreThanItsReplacementIsKept(t *testing.T) {
	eachLayout(t, func(t *testing.T, c *archivetest.Cluster, cfg export.Config, _ []uint64) {
		exportAll(t, cfg)
		whole := c.WriteOff(t, 1)
		cut := c.Block(1)
		cut.Gone = nil // a recovered ledger does not know that there were results
		c.Set(cut)
		for range 2 {
			if r := exportAll(t, cfg); len(r.SetAside) != 1 {
				t.Fatalf("with less in the ledger: %+v", r)
			}
		}
		c.Set(whole)
		if r := exportAll(t, cfg); len(r.SetAside) != 0 {
			t.Errorf("with the block back: %+v", r)
		}
	})
}
