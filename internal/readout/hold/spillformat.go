package hold

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/hold/book"
)

// A spill file is a row of spill records, one for each batch. Each starts at a
// multiple of 512 bytes, with zeros between them, so that a reader can find the
// next one after damage. Little endian:
//
//	| "KSPL" | version u32 | run u32 | events u32 | first ID u64 |
//	| data bytes u32 | CRC-32C of the body u32 | CRC-32C of the 32 bytes before u32 |
//	body: | for each event, the data bytes up to its end u32 | data |
const (
	spillMagic       = "KSPL"
	spillVersion     = 1
	spillHeaderBytes = 36
	spillAlign       = 512
	spillName        = "%d.spill"
	// maxBatchBytes is a batch that was almost full before it took the largest record.
	maxBatchBytes = batchBytes + event.MaxEventBytes
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("damaged spill record")
)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func roundUp(n, to int) int { return (n + to - 1) / to * to }

func spillPath(dir string, file uint64) string {
	return filepath.Join(dir, fmt.Sprintf(spillName, file))
}

func spillRecordBytes(events uint64, dataBytes int) int {
	return spillHeaderBytes + 4*int(events) + dataBytes
}

// pad appends zeros up to a multiple of to.
func pad(dst []byte, to int) []byte {
	return append(dst, make([]byte, roundUp(len(dst), to)-len(dst))...)
}

func appendSpillRecord(dst []byte, run uint32, b *book.Batch, m *Memory) []byte {
	start := len(dst)
	dst = le.AppendUint32(le.AppendUint32(append(dst, spillMagic...), spillVersion), run)
	dst = le.AppendUint64(le.AppendUint32(dst, uint32(b.Len())), b.First)
	dst = le.AppendUint64(le.AppendUint32(dst, uint32(b.Bytes())), 0)
	for _, e := range b.Events {
		dst = le.AppendUint32(dst, e.End)
	}
	for _, s := range b.Spans {
		dst = append(dst, m.slice(s)...)
	}
	record := dst[start:]
	le.PutUint32(record[28:], checksum(record[spillHeaderBytes:]))
	le.PutUint32(record[32:], checksum(record[:32]))
	return dst
}

// parseSpillHeader returns the IDs of a spill record of this run, and its length.
func parseSpillHeader(header []byte, run uint32) (ids.Range, int, error) {
	if len(header) < spillHeaderBytes || string(header[:4]) != spillMagic || le.Uint32(header[32:]) != checksum(header[:32]) {
		return ids.Range{}, 0, errDamaged
	}
	if version := le.Uint32(header[4:]); version != spillVersion {
		return ids.Range{}, 0, fmt.Errorf("spill format %d: this program reads only %d", version, spillVersion)
	}
	first, dataBytes := le.Uint64(header[16:]), le.Uint32(header[24:])
	r := ids.Range{First: first, End: first + uint64(le.Uint32(header[12:]))}
	if le.Uint32(header[8:]) != run || r.Empty() || r.Len() > batchEvents || dataBytes > maxBatchBytes {
		return ids.Range{}, 0, errDamaged
	}
	return r, spillRecordBytes(r.Len(), int(dataBytes)), nil
}

// parseSpillRecord verifies that record is exactly the spill record of want.
func parseSpillRecord(record []byte, run uint32, want ids.Range) ([]book.Event, []byte, error) {
	r, bytes, err := parseSpillHeader(record, run)
	if err != nil || r != want || bytes != len(record) || le.Uint32(record[28:]) != checksum(record[spillHeaderBytes:]) {
		return nil, nil, errDamaged
	}
	events, data := make([]book.Event, r.Len()), record[spillRecordBytes(r.Len(), 0):]
	var at uint32
	for i := range events {
		end := le.Uint32(record[spillHeaderBytes+4*i:])
		if end < at || int(end) > len(data) {
			return nil, nil, errDamaged
		}
		events[i].End, at = end, end
	}
	return events, data, nil
}

// readSpillRecord returns errDamaged if the bytes are gone for good. Other
// errors, such as a lack of descriptors, say nothing about them.
func readSpillRecord(dir string, run uint32, b *book.Batch, buffer []byte) ([]book.Event, []byte, error) {
	f, err := os.Open(spillPath(dir, b.Place.File))
	if err == nil {
		_, err = f.ReadAt(buffer, b.Place.At)
		_ = f.Close() // only read
	}
	switch {
	case gone(err):
		return nil, nil, errDamaged
	case err != nil:
		return nil, nil, err
	}
	return parseSpillRecord(buffer, run, b.Range)
}

func gone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

// scanSpill lists the batches in one file by their headers. Bodies are checked
// when they are read, so a restart does not wait for gigabytes.
func scanSpill(f io.ReaderAt, size int64, run uint32, file uint64) ([]*book.Batch, error) {
	var found []*book.Batch
	header := make([]byte, spillHeaderBytes)
	for at := int64(0); at+spillHeaderBytes <= size; {
		var r ids.Range
		var bytes int
		_, err := f.ReadAt(header, at)
		if err == nil {
			r, bytes, err = parseSpillHeader(header, run)
		}
		switch {
		case errors.Is(err, errDamaged) || gone(err) || err == nil && at+int64(bytes) > size:
			at += spillAlign
		case err != nil:
			return nil, err
		default:
			found = append(found, &book.Batch{Range: r, Place: book.Place{File: file, At: at, Bytes: int64(bytes)}})
			at += int64(roundUp(bytes, spillAlign))
		}
	}
	return found, nil
}

// recoverSpill enters the spill files of dir in files, and returns their batches
// sorted and disjoint.
func recoverSpill(dir string, run uint32, files *spillFiles) ([]*book.Batch, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !absent(err) {
		return nil, err
	}
	var found []*book.Batch
	for _, entry := range entries {
		var file uint64
		if _, err := fmt.Sscanf(entry.Name(), spillName, &file); err != nil || file == 0 || spillPath("", file) != entry.Name() {
			continue
		}
		batches, size, err := scanSpillFile(spillPath(dir, file), run, file)
		if err != nil {
			return nil, err
		}
		files.grow(file, size)
		found = append(found, batches...)
	}
	// A batch is written again after a failed write, so its last copy is the good one.
	slices.SortFunc(found, func(a, b *book.Batch) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Place.File, a.Place.File))
	})
	var kept []*book.Batch
	for _, b := range found {
		if len(kept) == 0 || b.First >= kept[len(kept)-1].End {
			files.keep(b.Place.File)
			kept = append(kept, b)
		}
	}
	if len(kept) > 0 {
		slog.Info("recovered the spill", "run", run, "batches", len(kept), "bytes", files.bytes)
	}
	return kept, nil
}

func scanSpillFile(path string, run uint32, file uint64) ([]*book.Batch, int64, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer func() { _ = f.Close() }() // only read
	info, err := f.Stat()
	if err != nil {
		return nil, 0, err
	}
	batches, err := scanSpill(f, info.Size(), run, file)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return batches, info.Size(), err
}
