// Package board defines the messages between a readout and the feeders of its boards. docs/formats/board-protocol.md
// gives them in full. Each message has this layout, little endian:
//
//	| kind u32 | body bytes u32 | body |
package board

import (
	"encoding/binary"
	"fmt"

	"valmont.example/kestrel/internal/format/ids"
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
	KindJoined   = 6 // version 2 only: a Mark with the beam time at which the feeder's process joined the run, and no ID

	KindWelcome = 101 // Welcome, Status, and in version 2 the model.Run as JSON
	KindStatus  = 102 // Status, and in version 2 the run u64
	KindError   = 103 // code u32, text
	KindNotice  = 104 // the same, of something that was passed over: the connection goes on
)

// MaxID is the highest event ID. It fits a signed integer, and adding a count to it cannot overflow.
const MaxID = 1<<63 - 1

var le = binary.LittleEndian

// Hello follows the magic and the version in a hello of version 2. A feeder may send the events of its boards over
// several connections, called lanes, and sends a Hello on each. If Boards is 0, the feeder serves all of the readout's
// boards.
type Hello struct {
	FirstBoard, Boards uint16
	Lane, Lanes        uint16
	Flags              uint64
}

// MaxLanes bounds the connections that share one board's events.
const MaxLanes = 64

// The flags of a hello.
const (
	Synthetic = 1 // the feeder serves the runs which are not external
	Notices   = 2 // it knows KindNotice
)

// Mark is a feeder's statement that the events of a fill before the beam time BeamNs are exactly those with IDs below
// NextID. Version 1 of the protocol has no Fill.
type Mark struct {
	BeamNs int64
	NextID uint64
	Fill   uint64
}

// Welcome tells a feeder the facts that stay the same throughout a fill.
type Welcome struct {
	Magic              [4]byte
	Version            uint32
	Fill               ids.Fill
	FirstBoard, Boards uint16
	StartUnixNs        int64
	BlockNs            int64
}

// Status tells a feeder how far the readout has come in a run.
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
	// Over means that the readout will not ask for any event of the run again. A feeder of version 1 is never sent this
	// state.
	Over = 2
)

// Code identifies the cause of a refusal for the feeder's program. The refusal's text explains it to people.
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
