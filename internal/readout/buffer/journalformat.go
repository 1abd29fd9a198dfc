package buffer

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk"
)

// The journal is a sequence of entries. Each has the whole state, except for the block boundaries that earlier entries
// gave. Since version 2, zeros may follow an entry. Numbers are little endian:
//
//	| "KHLD" | version u32 | body bytes u32 | body | CRC-32C of all before it in the entry u32 |
//	body: | run u32 | flags u32: 1 started, 2 ended | next ID u64 | beam time in ns u64 |
//	      | boundaries kept from earlier entries u64 | new boundaries u32 | each u64 | released IDs, as ids.Set |
//	      | only in version 3: changes of mask known u32 | changes of menu known u32 | told until ID u64 |
//
// Reading stops at the first entry that is torn or damaged, which leaves a state
// that was true a little earlier.
const (
	journalName       = "journal"
	journalMagic      = "KHLD"
	journalVersion    = 3
	journalToldBytes  = 16
	journalHeadBytes  = 12
	journalFixedBytes = 36

	flagStarted, flagEnded = 1, 2
)

// checkpoint is what a buffer knows beside its spill.
type checkpoint struct {
	marks    eventindex.Marks
	released ids.Set
	// told is nil while the site's version does not allow it, and the entry then has version 2.
	told *eventindex.Told
}

// appendEntry encodes c for a journal that has its first kept boundaries already.
func appendEntry(dst []byte, fill ids.Fill, c checkpoint, kept int) []byte {
	var flags uint32
	if c.marks.Head.Started {
		flags |= flagStarted
	}
	if c.marks.Head.Ended {
		flags |= flagEnded
	}
	body := le.AppendUint32(le.AppendUint32(nil, uint32(fill)), flags)
	body = le.AppendUint64(le.AppendUint64(body, c.marks.Head.NextID), uint64(c.marks.Head.BeamNs))
	body = le.AppendUint32(le.AppendUint64(body, uint64(kept)), uint32(len(c.marks.Boundaries)-kept))
	for _, id := range c.marks.Boundaries[kept:] {
		body = le.AppendUint64(body, id)
	}
	body = c.released.Append(body)
	version := uint32(2)
	if t := c.told; t != nil {
		version, body = journalVersion, le.AppendUint64(le.AppendUint32(le.AppendUint32(body, t.Masks), t.Menus), t.Until)
	}

	start := len(dst)
	dst = le.AppendUint32(le.AppendUint32(append(dst, journalMagic...), version), uint32(len(body)))
	dst = append(dst, body...)
	return le.AppendUint32(dst, checksum(dst[start:]))
}

// parseJournal returns the state after the last good entry, and what follows that entry.
func parseJournal(data []byte, fill ids.Fill) (c checkpoint, rest []byte, err error) {
	for len(data) >= journalHeadBytes+4 && string(data[:4]) == journalMagic {
		end := journalHeadBytes + int(le.Uint32(data[8:]))
		if end+4 > len(data) || le.Uint32(data[end:]) != checksum(data[:end]) {
			break
		}
		if version := le.Uint32(data[4:]); version == 0 || version > journalVersion {
			return c, data, fmt.Errorf("journal format %d: this program reads up to %d", version, journalVersion)
		}
		if err := c.apply(data[journalHeadBytes:end], fill); err != nil {
			return c, data, err
		}
		data = bytes.TrimLeft(data[end+4:], "\x00")
	}
	return c, data, nil
}

func (c *checkpoint) apply(body []byte, fill ids.Fill) error {
	malformed := errors.New("malformed journal entry")
	if len(body) < journalFixedBytes {
		return malformed
	}
	if other := le.Uint32(body); ids.Fill(other) != fill {
		return fmt.Errorf("the journal is of run %d", other)
	}
	flags, kept, added := le.Uint32(body[4:]), le.Uint64(body[24:]), int(le.Uint32(body[32:]))
	if kept > uint64(len(c.marks.Boundaries)) || added > (len(body)-journalFixedBytes)/8 || flags != 0 && kept+uint64(added) == 0 {
		return malformed
	}
	released, rest, err := ids.Decode(body[journalFixedBytes+8*added:])
	if err != nil || len(rest) != 0 && len(rest) != journalToldBytes {
		return malformed
	}
	if c.told = nil; len(rest) > 0 {
		c.told = &eventindex.Told{Masks: le.Uint32(rest), Menus: le.Uint32(rest[4:]), Until: le.Uint64(rest[8:])}
	}
	c.released, c.marks.Boundaries = released, c.marks.Boundaries[:kept]
	for i := range added {
		c.marks.Boundaries = append(c.marks.Boundaries, le.Uint64(body[journalFixedBytes+8*i:]))
	}
	c.marks.Head = Head{NextID: le.Uint64(body[8:]), BeamNs: int64(le.Uint64(body[16:])), Started: flags&flagStarted != 0, Ended: flags&flagEnded != 0}
	return nil
}

func readJournal(d disk.FS, dir string, fill ids.Fill) (checkpoint, error) {
	path := filepath.Join(dir, journalName)
	data, err := readAll(d, path)
	if err != nil && !gone(err) {
		return checkpoint{}, err
	}
	c, rest, err := parseJournal(data, fill)
	if err != nil {
		return checkpoint{}, fmt.Errorf("%s: %w", path, err)
	}
	if len(rest) > 0 {
		slog.Warn("the journal's end is torn or damaged; resuming from before it", "path", path, "bytes", len(rest))
	}
	return c, nil
}

// readAll returns as much of a file as can be read.
func readAll(d disk.FS, path string) (data []byte, err error) {
	f, err := d.Open(path, disk.Cache)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }() // only read
	for block := disk.Aligned(disk.BlockBytes); err == nil; {
		var n int
		n, err = f.ReadAt(block, int64(len(data)))
		data = append(data, block[:n]...)
	}
	return data, err
}
