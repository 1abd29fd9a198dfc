package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"valmont.example/kestrel/internal/format/parcel"
)

// Builder turns a writer's records into the bytes of a segment's file, in place. Its output depends only on the
// records, and never on how the network split them up, so both copies of a segment are identical.
type Builder struct {
	// OnSheet, if set, is called for each parcel when it is whole.
	OnSheet func(*parcel.Sheet)
	// Admit may refuse a record before the builder takes any of it. It is given the most bytes by which the record will
	// lengthen the sealed segment. It may be nil.
	Admit func(bytes int, event bool) error

	kind  Kind
	name  uint64
	ended bool
	// hasSummaries means that no program can read the segment unless it knows of summaries, and so of their longer tails.
	hasSummaries bool

	offset    int64 // of the next byte to be fed
	committed int64 // the end of the last whole parcel

	record head   // the record being fed
	left   int    // of its payload
	sum    uint32 // of its payload so far
	sheet  []byte // its payload so far, if it is a sheet

	events     []byte // index entries of the parcel being fed
	eventCount uint64
	lastID     uint64

	sheets, index []byte // payloads of those two records, for the whole parcels
}

// NewBuilder starts a segment whose header has been written.
func NewBuilder(kind Kind, name uint64) *Builder {
	return &Builder{kind: kind, name: name, offset: HeaderBytes, committed: HeaderBytes}
}

// Feed verifies and stamps the next bytes of the writer's stream, and returns how many of them are ready for the file.
// It does not take an incomplete record head, which must be fed again, or anything from the writer's end mark on. After
// an error, the parcels before the bad record can still be sealed.
func (b *Builder) Feed(stream []byte) (int, error) {
	n := 0
	for !b.ended {
		if b.record.typ == 0 {
			if len(stream)-n < HeadBytes {
				break
			}
			if err := b.beginRecord(stream[n:]); err != nil || b.ended {
				return n, err
			}
			n += HeadBytes
		}
		n += b.takePayload(stream[n:])
		if b.left > 0 {
			break
		}
		if err := b.endRecord(); err != nil {
			return n, err
		}
	}
	return n, nil
}

func (b *Builder) beginRecord(stream []byte) error {
	h, ok := parseHead(stream, 0)
	switch {
	case !ok:
		return cmp.Or(checkType(stream, 0), b.refuse("bad record head"))
	case h.typ == trailerRecord && b.offset == b.committed:
		b.ended = true
		return nil
	case h.typ == sheetRecord && h.value != uint64(b.offset-b.committed):
		return b.refuse("a sheet that does not match the events before it")
	case !h.typ.isEvent() && h.typ != sheetRecord:
		return b.refuse("a record out of place")
	}
	if b.Admit != nil {
		if err := b.Admit(h.sealedBytes(), h.typ.isEvent()); err != nil {
			return err
		}
	}
	toggle(stream, stamp(b.name, b.offset))
	b.offset += HeadBytes
	b.record, b.left, b.sum, b.sheet = h, h.length, 0, b.sheet[:0]
	return nil
}

// sealedBytes bounds what a record adds to a file, with its share of the tail.
func (h head) sealedBytes() int {
	const entryBytes = 2 * binary.MaxVarintLen64
	if h.typ == sheetRecord {
		return h.recordBytes() + h.length + entryBytes
	}
	return h.recordBytes() + entryBytes
}

func (b *Builder) takePayload(stream []byte) int {
	part := stream[:min(b.left, len(stream))]
	b.sum = crc32.Update(b.sum, castagnoli, part)
	if b.record.typ == sheetRecord {
		b.sheet = append(b.sheet, part...)
	}
	b.left -= len(part)
	b.offset += int64(len(part))
	return len(part)
}

func (b *Builder) endRecord() error {
	h := b.record
	b.record = head{}
	b.hasSummaries = b.hasSummaries || h.typ == summaryRecord || h.typ == sheetRecord && parcel.HasSummaries(b.sheet)
	switch {
	case b.sum != h.sum:
		return b.refuse("wrong payload checksum")
	case b.tailIsFull():
		return b.refuse("too many sheets and events for one segment")
	case h.typ == sheetRecord:
		return b.commit()
	}
	b.events = binary.AppendUvarint(binary.AppendUvarint(b.events, h.value-b.lastID), uint64(h.length))
	b.eventCount++
	b.lastID = h.value
	return nil
}

func (b *Builder) tailIsFull() bool {
	const spare = 4 * binary.MaxVarintLen64
	sheets, index := len(b.sheets)+len(b.sheet), len(b.index)+len(b.events)
	if b.hasSummaries {
		return max(sheets, index) > maxTailBytes-spare
	}
	return sheets+index > MaxPayloadBytes-spare
}

// commit enters the parcel that has just become whole in the index.
func (b *Builder) commit() error {
	sheet, err := parcel.DecodeSheet(b.sheet)
	if errors.Is(err, ErrNewer) {
		return err
	} else if err != nil {
		return b.refuse(err.Error())
	}
	b.sheets = append(binary.AppendUvarint(b.sheets, uint64(len(b.sheet))), b.sheet...)
	for _, v := range [...]uint64{uint64(sheet.Fill), uint64(len(b.sheet)), b.eventCount} {
		b.index = binary.AppendUvarint(b.index, v)
	}
	b.index = append(b.index, b.events...)
	b.events, b.eventCount, b.lastID, b.committed = b.events[:0], 0, 0, b.offset
	if b.OnSheet != nil {
		b.OnSheet(&sheet)
	}
	return nil
}

func (b *Builder) refuse(cause string) error {
	return fmt.Errorf("%w: %s before byte %d", ErrDamaged, cause, b.offset)
}

// Ended reports whether the writer's end mark has come.
func (b *Builder) Ended() bool { return b.ended }

// Committed is the offset at which the last whole parcel ends.
func (b *Builder) Committed() int64 { return b.committed }

// ID is what the segment would be called if it were sealed now.
func (b *Builder) ID() ID {
	return ID{b.kind, b.name, b.committed + 3*HeadBytes + int64(len(b.sheets)+len(b.index))}
}

// Tail is the bytes that seal the segment. They belong at Committed.
func (b *Builder) Tail() []byte {
	tail := make([]byte, 0, b.ID().Bytes-b.committed)
	add := func(typ recordType, value uint64, payload []byte) {
		at := len(tail)
		tail = appendRecord(tail, typ, value, payload)
		toggle(tail[at:], stamp(b.name, b.committed+int64(at)))
	}
	add(sheetsRecord, 0, b.sheets)
	add(indexRecord, 0, b.index)
	add(trailerRecord, uint64(len(b.sheets))|uint64(len(b.index))<<32, nil)
	return tail
}
