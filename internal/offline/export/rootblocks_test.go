package export

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go-hep.org/x/hep/groot"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/internal/offline/archive"
)

// Tools that join ROOT files chain their trees, and keep one file's copy of anything else.
func TestJoinedROOTFilesKeepEveryBlocksRecord(t *testing.T) {
	var paths []string
	for i, lineCounts := range [][]int{{0}, {3, 9000, 0, 2000, 1}} { // the records range from far under a basket to far over
		var blocks []archive.Summary
		for _, lines := range lineCounts {
			block := archive.Summary{Run: 7, Block: uint64(i + len(blocks)), Last: "0", Events: 100, Rejected: 90, Lines: map[string]uint64{}}
			for line := range lines {
				block.Lines[fmt.Sprint("line", line)] = 1
			}
			blocks = append(blocks, block)
		}
		written := jsonNote(blocksNote, blocks)
		if len(blocks) == 1 {
			written = jsonNote(blockNote, blocks[0])
		}
		path := filepath.Join(t.TempDir(), "file.root")
		w, err := rootWriter(path, eventColumns())
		if err != nil {
			t.Fatal(err)
		}
		if err := w.close([]note{written}); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
		checkRecordsAreOnlyInTheTree(t, path, written)
	}
	chain, closeFiles, err := rtree.ChainOf(blockTreeName, paths...)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = closeFiles() }()
	var entry blockEntry
	reader, err := rtree.NewReader(chain, rtree.ReadVarsFromStruct(&entry))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = reader.Close() }()
	var blocks []uint64
	var live uint64
	err = reader.Read(func(rtree.RCtx) error {
		blocks, live = append(blocks, entry.Block), live+entry.LiveEvents
		return nil
	})
	if err != nil || !slices.Equal(blocks, []uint64{0, 1, 2, 3, 4, 5}) || live != 6*90 {
		t.Errorf("the chain has blocks %v, with %d live events: %v", blocks, live, err)
	}
}

func checkRecordsAreOnlyInTheTree(t *testing.T, path string, written note) {
	t.Helper()
	opened, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, text, err := readROOTFile(opened, written.name); err != nil || text != written.text {
		t.Errorf("read %d bytes of records back, and wrote %d: %v", len(text), len(written.text), err)
	}
	file, err := groot.NewReader(opened)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	if _, err := file.Get(written.name); err == nil {
		t.Errorf("the file has the text %s, which would mislead after hadd", written.name)
	}
}
