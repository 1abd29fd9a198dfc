// Package summary is the format of what a stream keeps of an event besides fragments: its beam time, and some tables.
//
//	summary: beam time in ns i64 | table ...
//	table:   number | width | rows+1, or 0 if it failed | rows*width values f64, row by row
//
// Numbers without a size are uvarints, and the others are little endian. The event's menu names the tables and their columns.
package summary

import (
	"encoding/binary"
	"errors"
	"math"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/uvarint"
)

const (
	// MaxValues bounds the tables of one summary together, so that they are never larger than an event may be.
	MaxValues = event.MaxEventBytes / ValueBytes
	// ValueBytes is the size of each value.
	ValueBytes = 8

	timeBytes = 8
)

// ErrMalformed means that bytes are not a summary.
var ErrMalformed = errors.New("malformed summary")

var le = binary.LittleEndian

// Summary is a decoded summary.
type Summary struct {
	BeamNs int64   // since the start of the fill
	Tables []Table // by rising number
}

// Table is what one algorithm found in the event.
type Table struct {
	Number      int // its place among the tables that the menu keeps
	Width, Rows int
	// Failed means that the algorithm failed, or that its rows did not fit in the summary. It has no rows then.
	Failed bool
	Values []byte
}

// At returns one value.
func (t *Table) At(row, column int) float64 {
	return math.Float64frombits(le.Uint64(t.Values[(row*t.Width+column)*ValueBytes:]))
}

// Find returns the table that has a number, or nil.
func (s *Summary) Find(number int) *Table {
	for i := range s.Tables {
		if s.Tables[i].Number == number {
			return &s.Tables[i]
		}
	}
	return nil
}

// Begin appends the start of a summary, which is itself a summary without tables.
func Begin(dst []byte, beamNs int64) []byte { return le.AppendUint64(dst, uint64(beamNs)) }

// SetBeamTime changes the time of an encoded summary.
func SetBeamTime(encoded []byte, beamNs int64) { le.PutUint64(encoded, uint64(beamNs)) }

// AppendTable adds a table to an encoded summary. Its number must be higher than that of any table before it.
func AppendTable(dst []byte, number, width int, values []float64) []byte {
	dst = appendHead(dst, number, width, len(values)/width+1)
	for _, value := range values[:len(values)/width*width] {
		dst = le.AppendUint64(dst, math.Float64bits(value))
	}
	return dst
}

// AppendFailed is AppendTable for a table that could not be had.
func AppendFailed(dst []byte, number, width int) []byte { return appendHead(dst, number, width, 0) }

func appendHead(dst []byte, number, width, state int) []byte {
	for _, n := range [...]int{number, width, state} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// Append encodes the summary onto dst.
func (s *Summary) Append(dst []byte) []byte {
	dst = Begin(dst, s.BeamNs)
	for _, t := range s.Tables {
		if t.Failed {
			dst = AppendFailed(dst, t.Number, t.Width)
		} else {
			dst = append(appendHead(dst, t.Number, t.Width, t.Rows+1), t.Values...)
		}
	}
	return dst
}

// Decode replaces s with the summary in src, whose memory its values then share.
func (s *Summary) Decode(src []byte) error {
	if s.Tables = s.Tables[:0]; len(src) < timeBytes {
		return ErrMalformed
	}
	s.BeamNs = int64(le.Uint64(src))
	for in, next := (uvarint.Reader{Rest: src[timeBytes:]}), 0; len(in.Rest) > 0; {
		number, width, state := int(in.UpTo(math.MaxUint16)), int(in.UpTo(MaxValues)), int(in.UpTo(MaxValues+1))
		t := Table{Number: number, Width: width, Rows: max(state-1, 0), Failed: state == 0}
		if t.Values = in.Take(uint64(t.Rows * width * ValueBytes)); in.Bad || number < next || width == 0 {
			return ErrMalformed
		}
		s.Tables, next = append(s.Tables, t), number+1
	}
	return nil
}
