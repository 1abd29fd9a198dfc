package export

import (
	"encoding/json"
	"fmt"
	"strings"

	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/lumi"
)

// blockTreeName is the tree that describes a ROOT file's blocks, with one entry for each. The records must be in a
// tree, because ROOT's hadd joins trees, but shows only the last file's copy of a named text. A yield that was
// normalised by such a text would be wrong by the number of files.
const blockTreeName = "blocks"

// blockEntry is one entry of that tree. No branch has the name of a column of events, so the two cannot be confused.
type blockEntry struct {
	Run        uint32 `groot:"run_number"`
	Block      uint64 `groot:"block_number"`
	Events     uint64 `groot:"all_events"`
	LiveEvents uint64 `groot:"live_events"`
	// Record is the block's whole record, as JSON. It is a list of bytes, because hadd overruns its buffer and crashes
	// when a later file has a longer string than the first.
	RecordBytes int32  `groot:"n_record"`
	Record      []byte `groot:"record[n_record]"`
}

// writeBlockTree stores the note that holds the record of one block, or the list of several blocks' records.
func writeBlockTree(file *riofs.File, n note) error {
	records := []json.RawMessage{json.RawMessage(n.text)}
	if n.name == blocksNote {
		if err := json.Unmarshal([]byte(n.text), &records); err != nil {
			return err
		}
	}
	var entry blockEntry
	tree, err := rtree.NewWriter(file, blockTreeName, rtree.WriteVarsFromStruct(&entry), rtree.WithTitle("Kestrel blocks"), rtree.WithoutCompression())
	if err != nil {
		return err
	}
	for _, record := range records {
		var summary archive.Summary
		if err := json.Unmarshal(record, &summary); err != nil {
			return err
		}
		entry = blockEntry{uint32(summary.Run), summary.Block, summary.Events, lumi.Of(summary).Live, int32(len(record)), record}
		if _, err := tree.Write(); err != nil {
			return err
		}
	}
	return tree.Close()
}

// readBlockTree returns the text of the note that writeBlockTree stored.
func readBlockTree(tree rtree.Tree, noteName string) (string, error) {
	var entry blockEntry
	reader, err := rtree.NewReader(tree, rtree.ReadVarsFromStruct(&entry))
	if err != nil {
		return "", fmt.Errorf("the tree of blocks: %w", err)
	}
	defer func() { _ = reader.Close() }() // only read
	var records []string
	err = reader.Read(func(rtree.RCtx) error {
		records = append(records, string(entry.Record))
		return nil
	})
	if noteName == blocksNote {
		return "[" + strings.Join(records, ",") + "]", err
	}
	return strings.Join(records, ","), err
}
