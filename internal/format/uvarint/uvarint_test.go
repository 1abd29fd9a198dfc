package uvarint

import (
	"bytes"
	"testing"
)

func TestABadNumberReadsAsZeroAndIsRemembered(t *testing.T) {
	for name, c := range map[string]struct {
		src  []byte
		read func(*Reader) uint64
		want uint64
		bad  bool
	}{
		"at the limit":      {src: []byte{0xAC, 2}, read: func(r *Reader) uint64 { return r.UpTo(300) }, want: 300},
		"past the limit":    {src: []byte{0xAC, 2}, read: func(r *Reader) uint64 { return r.UpTo(299) }, bad: true},
		"nothing left":      {read: (*Reader).Number, bad: true},
		"cut short":         {src: []byte{0x80}, read: (*Reader).Number, bad: true},
		"over 64 bits":      {src: append(bytes.Repeat([]byte{0xFF}, 9), 2), read: (*Reader).Number, bad: true},
		"a list that fits":  {src: []byte{2, 0, 0}, read: (*Reader).Length, want: 2},
		"a list too long":   {src: []byte{9, 0, 0}, read: (*Reader).Length, bad: true},
		"good after a miss": {src: []byte{7}, read: func(r *Reader) uint64 { return r.UpTo(1) + r.Number() }, want: 7, bad: true},
	} {
		r := Reader{Rest: c.src}
		if got := c.read(&r); got != c.want || r.Bad != c.bad {
			t.Errorf("%s: read %d with Bad %v, want %d with %v", name, got, r.Bad, c.want, c.bad)
		}
	}
}

func TestAByteStringIsReadWholeOrNotAtAll(t *testing.T) {
	whole := AppendBytes(nil, "muons")
	for length := range len(whole) + 1 {
		r := Reader{Rest: whole[:length]}
		got, fits := r.Bytes(), length == len(whole)
		if r.Bad == fits || fits && (string(got) != "muons" || len(r.Rest) > 0) || !fits && got != nil {
			t.Errorf("from %d of %d bytes, read %q with Bad %v", length, len(whole), got, r.Bad)
		}
	}
}
