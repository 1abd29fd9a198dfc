package segfiles

import (
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/disk"
)

// roomyDisk always has 1 MiB beyond its reserve.
type roomyDisk struct{ disk.FS }

func (roomyDisk) Space() (disk.Space, error) {
	return disk.Space{Bytes: 1 << 30, FreeBytes: DiskReserveBytes + 1<<20}, nil
}

func TestACopyBesideTheBufferTakesNoneOfItsRoom(t *testing.T) {
	const bufferBytes = 2 * eventBytes
	folder := roomyDisk{disk.Folder(t.TempDir())}
	s := open(t, folder, bufferBytes)
	empty := s.Room()
	if want := int64(1<<20-bufferBytes) / 2; empty.BesideBytes != want {
		t.Fatalf("it offers %d bytes beside the buffer, want %d", empty.BesideBytes, want)
	}
	d, err := s.Create(segment.Buffer, 1, CopyPurpose(model.CopyOrder{Beside: true}, false))
	if err != nil {
		t.Fatal(err)
	}
	_, _ = d.Write(records(1, 4)) // a failure shows at Seal
	id, err := d.Seal()
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range []*Files{s, open(t, folder, bufferBytes)} {
		if room := s.Room(); !s.Has(id) || room.UsedBytes != 0 || room.BesideBytes >= empty.BesideBytes {
			t.Fatalf("with the copy, the room is %+v", room)
		}
	}
	if err := s.Delete(id, func(segment.ID) bool { return true }); err != nil {
		t.Fatal(err)
	}
	if left, _ := folder.List("buffer"); len(left) > 0 || s.Room() != empty {
		t.Errorf("without it, the room is %+v and the folder has %v", s.Room(), left)
	}
}
