package segment

import (
	"encoding/binary"
	"io"
)

// WriteTo writes the segment's file, with each record verified and taken from whichever copy has it intact.
func (r *Reader) WriteTo(w io.Writer) (int64, error) {
	n, err := w.Write(AppendHeader(nil, r.ID.Kind, r.ID.Name))
	offset := int64(n)
	if err != nil {
		return offset, err
	}
	for record, err := range r.Records() {
		if err != nil {
			return offset, err
		}
		toggle(record, stamp(r.ID.Name, offset))
		n, err := w.Write(record)
		if offset += int64(n); err != nil {
			return offset, err
		}
	}
	return offset, nil
}

// WithoutEvents returns what a writer would send for a segment that has the same sheets,
// byte for byte, and no events.
func (r *Reader) WithoutEvents() (stream []byte, _ error) {
	rest, err := r.tail(sheetsRecord)
	if err != nil {
		return nil, err
	}
	for len(rest) > 0 {
		length, n := binary.Uvarint(rest)
		if n <= 0 || length > uint64(len(rest)-n) {
			return nil, r.malformed("list of sheets")
		}
		stream, rest = appendRecord(stream, sheetRecord, 0, rest[n:][:length]), rest[n+int(length):]
	}
	return stream, nil
}
