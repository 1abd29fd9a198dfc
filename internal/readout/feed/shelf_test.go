package feed

import (
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
)

// discarder is a packer that keeps nothing.
type discarder struct{ packer }

func (discarder) pack(board.Packet, func([]byte) error) error { return nil }

func TestAShelfThatNeverEmptiesGivesItsRoomBack(t *testing.T) {
	const packets, bytes = 1000, 3800
	s := shelf{dir: t.TempDir(), used: new(atomic.Int64)}
	defer s.clear()
	for id := range uint64(packets) {
		p := board.Packet{Data: make([]byte, bytes)}
		if p.First = id; !s.put(p, 1<<30) {
			t.Fatalf("packet %d was not shelved", id)
		}
		if err := s.cover(0, id, discarder{}); err != nil {
			t.Fatal(err)
		}
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(s.file.Fd()), &stat); err != nil || stat.Blocks*512 > packets*bytes/10 {
		t.Errorf("one packet takes %d bytes of the disk, %v", stat.Blocks*512, err)
	}
}
