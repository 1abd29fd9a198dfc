// Package storewire is the messages between a store and its clients, on the data
// port and the TLS port alike. Both have a fixed size, little endian:
//
//	request: "KST" | version u8 | op u8 | kind u8 | 0 u16 | name u64 | bytes u64 | offset u64 | length u32 | life ms u32 | CRC-32C u32
//	a write: "KST" | version u8 | op u8 | kind u8 | 0 u16 | name u64 | ledger u64 | store u32 | rack u32 | length u32 | life ms u32 | CRC-32C u32
//	reply:   status u32 | fill f32 | bytes u64 | room u64 | CRC-32C u32
//
// Invariant: a store acknowledges only bytes that are synced to its disk. It vouches for nothing that it reads back, so
// the client verifies every record.
package storewire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/site"
)

const (
	magic = "KST"
	// Writes have a version of their own, so that no store takes one without checking its Addressee.
	readVersion, writeVersion = 1, 2

	// RequestBytes and ReplyBytes are the sizes on the wire.
	RequestBytes, ReplyBytes = 44, 28
	// MaxReadBytes bounds one Read.
	MaxReadBytes = 1 << 20
)

// Op is what a request asks for.
type Op uint8

const (
	// Append opens a buffer segment, if the store has room for Length bytes of
	// events. The first reply says that the file exists durably. The rest of the
	// connection is the writer's records, and a reply after each sync, whose Bytes
	// is how many of them are durable. The store seals the whole parcels when the
	// connection ends, or Life after the first byte, and then replies Ended. It waits beyond
	// Life only for a first parcel that is still arriving.
	Append Op = 1 + iota
	// Put opens a segment that is kept only if the writer's end mark comes. There
	// is a reply at once, whose Bytes is the disk's room outside its reserve, and
	// one after sealing, whose Bytes completes the ID.
	Put
	// Read asks for Length bytes at Offset of a sealed segment, which follow the
	// reply. They are as found on disk: the client verifies them.
	Read
	// Check says that a segment gave bad bytes. The store verifies it for itself.
	// There is no reply.
	Check
	// Copy is a Read for repair, which may use the share of the disk that is reserved for that. Only nodes may send it.
	Copy
	// Room asks only for a reply. Its Bytes is the size of the store's buffer, or 0 if the store takes no parcels now.
	// Only nodes may send it.
	Room
)

func (op Op) writes() bool { return op == Append || op == Put }

func (op Op) version() byte {
	if op.writes() {
		return writeVersion
	}
	return readVersion
}

// Addressee is the store that a write is meant for. A writer counts copies by store and rack, so any other store that
// it reaches at that address must refuse.
type Addressee struct {
	Store, Rack uint32
	Ledger      uint64 // a hash of its ID, or 0 if none is known
}

// AddresseeOf describes a store of a ledger, whose ID may be empty.
func AddresseeOf(store site.Node, ledger string) Addressee {
	a := Addressee{Store: uint32(store.Index), Rack: uint32(store.Rack)}
	if ledger != "" {
		a.Ledger = xxh3.HashString(ledger) | 1
	}
	return a
}

// Is reports whether this store is the one meant. An empty disk has no ledger yet, and takes writes of any.
func (a Addressee) Is(store site.Node, ledger string) bool {
	b := AddresseeOf(store, ledger)
	return a.Store == b.Store && (a.Rack == b.Rack || store.RackByTurn) && (a.Ledger == b.Ledger || a.Ledger == 0 || b.Ledger == 0)
}

// Request begins an exchange.
type Request struct {
	Op      Op
	To      Addressee  // only for Append and Put
	Segment segment.ID // without Bytes for Append and Put
	Offset  int64
	Length  int
	Life    time.Duration
}

// Status is a store's answer. Any but OK is also an error.
type Status uint32

// The answers.
const (
	OK Status = iota
	Full
	DiskFailed
	NotHere
	Refused
	BadData
	Ended
	Misdirected
)

var statusTexts = []string{"ok", "the store is full", "the store's disk failed", "the store has no such segment",
	"the store does not allow this request", "the store received damaged records", "the store has sealed the segment",
	"the store at this address has another number, rack or ledger"}

func (s Status) Error() string {
	if int(s) >= len(statusTexts) {
		return fmt.Sprintf("unknown store status %d", uint32(s))
	}
	return statusTexts[s]
}

// Reply answers a request, or acknowledges a sync.
type Reply struct {
	Status Status
	Fill   float32 // of the store's buffer, from 0 to 1
	Bytes  int64
	Room   int64 // the bytes of events that the store would take now
}

// ErrMalformed means that the peer does not speak this protocol.
var ErrMalformed = errors.New("malformed store message")

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// Append encodes the request onto dst.
func (r Request) Append(dst []byte) []byte {
	start := len(dst)
	dst = append(append(dst, magic...), r.Op.version(), byte(r.Op), byte(r.Segment.Kind), 0, 0)
	if dst = le.AppendUint64(dst, r.Segment.Name); r.Op.writes() {
		dst = le.AppendUint32(le.AppendUint32(le.AppendUint64(dst, r.To.Ledger), r.To.Store), r.To.Rack)
	} else {
		dst = le.AppendUint64(le.AppendUint64(dst, uint64(r.Segment.Bytes)), uint64(r.Offset))
	}
	dst = le.AppendUint32(le.AppendUint32(dst, uint32(r.Length)), uint32(r.Life.Milliseconds()))
	return le.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// Append encodes the reply onto dst.
func (r Reply) Append(dst []byte) []byte {
	start := len(dst)
	dst = le.AppendUint32(le.AppendUint32(dst, uint32(r.Status)), math.Float32bits(r.Fill))
	dst = le.AppendUint64(le.AppendUint64(dst, uint64(r.Bytes)), uint64(r.Room))
	return le.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// Conn reads and writes messages without allocating. One goroutine may receive
// while another sends.
type Conn struct {
	Stream  io.ReadWriter
	in, out [RequestBytes]byte
}

// SendRequest writes one request.
func (c *Conn) SendRequest(r Request) error {
	_, err := c.Stream.Write(r.Append(c.out[:0]))
	return err
}

// SendReply writes one reply.
func (c *Conn) SendReply(r Reply) error {
	_, err := c.Stream.Write(r.Append(c.out[:0]))
	return err
}

func (c *Conn) receive(size int) ([]byte, error) {
	b := c.in[:size]
	if _, err := io.ReadFull(c.Stream, b); err != nil {
		return nil, err
	}
	if end := size - crc32.Size; crc32.Checksum(b[:end], castagnoli) != le.Uint32(b[end:]) {
		return nil, fmt.Errorf("%w: wrong checksum", ErrMalformed)
	}
	return b, nil
}

// Request reads one request, whose numbers are all within bounds.
func (c *Conn) Request() (Request, error) {
	b, err := c.receive(RequestBytes)
	if err != nil {
		return Request{}, err
	}
	if version := Op(b[4]).version(); string(b[:len(magic)]) != magic || b[len(magic)] != version {
		return Request{}, fmt.Errorf("%w: it begins %q, and this store speaks %s version %d", ErrMalformed, b[:4], magic, version)
	}
	r := Request{
		Op:      Op(b[4]),
		Segment: segment.ID{Kind: segment.Kind(b[5]), Name: le.Uint64(b[8:]), Bytes: int64(le.Uint64(b[16:]))},
		Offset:  int64(le.Uint64(b[24:])),
		Length:  int(le.Uint32(b[32:])),
		Life:    time.Duration(le.Uint32(b[36:])) * time.Millisecond,
	}
	if r.Op.writes() {
		r.To, r.Segment.Bytes, r.Offset = Addressee{le.Uint32(b[24:]), le.Uint32(b[28:]), le.Uint64(b[16:])}, 0, 0
	}
	if !r.valid() {
		return Request{}, fmt.Errorf("%w: %+v is out of bounds", ErrMalformed, r)
	}
	return r, nil
}

func (r Request) valid() bool {
	if r.Op == Room {
		return true
	}
	if !r.Segment.Kind.Valid() || r.Segment.Bytes < 0 || r.Offset < 0 {
		return false
	}
	switch r.Op {
	case Append:
		return r.Segment.Kind == segment.Buffer && r.Life > 0
	case Read, Copy:
		return r.Length <= MaxReadBytes && r.Offset <= r.Segment.Bytes-int64(r.Length)
	}
	return r.Op == Put || r.Op == Check
}

// Reply reads one reply. If its Status is not OK, that is the error.
func (c *Conn) Reply() (Reply, error) {
	b, err := c.receive(ReplyBytes)
	if err != nil {
		return Reply{}, err
	}
	r := Reply{Status(le.Uint32(b)), math.Float32frombits(le.Uint32(b[4:])), int64(le.Uint64(b[8:])), int64(le.Uint64(b[16:]))}
	switch {
	case r.Bytes < 0 || r.Room < 0 || !(r.Fill >= 0 && r.Fill <= 1):
		return Reply{}, fmt.Errorf("%w: %+v is out of bounds", ErrMalformed, r)
	case r.Status != OK:
		return r, r.Status
	}
	return r, nil
}
