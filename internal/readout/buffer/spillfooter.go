package buffer

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk"
)

// A spill file that was closed with all of its records synced may end in a footer, which lists them. A restart then reads
// only that, so it takes the rings in time however large the spill is. A file without a sound footer is scanned.
// The footer fills whole disk blocks, and ends with the trailer. Little endian:
//
//	entry:   | first ID u64 | place u64 | events u32 | bytes u32 |
//	trailer: | "KSPX" | version u32 | run u32 | entries u32 | CRC-32C of the footer up to here u32 |
const (
	footerMagic   = "KSPX"
	footerVersion = 1
	entryBytes    = 24
	trailerBytes  = 20
	// leastListed is the fewest records for which a footer is worth its disk block.
	leastListed = 32
)

func footerBytes(entries int) int { return disk.RoundUp(entries*entryBytes + trailerBytes) }

// encodeFooter returns the footer, in aligned memory.
func encodeFooter(fill ids.Fill, records []eventindex.Batch) []byte {
	footer := disk.Aligned(footerBytes(len(records)))
	dst := footer[:0]
	for _, b := range records {
		dst = le.AppendUint64(le.AppendUint64(dst, b.First), uint64(b.Place.At))
		dst = le.AppendUint32(le.AppendUint32(dst, uint32(b.Len())), uint32(b.Place.Bytes))
	}
	dst = le.AppendUint32(append(footer[:len(footer)-trailerBytes], footerMagic...), footerVersion)
	dst = le.AppendUint32(le.AppendUint32(dst, uint32(fill)), uint32(len(records)))
	return le.AppendUint32(dst, checksum(dst))
}

// readFooter lists a file's batches, or returns nil if it has no sound footer.
func readFooter(f disk.File, size int64, fill ids.Fill, file uint64) (found []*eventindex.Batch) {
	tail := func(bytes int) []byte {
		if int64(bytes) > size || size%disk.BlockBytes != 0 {
			return nil
		}
		read, _ := disk.ReadSpan(f, disk.Aligned(bytes), size-int64(bytes), bytes) // the scan meets any error again
		return read
	}
	last := tail(disk.BlockBytes)
	if last == nil {
		return nil
	}
	trailer := last[len(last)-trailerBytes:]
	if string(trailer[:4]) != footerMagic || le.Uint32(trailer[4:]) != footerVersion || ids.Fill(le.Uint32(trailer[8:])) != fill {
		return nil
	}
	entries := int(le.Uint32(trailer[12:]))
	footer := tail(footerBytes(entries))
	if footer == nil || le.Uint32(trailer[16:]) != checksum(footer[:len(footer)-4]) {
		return nil
	}
	for i := range entries {
		entry := footer[i*entryBytes:]
		first := le.Uint64(entry)
		found = append(found, &eventindex.Batch{
			Range: ids.Range{First: first, End: first + uint64(le.Uint32(entry[16:]))},
			Place: eventindex.Place{File: file, At: int64(le.Uint64(entry[8:])), Bytes: int64(le.Uint32(entry[20:]))},
		})
	}
	return found
}
