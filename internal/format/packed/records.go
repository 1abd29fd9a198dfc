package packed

import (
	"encoding/binary"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/uvarint"
)

// A readout's records are packed one after another. Their lengths travel apart, and an empty one takes no bytes.
//
//	records: | record ... | 0 u64 |
//	record:  | 1 u8 | run uvarint | event ID uvarint | beam time uvarint | fragment ... |
//	     or: | 0 u8 | the bytes as they are |
//
// The three numbers are each less that of the packed record before, so no record needs another's payload.
// The second form is for whatever is not a row of fragments with one identity.
const (
	plainRecord, packedRecord = 0, 1
	// mostGrowthBytes bounds what packing adds to a record.
	mostGrowthBytes = 1 + 3*binary.MaxVarintLen64
)

// Packer packs one readout's records of several events. The zero value is ready.
type Packer struct {
	out  []byte
	last identity
}

// Reset forgets the records so far, and keeps the memory.
func (p *Packer) Reset() { *p = Packer{out: p.out[:0]} }

// Add packs the next record, whatever its bytes are.
func (p *Packer) Add(record []byte) {
	if len(record) == 0 {
		return
	}
	p.out = slices.Grow(p.out, len(record)+mostGrowthBytes+slackBytes)
	if len(record) >= event.MinFragmentBytes {
		next := identityAt(record[len(record)-event.TailBytes:])
		out := binary.AppendUvarint(append(p.out, packedRecord), uint64(next.fill-p.last.fill))
		out = binary.AppendUvarint(binary.AppendUvarint(out, next.id-p.last.id), next.beamNs-p.last.beamNs)
		if n, ok := packFragments(out[len(out):cap(out)], record, next); ok {
			p.out, p.last = out[:len(out)+n], next
			return
		}
	}
	p.out = append(append(p.out, plainRecord), record...)
}

// Finish returns the packed records, which are valid until Reset.
func (p *Packer) Finish() []byte {
	p.out = le.AppendUint64(p.out, 0)
	return p.out
}

// MostBytes bounds the packed length of so many records, which have so many bytes together.
func MostBytes(records, bytes int) int { return bytes + records*mostGrowthBytes + slackBytes }

// Unpacker restores the records that a Packer was given.
type Unpacker struct {
	// Rest is the packed bytes that have not been used.
	Rest []byte
	last identity
}

// Next fills record, which must have the length of the next one.
func (u *Unpacker) Next(record []byte) error {
	switch {
	case len(record) == 0:
		return nil
	case len(u.Rest) > len(record) && u.Rest[0] == plainRecord:
		u.Rest = u.Rest[1+copy(record, u.Rest[1:]):]
		return nil
	case len(u.Rest) == 0 || u.Rest[0] != packedRecord:
		return ErrMalformed
	}
	in := uvarint.Reader{Rest: u.Rest[1:]}
	u.last.fill += ids.Fill(in.Number())
	u.last.id += in.Number()
	u.last.beamNs += in.Number()
	var ok bool
	if u.Rest, ok = unpackFragments(record, in.Rest, u.last); !ok || in.Bad {
		return ErrMalformed
	}
	return nil
}
