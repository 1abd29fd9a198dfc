// Package wire is the protocol between readouts and builders. Every message is
// a frame, little endian:
//
//	+------------+---------+------+------------------------+
//	| length u32 | kind u8 | body | CRC-32C of all before  |
//	+------------+---------+------+------------------------+
//
// The length counts the body alone. Frequent messages are lists of uvarints,
// rare ones are JSON. A Piece frame is followed by its fragments, unframed,
// since they carry checksums of their own.
//
// Invariant: a readout sends fragments only in answer to a builder's grant, and answers a connection's grants in order.
// So each builder alone decides how many bytes are on their way to it.
package wire

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"valmont.example/kestrel/internal/siteversion"
)

// Version keeps out the programs from before there were site versions. It is never raised again: package siteversion
// governs later changes.
const Version = 5

// MaxFrameBytes bounds a frame's body.
const MaxFrameBytes = 16 << 20

// Kind says what a frame holds.
type Kind uint8

// The kinds of frame.
const (
	KindHello     Kind = iota + 1 // first on every connection
	KindGrant                     // builder to readout
	KindPiece                     // readout to builder
	KindSetup                     // dispatcher to builder
	KindAssign                    // dispatcher to builder
	KindCancel                    // dispatcher to builder
	KindRedirect                  // a node that does not dispatch gives the site.Node to try
	KindPing                      // builder to dispatcher, and back
	KindReport                    // builder to dispatcher
	KindCall                      // dispatcher to readout
	KindStatus                    // readout to dispatcher
	KindObstacles                 // builder to dispatcher
	KindEpoch                     // a builder names its orders, and a dispatcher that has older ones names its own
	KindOrders                    // builder to a dispatcher that has older ones
	KindSummons                   // a new dispatcher gives a farm node its site.Node
	KindMenu                      // a farm node names a version, and a readout answers with its text, or with none
	KindGreeting                  // the answer to a hello: the site.Node that has been reached
	KindHandover                  // builder to a dispatcher that has asked for it
)

// Purpose says what a connection is for.
type Purpose string

// The purposes of a connection.
const (
	ForGrants  Purpose = "grants"
	ForSlices  Purpose = "slices"
	ForCalls   Purpose = "calls"
	ForSummons Purpose = "summons"
	ForMenus   Purpose = "menus"
	ForStandby Purpose = "standby"
	// ForBacklog brings grants from the holder of a readout's place to a former holder (model.LeftBacklog).
	ForBacklog Purpose = "backlog"
)

// Hello opens a connection.
type Hello struct {
	Version int     `json:"version"`
	Purpose Purpose `json:"purpose"`
	From    string  `json:"from"`
	// Speaks is the site versions that the caller's program speaks.
	Speaks siteversion.Range `json:"speaks,omitzero"`
	// To is the name of the node that the caller means. Any other node closes the connection after its greeting.
	To string `json:"to"`
	// SliceBytes is the largest slice that a builder wants.
	SliceBytes int `json:"slice_bytes,omitempty"`
}

// ErrMalformed means that a frame was damaged, or is not what its kind says.
var ErrMalformed = errors.New("malformed frame")

const headBytes, sumBytes = 5, 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendFrame frames what body appends.
func appendFrame(dst []byte, kind Kind, body func([]byte) []byte) []byte {
	start := len(dst)
	dst = body(append(dst, 0, 0, 0, 0, byte(kind)))
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-headBytes))
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// JSON is a frame that holds v, which must be plain data.
func JSON[T any](kind Kind, v T) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return appendFrame(nil, kind, func(b []byte) []byte { return append(b, text...) })
}

// Reader reads frames from a connection.
type Reader struct {
	in    *bufio.Reader
	frame []byte
}

// NewReader buffers little, so that fragments go from the socket straight to their place.
func NewReader(r io.Reader) *Reader { return &Reader{in: bufio.NewReaderSize(r, 2048)} }

// Next reads one frame. The body is valid until the next call.
func (r *Reader) Next() (Kind, []byte, error) {
	head, err := r.in.Peek(headBytes)
	if err != nil {
		return 0, nil, err
	}
	length := binary.LittleEndian.Uint32(head)
	if length > MaxFrameBytes {
		return 0, nil, fmt.Errorf("%w: %d bytes long", ErrMalformed, length)
	}
	end := headBytes + int(length)
	r.frame = slices.Grow(r.frame[:0], end+sumBytes)[:end+sumBytes]
	if _, err := io.ReadFull(r.in, r.frame); err != nil {
		return 0, nil, err
	}
	if crc32.Checksum(r.frame[:end], castagnoli) != binary.LittleEndian.Uint32(r.frame[end:]) {
		return 0, nil, fmt.Errorf("%w: wrong checksum", ErrMalformed)
	}
	return Kind(r.frame[4]), r.frame[headBytes:end], nil
}

// Expect reads one frame, which must be of the given kind.
func (r *Reader) Expect(want Kind) ([]byte, error) {
	kind, body, err := r.Next()
	if err == nil && kind != want {
		return nil, fmt.Errorf("%w: kind %d where %d belongs", ErrMalformed, kind, want)
	}
	return body, err
}

// ReadJSON reads one frame of the given kind and decodes it.
func ReadJSON[T any](r *Reader, want Kind) (T, error) {
	var v T
	body, err := r.Expect(want)
	if err == nil {
		err = json.Unmarshal(body, &v)
	}
	return v, err
}

// Buffered is the number of bytes that have been taken from the connection, and not yet returned.
func (r *Reader) Buffered() int { return r.in.Buffered() }

// Fill reads the unframed bytes that follow a Piece.
func (r *Reader) Fill(dst []byte) error {
	_, err := io.ReadFull(r.in, dst)
	return err
}

// Skip discards the unframed bytes that follow a Piece.
func (r *Reader) Skip(n int) error {
	_, err := io.CopyN(io.Discard, struct{ io.Reader }{r.in}, int64(n))
	return err
}
