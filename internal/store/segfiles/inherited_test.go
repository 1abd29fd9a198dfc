package segfiles

import (
	"errors"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/util/disk"
)

func TestWhatWasOnTheDiskAtTheStartIsInheritedUnderAnyName(t *testing.T) {
	folder := disk.Folder(t.TempDir())
	first := open(t, folder, 1<<30)
	write := func(s *Files, name uint64, damaged bool) *OpenSegment {
		d := mustCreate(t, s, segment.Buffer, name, Live)
		_, err := d.Write(slices.Concat(records(0, 2), records(1, 2), records(2, 2)))
		if damaged { // so that it is salvaged under a new name
			d.buffer[len(records(0, 2))+500]++
		}
		if err = errors.Join(err, d.Sync()); err != nil {
			t.Fatal(err)
		}
		return d
	}
	if _, err := write(first, 1, false).Seal(); err != nil {
		t.Fatal(err)
	}
	defer write(first, 2, false).close()
	defer write(first, 3, true).close()
	s := open(t, folder, 1<<30)
	fresh, err := write(s, 4, false).Seal()
	if err != nil || len(s.List()) != 4 {
		t.Fatalf("the store has %v: %v", s.List(), err)
	}
	for _, id := range s.List() {
		if s.Inherited(id) == (id == fresh) {
			t.Errorf("%v is inherited: %v", id, s.Inherited(id))
		}
	}
}
