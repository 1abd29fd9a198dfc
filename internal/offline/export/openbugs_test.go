package export_test

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
)

func TestOpenBugOneStreamsFilesHideThatAnothersAreMissing(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	cfg := config(t, c, export.Raw)
	for stream, blocks := range map[string]ids.Range{"muons": archive.AllBlocks, "charm": ids.One(0)} {
		cfg.Stream, cfg.Blocks = stream, blocks
		if _, err := export.Run(t.Context(), cfg); err != nil {
			t.Fatal(err)
		}
	}
	run, _ := c.Reader.Run(t.Context(), 0)
	found, mismatched, err := export.Mismatches(t.Context(), c.Reader, run, archive.AllBlocks, cfg.Dir)
	openbug.Expect(t, err == nil && found.Len() == run.Blocks && len(mismatched) == 0, "the check of exports passes for a stream that lacks most of its files")
}
