package feed

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
)

// shelf keeps on disk the packets of one connection for which memory has no room until their marks come. They cannot be
// spilled, since only a mark says which block they are in. Its file has no name and is never synced: the feeder has not
// been told that these packets are taken, and sends them again after any break.
type shelf struct {
	dir     string
	used    *atomic.Int64 // the bytes on all the readout's shelves
	file    *os.File      // nil while it is empty
	end     int64
	packets []shelved // in the order of arrival
}

type shelved struct {
	board.Packet // without its data
	at, bytes    int64
}

// put shelves a packet, and reports whether it could. All shelves together may take so much room.
func (s *shelf) put(p board.Packet, room int64) bool {
	bytes := int64(len(p.Data))
	if s.used.Load()+bytes > room {
		return false
	}
	if err := s.write(p.Data); err != nil {
		slog.Warn("cannot keep a packet on disk until its mark comes", "error", err)
		return false
	}
	p.Data = nil
	s.packets, s.end = append(s.packets, shelved{p, s.end, bytes}), s.end+bytes
	s.used.Add(bytes)
	return true
}

func (s *shelf) write(data []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "unmarked"); err != nil {
			return err
		}
		err = os.Remove(s.file.Name())
	}
	_, failed := s.file.WriteAt(data, s.end)
	return errors.Join(err, failed)
}

// cover packs the packets that begin below id, given the ID after those that its lane has. A packet that begins later is a
// stray if one of those follows it, and is dropped. A repeat shows no such thing.
func (s *shelf) cover(reached, id uint64, to packer) error {
	due := func(p shelved) bool { return p.First < id && p.End > reached }
	for len(s.packets) > 0 && (s.packets[0].First < id || slices.ContainsFunc(s.packets[:min(len(s.packets), windowPackets)], due)) {
		p := s.packets[0]
		if p.First < id {
			reached = max(reached, p.End)
			if err := to.pack(p.Packet, func(data []byte) error { return s.read(data, p.at) }); err != nil {
				return err
			}
		}
		// The hole begins at 0, since only the disk's blocks that lie wholly within it are freed.
		_ = unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, p.at+p.bytes) // otherwise the room returns with the file
		s.used.Add(-p.bytes)
		if s.packets = s.packets[1:]; len(s.packets) == 0 {
			s.clear()
		}
	}
	return nil
}

// read's error ends the connection, so the feeder sends the packets again.
func (s *shelf) read(data []byte, at int64) error {
	_, err := s.file.ReadAt(data, at)
	if err != nil {
		slog.Warn("cannot read a packet that waited on disk for its mark", "error", err)
	}
	return err
}

func (s *shelf) clear() {
	for _, p := range s.packets {
		s.used.Add(-p.bytes)
	}
	if s.file != nil {
		_ = s.file.Close() // nothing in it is needed
	}
	s.file, s.end, s.packets = nil, 0, nil
}
