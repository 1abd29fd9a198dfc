// Package sample holds the events on which algorithms are checked, and hashes the tables that they give.
//
// A release's sample file is little endian:
//
//	file  | "kestrel sample 1" | events                                                        |
//	event | ID u64 | fill u32 | boards u32 | each board's fragment length u32 | the fragments |
//
// A length of 0 means that the board is absent.
package sample

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"errors"

	"valmont.example/kestrel/event"
)

const (
	magic          = "kestrel sample 1"
	eventHeadBytes = 16
)

// MaxBytes bounds a sample file. Every farm node runs the whole sample before it takes a release's events.
const MaxBytes = 256 << 20

var le = binary.LittleEndian

// fixed is collisions of every kind in a small synthetic detector, each after its length in 4 bytes. Stored menus'
// fingerprints depend on them, so they can never change.
//
//go:embed fixed.events
var fixed []byte

// FixedBoards is the size of the fixed events' detector, and FixedEvents is their number.
const (
	FixedBoards = 24
	FixedEvents = 33
)

// Fixed returns the events on which an algorithm is checked if it has no others.
func Fixed() (events []event.Event) {
	for rest := fixed; len(rest) > 0; {
		end := 4 + le.Uint32(rest)
		e, _ := event.Parse(rest[4:end], 1, uint64(len(events)), FixedBoards)
		events, rest = append(events, e), rest[end:]
	}
	return events
}

// Encode makes a sample file.
func Encode(events []event.Event) []byte {
	file := []byte(magic)
	for _, e := range events {
		file = le.AppendUint32(le.AppendUint32(le.AppendUint64(file, e.ID), e.Fill), uint32(len(e.Offsets)))
		for board := range e.Offsets {
			file = le.AppendUint32(file, uint32(len(e.Fragment(board))))
		}
		file = e.AppendTo(file)
	}
	return file
}

var errMalformed = errors.New("the sample file is malformed, or has a format that this version of Kestrel cannot read")

// Decode returns views of a sample file's events.
func Decode(file []byte) (events []event.Event, err error) {
	rest, known := bytes.CutPrefix(file, []byte(magic))
	if !known {
		return nil, errMalformed
	}
	for len(rest) > 0 {
		if len(rest) < eventHeadBytes || len(rest) < eventHeadBytes+4*int(le.Uint32(rest[12:])) {
			return nil, errMalformed
		}
		e := event.Event{ID: le.Uint64(rest), Fill: le.Uint32(rest[8:]), Offsets: make([]uint32, le.Uint32(rest[12:])), Data: file}
		lengths := rest[eventHeadBytes:]
		rest = lengths[4*len(e.Offsets):]
		for board := range e.Offsets {
			switch length := le.Uint32(lengths[4*board:]); {
			case length == 0:
				e.Offsets[board] = event.Absent
			case length < event.MinFragmentBytes || int(length) > len(rest) || le.Uint32(rest[4:]) != length:
				return nil, errMalformed
			default:
				e.Offsets[board], rest = uint32(len(file)-len(rest)), rest[length:]
			}
		}
		events = append(events, e)
	}
	return events, nil
}
