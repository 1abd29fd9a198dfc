package buffer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk"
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
	// maxBatchBytes is the largest possible batch: one that was almost full before it took the largest record.
	maxBatchBytes = eventindex.BatchBytes + event.MaxEventBytes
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

func appendSpillRecord(dst []byte, fill ids.Fill, b *eventindex.Batch) []byte {
	start := len(dst)
	dst = le.AppendUint32(le.AppendUint32(append(dst, spillMagic...), spillVersion), uint32(fill))
	dst = le.AppendUint64(le.AppendUint32(dst, uint32(b.Len())), b.First)
	dst = le.AppendUint64(le.AppendUint32(dst, uint32(b.Bytes())), 0)
	for id := b.First; id < b.End; id++ {
		dst = le.AppendUint32(dst, uint32(b.BytesBefore(id+1)))
	}
	for _, piece := range appendRecords(nil, make([]uint32, b.Len()), b.Parts, 0) {
		for ring.Guard(func() { dst = append(dst, piece...) }) != nil { // its ring has shrunk, and now reads as zeros
		}
	}
	record := dst[start:]
	le.PutUint32(record[28:], checksum(record[spillHeaderBytes:]))
	le.PutUint32(record[32:], checksum(record[:32]))
	return dst
}

// parseSpillHeader returns the IDs of a spill record of this fill, and its length.
func parseSpillHeader(header []byte, fill ids.Fill) (ids.Range, int, error) {
	if len(header) < spillHeaderBytes || string(header[:4]) != spillMagic || le.Uint32(header[32:]) != checksum(header[:32]) {
		return ids.Range{}, 0, errDamaged
	}
	if version := le.Uint32(header[4:]); version != spillVersion {
		return ids.Range{}, 0, fmt.Errorf("spill format %d: this program reads only %d", version, spillVersion)
	}
	first, dataBytes := le.Uint64(header[16:]), le.Uint32(header[24:])
	r := ids.Range{First: first, End: first + uint64(le.Uint32(header[12:]))}
	if ids.Fill(le.Uint32(header[8:])) != fill || r.Empty() || r.Len() > eventindex.MaxBatchEvents || dataBytes > maxBatchBytes {
		return ids.Range{}, 0, errDamaged
	}
	return r, spillRecordBytes(r.Len(), int(dataBytes)), nil
}

// parseSpillRecord verifies that record is exactly a spill record that ends with the events in want, and returns those.
func parseSpillRecord(record []byte, fill ids.Fill, want ids.Range) (eventindex.Part, error) {
	r, bytes, err := parseSpillHeader(record, fill)
	if err != nil || r.First > want.First || r.End != want.End || bytes != len(record) || le.Uint32(record[28:]) != checksum(record[spillHeaderBytes:]) {
		return eventindex.Part{}, errDamaged
	}
	p := eventindex.Part{Offsets: make([]uint32, r.Len()+1), Data: record[spillRecordBytes(r.Len(), 0):]}
	for i := range int(r.Len()) {
		end := le.Uint32(record[spillHeaderBytes+4*i:])
		if end < p.Offsets[i] || int(end) > len(p.Data) {
			return eventindex.Part{}, errDamaged
		}
		p.Offsets[i+1] = end
	}
	p.Offsets = p.Offsets[want.First-r.First:]
	return p, nil
}

// spillReadBytes is the aligned memory that reading a batch takes.
func spillReadBytes(b *eventindex.Batch) int {
	if !b.Spilled() {
		return 0
	}
	return disk.RoundUp(int(b.Place.At%disk.BlockBytes + b.Place.Bytes))
}

// readSpillRecord reads a spilled batch. It returns errDamaged if the bytes are gone for good. Other errors, such as a
// lack of descriptors, may pass.
func readSpillRecord(d disk.FS, dir string, fill ids.Fill, b *eventindex.Batch, buffer []byte) (eventindex.Part, error) {
	f, err := d.Open(spillPath(dir, b.Place.File), disk.Cache)
	if err == nil {
		buffer, err = disk.ReadSpan(f, buffer, b.Place.At, int(b.Place.Bytes))
		_ = f.Close() // only read
	}
	switch {
	case gone(err):
		return eventindex.Part{}, errDamaged
	case err != nil:
		return eventindex.Part{}, err
	}
	return parseSpillRecord(buffer, fill, b.Range)
}

func gone(err error) bool {
	return absent(err) || errors.Is(err, io.EOF) || disk.Damaged(err)
}

// scanBytes is how much a scan reads at once.
const scanBytes = 1 << 20

// headerReader reads the headers of a file's records in order, with one read for many small records.
type headerReader struct {
	disk.File
	memory   []byte
	from, to int64 // the span of the file that the last large read was for
	failed   bool
}

func (h *headerReader) read(at int64) ([]byte, error) {
	if at >= h.to {
		h.from = at - at%disk.BlockBytes
		h.to = h.from + int64(len(h.memory))
		_, err := disk.ReadSpan(h.File, h.memory, h.from, len(h.memory))
		h.failed = err != nil
	}
	if h.failed { // a bad sector must cost only its own records
		return disk.ReadSpan(h.File, h.memory, at, spillHeaderBytes)
	}
	return h.memory[at-h.from:][:spillHeaderBytes], nil
}

// scanSpill lists the batches in one file by their headers. Bodies are checked
// when they are read, so a restart does not wait for gigabytes.
func scanSpill(f disk.File, size int64, fill ids.Fill, file uint64) ([]*eventindex.Batch, error) {
	var found []*eventindex.Batch
	headers := headerReader{File: f, memory: disk.Aligned(int(min(size, scanBytes)))}
	for at := int64(0); at+spillHeaderBytes <= size; {
		var r ids.Range
		var bytes int
		header, err := headers.read(at)
		if err == nil {
			r, bytes, err = parseSpillHeader(header, fill)
		}
		switch {
		case errors.Is(err, errDamaged) || gone(err) || err == nil && at+int64(bytes) > size:
			at += spillAlign
		case err != nil:
			return nil, err
		default:
			found = append(found, &eventindex.Batch{Range: r, Place: eventindex.Place{File: file, At: at, Bytes: int64(bytes)}})
			at += int64(roundUp(bytes, spillAlign))
		}
	}
	return found, nil
}

// recoverSpill enters the spill files of dir in files, and returns their batches
// sorted and disjoint.
func recoverSpill(d disk.FS, dir string, fill ids.Fill, files *spillFiles) ([]*eventindex.Batch, error) {
	entries, err := d.List(dir)
	if err != nil && !absent(err) {
		return nil, err
	}
	var found []*eventindex.Batch
	whole := map[uint64]bool{} // the files that were synced to their end
	for _, entry := range entries {
		var file uint64
		if _, err := fmt.Sscanf(entry.Name, spillName, &file); err != nil || file == 0 || spillPath("", file) != entry.Name {
			continue
		}
		batches, listed, err := scanSpillFile(d, spillPath(dir, file), entry.Bytes, fill, file)
		if err != nil {
			return nil, err
		}
		files.grow(file, entry.Bytes)
		found, whole[file] = append(found, batches...), whole[file] || listed
		whole[file-1] = whole[file-1] || len(batches) > 0
	}
	// Only a file's last write can be torn, and not even that if it has a footer or the file with the next number has records (see
	// spillFiles.doubt). Records that a torn write damaged are left out, so that a feeder can send them again.
	files.doubt()
	found = slices.DeleteFunc(found, func(b *eventindex.Batch) bool {
		if whole[b.Place.File] || files.byNumber[b.Place.File].bytes-b.Place.At > groupBytes {
			return false
		}
		_, err := readSpillRecord(d, dir, fill, b, disk.Aligned(spillReadBytes(b)))
		return errors.Is(err, errDamaged)
	})
	// A batch is written again after a failed write, so its last copy is the good one. Records also overlap where a
	// process had released one and cut its batches elsewhere, and the later one then keeps what it alone has.
	slices.SortFunc(found, func(a, b *eventindex.Batch) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Place.File, a.Place.File))
	})
	var kept []*eventindex.Batch
	for _, b := range found {
		if len(kept) > 0 {
			b.First = max(b.First, kept[len(kept)-1].End)
		}
		if b.First < b.End {
			files.keep(b.Place.File)
			kept = append(kept, b)
		}
	}
	if len(kept) > 0 {
		slog.Info("recovered the spill", "run", fill, "batches", len(kept), "bytes", files.bytes)
	}
	return kept, nil
}

// scanSpillFile returns a file's batches, and whether its footer listed them.
func scanSpillFile(d disk.FS, path string, size int64, fill ids.Fill, file uint64) (batches []*eventindex.Batch, listed bool, err error) {
	f, err := d.Open(path, disk.Cache)
	if gone(err) {
		slog.Error("a spill file is damaged, and its events are lost unless they are sent again", "error", err)
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer func() { _ = f.Close() }() // only read
	if batches = readFooter(f, size, fill, file); batches != nil {
		return batches, true, nil
	}
	// The last process may have died before its sync. If this one fails, the bytes are still worth having.
	_ = f.Sync()
	if batches, err = scanSpill(f, size, fill, file); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return batches, false, err
}
