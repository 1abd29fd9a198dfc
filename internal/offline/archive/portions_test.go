package archive_test

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

// An export holds whole portions, and a summary may have 8 MiB.
func TestAWindowOfLargeRecordsIsCutByItsBytes(t *testing.T) {
	run := archivetest.Example(t)
	run.Split()
	r, most, cuts := run.Serve(t).Reader, 15_000, 0
	read := func(c *archive.Contents) (events []uint64, bytes int) {
		for _, share := range c.Shares {
			if err := r.Scan(t.Context(), c, share.Sheet.IDs())(func(e parcel.Stored) error {
				events, bytes = append(events, e.ID), bytes+len(e.Data)
				return nil
			}); err != nil {
				t.Fatal(err)
			}
		}
		return slices.Sorted(slices.Values(events)), bytes
	}
	err := r.EachBlock(t.Context(), archive.Query{Run: 1, Blocks: archive.AllBlocks}, func(b model.Block) error {
		window, err := r.Read(t.Context(), b, archive.Rows(""))
		if err != nil {
			return err
		}
		portions, err := r.Portions(t.Context(), window, int64(most))
		var got []uint64
		for _, portion := range portions {
			events, bytes := read(portion)
			if got = append(got, events...); bytes > most && len(events) > 1 {
				t.Errorf("a portion of block %d has %d bytes", b.Block, bytes)
			}
		}
		if want, _ := read(window); !slices.Equal(got, want) {
			t.Errorf("the portions of block %d have the events %v, want %v", b.Block, got, want)
		}
		cuts += len(portions) - 1
		return err
	})
	if err != nil || cuts == 0 {
		t.Error(cuts, err)
	}
}
