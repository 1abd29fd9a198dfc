package archive_test

import (
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
)

func TestARecordWithNoFillIsReadAndOneWithTheWrongFillIsNotTakenForEmpty(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	b := c.Block(1)
	b.Fill, b.FillBlock = 0, 0
	if listing, err := c.Reader.Events(t.Context(), b, ""); err != nil || uint64(len(listing.Events)) != b.Counts.Saved {
		t.Errorf("%d events of %d, %v", len(listing.Events), b.Counts.Saved, err)
	}
	b.Fill = 9
	if listing, err := c.Reader.Events(t.Context(), b, ""); err == nil {
		t.Errorf("%d events, and no error", len(listing.Events))
	}
}
