// Package board is the messages between a readout and the feeders of its boards,
// which docs/formats/board-protocol.md gives in full. Each is, little endian:
//
//	| kind u32 | body bytes u32 | body |
package board

import (
	"encoding/binary"
	"fmt"
)

// The protocol's identity, and the length of a message's header.
const (
	Magic       = "KBRD"
	Version     = 2
	HeaderBytes = 8
	// SocketName is the socket, in a readout's folder, on which it takes rings.
	SocketName = "boards.sock"
)

// The kinds of message: up to 100 from a feeder, and the rest from a readout.
const (
	KindHello    = 1
	KindFragment = 2 // version 1 only: event ID u64, fragments
	KindMark     = 3
	KindEnd      = 4 // a mark at which the run ends
	KindPacket   = 5 // version 2 only

	KindWelcome = 101 // Welcome, Status, and in version 2 the api.Run as JSON
	KindStatus  = 102 // Status, and in version 2 the run u64
	KindError   = 103 // code u32, text
)

// MaxID leaves IDs room to be added to, and fits a signed integer.
const MaxID = 1<<63 - 1

var le = binary.LittleEndian

// Hello follows the magic and version in a hello of version 2. The feeder is one of
// Lanes connections that share the events of some boards. No Boards means all the readout's.
type Hello struct {
	FirstBoard, Boards uint16
	Lane, Lanes        uint16
	Flags              uint64
}

// MaxLanes bounds the connections that share one board's events.
const MaxLanes = 64

// Synthetic is the flag of a feeder that serves the runs which are not external.
const Synthetic = 1

// Mark says that a run's events before BeamNs are those below NextID. Version 1 has no Run.
type Mark struct {
	BeamNs int64
	NextID uint64
	Run    uint64
}

// Welcome is what does not change in a run.
type Welcome struct {
	Magic              [4]byte
	Version, Run       uint32
	FirstBoard, Boards uint16
	StartUnixNs        int64
	BlockNs            int64
}

// Status is how far a readout has come in a run.
type Status struct {
	NextBlock     uint64 // the first whose boundary has had no mark
	TakenNs       int64
	TakenID       uint64
	ReleasedBelow uint64
	StopBlock     uint64
	Ended         uint64
}

// The values of Status.Ended.
const (
	Ended = 1
	// Over means that nothing of the run will be asked for again. Version 1 is never told so.
	Over = 2
)

// Code tells a feeder's program what the text tells its author.
type Code uint32

// The reasons for a refusal.
const (
	CodeNoRun    Code = 1 + iota // try again later
	CodeReplaced                 // by a newer connection
	CodeVersion
	CodeMalformed
	CodeOrder
	CodeLimit
)

// Refusal is an error that is sent to the feeder, and ends its connection.
type Refusal struct {
	Code Code
	Text string
}

func (r *Refusal) Error() string { return r.Text }

// Refuse makes a Refusal.
func Refuse(code Code, format string, args ...any) error {
	return &Refusal{code, fmt.Sprintf(format, args...)}
}

// Encode makes a message of fields that have fixed sizes.
func Encode(kind uint32, fields ...any) []byte {
	out := le.AppendUint64(nil, uint64(kind))
	for _, field := range fields {
		var err error
		if out, err = binary.Append(out, le, field); err != nil {
			panic(err)
		}
	}
	le.PutUint32(out[4:], uint32(len(out)-HeaderBytes))
	return out
}

// Header reads the start of a message.
func Header(message []byte) (kind uint32, bodyBytes int) {
	return le.Uint32(message), int(le.Uint32(message[4:]))
}
