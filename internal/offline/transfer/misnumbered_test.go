package transfer_test

import (
	"os"
	"regexp"
	"testing"

	"valmont.example/kestrel/internal/offline/transfer/manifest"
)

func TestAManifestIsMendedIfOneBlocksEntryHasAnothersNumber(t *testing.T) {
	r := newRig(t)
	r.run(r.config(false))
	path := r.path("manifest.json")
	r.must(os.WriteFile(path, regexp.MustCompile(`("block": ?)1,`).ReplaceAll(r.read(path), []byte("${1}0,")), 0o600))
	r.run(r.config(false))
	for block, e := range r.manifest().Blocks {
		if e.File != manifest.SiteFile(r.Block(block)) {
			t.Errorf("block %d has the entry %+v", block, e)
		}
	}
}
