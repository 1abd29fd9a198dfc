package storewire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

var (
	read = Request{Op: Read, Segment: segment.ID{Kind: segment.Archive, Name: 9, Bytes: 5000}, Offset: 1000, Length: 4000, Life: time.Second}
	ack  = Reply{Fill: 0.5, Bytes: 77, Room: 1 << 33}
)

func over(b []byte) *Conn { return &Conn{Stream: bytes.NewBuffer(b)} }

func TestMessagesKeepTheirLayout(t *testing.T) {
	const request = "4b535401" + "03020000" + "0900000000000000" + "8813000000000000" + "e803000000000000" + "a00f0000" + "e8030000"
	const reply = "00000000" + "0000003f" + "4d00000000000000" + "0000000002000000"
	c := over(nil)
	if got := hex.EncodeToString(read.Append(nil)[:RequestBytes-4]) + hex.EncodeToString(ack.Append(nil)[:ReplyBytes-4]); got != request+reply {
		t.Errorf("encoded as %s", got)
	}
	if err := errors.Join(c.SendRequest(read), c.SendReply(ack), c.SendReply(Reply{Status: Full})); err != nil {
		t.Fatal(err)
	}
	if got, err := c.Request(); got != read || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := c.Reply(); got != ack || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := c.Reply(); !errors.Is(err, Full) {
		t.Errorf("got %v", err)
	}
}

func TestRequestsOutOfBoundsAreRefused(t *testing.T) {
	huge := segment.ID{Bytes: 1 << 40}
	for _, r := range []Request{
		{}, {Op: 9}, {Op: Put, Segment: segment.ID{Kind: 200}},
		{Op: Append}, {Op: Append, Life: time.Second, Segment: segment.ID{Kind: segment.Archive}},
		{Op: Read, Segment: huge, Length: MaxReadBytes + 1}, {Op: Read, Segment: huge, Offset: -1},
		{Op: Read, Segment: huge, Offset: 1<<63 - 1, Length: 2},
	} {
		if _, err := over(r.Append(nil)).Request(); !errors.Is(err, ErrMalformed) {
			t.Errorf("%+v gave %v", r, err)
		}
	}
}

// FuzzMessages adds a good checksum, to get past it.
func FuzzMessages(f *testing.F) {
	f.Add(read.Append(nil)[:RequestBytes-4])
	f.Add(ack.Append(nil)[:ReplyBytes-4])
	f.Fuzz(func(t *testing.T, b []byte) {
		b = le.AppendUint32(bytes.Clone(b), crc32.Checksum(b, castagnoli))
		if r, err := over(b).Request(); err == nil && r.Op == Read && (r.Length > MaxReadBytes || r.Offset < 0 || r.Offset > r.Segment.Bytes) {
			t.Fatalf("passed %+v", r)
		}
		if r, err := over(b).Reply(); err == nil && !bytes.HasPrefix(b, r.Append(nil)) {
			t.Fatalf("%x read as %+v", b, r)
		}
	})
}
