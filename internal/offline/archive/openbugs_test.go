package archive_test

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

// An export holds whole windows, and a summary may have 8 MiB.
func TestOpenBugAWindowCannotBeMadeSmallEnoughForLargeSummaries(t *testing.T) {
	r, blocks, windows := archivetest.Example(t).Serve(t).Reader, 0, 0
	err := r.EachBlock(t.Context(), archive.Query{Run: 1, Blocks: archive.AllBlocks}, func(b model.Block) error {
		blocks++
		return r.ReadInWindows(t.Context(), b, archive.Rows(""), 1, func(*archive.Contents) error { windows++; return nil })
	})
	if err != nil || blocks == 0 {
		t.Fatal(blocks, err)
	}
	openbug.Expect(t, windows == blocks, "an export's window is at least a stretch of IDs, whatever the bytes of its rows")
}
