package feed

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

// shelf keeps on disk the packets of one connection for which memory has no room until their marks come. They cannot be
// spilled, since only a mark says which block they are in. Its file has no name and is never synced: the feeder has not
// been told that these packets are taken, and sends them again after any break.
type shelf struct {
	dir     string
	used    *atomic.Int64 // the bytes on all the readout's shelves
	file    *os.File      // that takes the next packet; nil while it is empty
	end     int64
	packets []shelved // in the order of arrival
}

type shelved struct {
	board.Packet // without its data
	file         *os.File
	at, bytes    int64
}

// put shelves a packet, and reports whether it could. All shelves together may take so much room.
func (s *shelf) put(p board.Packet, room int64) bool {
	bytes := int64(len(p.Data))
	if s.used.Load()+bytes > room {
		return false
	}
	if s.end > room && len(s.packets) > 0 { // a shelf that never empties would reach the file system's limit for one file
		s.file, s.end = nil, 0
	}
	if err := s.write(p.Data); err != nil {
		slog.Warn("cannot keep a packet on disk until its mark comes", "error", err)
		return false
	}
	p.Data = nil
	s.packets, s.end = append(s.packets, shelved{p, s.file, s.end, bytes}), s.end+bytes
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
	for len(s.packets) > 0 && (s.packets[0].First < id || slices.ContainsFunc(s.packets[:min(len(s.packets), merge.WindowPackets)], due)) {
		p := s.packets[0]
		if p.First < id {
			reached = max(reached, p.End)
			if err := to.pack(p.Packet, func(data []byte) error { return p.read(data) }); err != nil {
				return err
			}
		}
		// The hole begins at 0, since only the disk's blocks that lie wholly within it are freed.
		_ = unix.Fallocate(int(p.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, p.at+p.bytes) // otherwise the room returns with the file
		if s.drop(); len(s.packets) == 0 {
			s.clear()
		}
	}
	return nil
}

// read's error ends the connection, so the feeder sends the packets again.
func (p shelved) read(data []byte) error {
	_, err := p.file.ReadAt(data, p.at)
	if err != nil {
		slog.Warn("cannot read a packet that waited on disk for its mark", "error", err)
	}
	return err
}

// drop forgets the first packet, and closes an earlier file with its last one.
func (s *shelf) drop() {
	p := s.packets[0]
	s.used.Add(-p.bytes)
	if s.packets = s.packets[1:]; p.file != s.file && (len(s.packets) == 0 || s.packets[0].file != p.file) {
		_ = p.file.Close() // nothing in it is needed
	}
}

func (s *shelf) clear() {
	for len(s.packets) > 0 {
		s.drop()
	}
	if s.file != nil {
		_ = s.file.Close() // nothing in it is needed
	}
	s.file, s.end, s.packets = nil, 0, nil
}
