package trial

import (
	"os"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
)

func TestASampleFollowsASegmentThatIsReplacedUnderIt(t *testing.T) {
	run := archivetest.Example(t)
	c, choice := run.Serve(t), archive.Stream("")
	b := c.Block(0)
	contents, err := c.Reader.Read(t.Context(), b, choice)
	if err != nil {
		t.Fatal(err)
	}
	for which := range 2 {
		if err := os.Remove(c.Path(0, which)); err != nil {
			t.Fatal(err)
		}
	}
	var got ids.Set
	wanted := contents.Shares[0].Sheet.IDs()
	scan := func() error {
		return following(t.Context(), c.Reader, contents, choice, wanted)(func(e parcel.Stored) error {
			got.Add(ids.One(e.ID))
			return nil
		})
	}
	if scan() == nil {
		t.Error("a segment that is gone, and not replaced, gave no error")
	}
	b.Archive = new(c.Put(t, segment.Archive, run.Blocks[0].Parcel))
	c.Set(b)
	if err := scan(); err != nil || len(got) == 0 || !slices.Equal(got, wanted) {
		t.Errorf("it gave %v of %v: %v", got, wanted, err)
	}
}
