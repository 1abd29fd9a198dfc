package feed

import (
	"fmt"
	"os"
	"slices"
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

// shelfChecker is a packer that demands of each packet its ID's low byte.
type shelfChecker struct{ packer }

func (shelfChecker) pack(p board.Packet, read func([]byte) error) error {
	data := make([]byte, 1)
	if err := read(data); err != nil || data[0] != byte(p.First) {
		return fmt.Errorf("packet %d reads as %v: %w", p.First, data, err)
	}
	return nil
}

func TestAShelfThatNeverEmptiesDoesNotGrowInLength(t *testing.T) {
	const bytes, room, waiting = 100, 1000, 3
	s := shelf{dir: t.TempDir(), used: new(atomic.Int64)}
	files := map[*os.File]bool{}
	for id := range uint64(100) {
		p := board.Packet{Data: slices.Repeat([]byte{byte(id)}, bytes)}
		if p.First = id; !s.put(p, room) || s.end > room+bytes {
			t.Fatalf("packet %d was not shelved, or ends at %d", id, s.end)
		}
		files[s.file] = true
		must(t, s.cover(0, max(id, waiting)-waiting, shelfChecker{}))
	}
	s.clear()
	for file := range files {
		if file.Close() == nil || s.used.Load() != 0 {
			t.Errorf("a file was left open, or %d bytes are in use", s.used.Load())
		}
	}
}
