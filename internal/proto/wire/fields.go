package wire

import (
	"encoding/binary"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/uvarint"
)

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendText(dst []byte, text string) []byte {
	return uvarint.AppendBytes(dst, text)
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// shareSteps is the precision with which a share from 0 to 1 is sent.
const shareSteps = 1 << 20

func share(of1 float64) uint64 { return uint64(of1 * shareSteps) }

// fields reads a body's uvarints, and remembers whether any was bad.
type fields struct{ uvarint.Reader }

func fieldsOf(body []byte) fields { return fields{uvarint.Reader{Rest: body}} }

func (f *fields) count() int { return int(f.UpTo(1<<31 - 1)) }

func (f *fields) flag() bool { return f.UpTo(1) == 1 }

func (f *fields) share() float64 { return float64(f.UpTo(shareSteps)) / shareSteps }

func (f *fields) duration() time.Duration { return time.Duration(f.UpTo(1<<63 - 1)) }

func (f *fields) text() string { return string(f.Bytes()) }

// slice reads a range of at most MaxDeadEvents IDs.
func (f *fields) slice() ids.Range {
	first := f.Number()
	r := ids.Range{First: first, End: first + f.UpTo(MaxDeadEvents)}
	f.Bad = f.Bad || r.End < first
	return r
}

func (f *fields) set() ids.Set { return f.setReusing(nil) }

func (f *fields) setReusing(spare ids.Set) ids.Set {
	s, rest, err := ids.DecodeReusing(f.Rest, spare)
	f.Rest, f.Bad = rest, f.Bad || err != nil
	return s
}

func (f *fields) err() error {
	if f.Bad {
		return ErrMalformed
	}
	return nil
}
