package telemetry

// A packed snapshot costs far less to write and to read than its JSON. It has the counters, gauges, histograms and
// tallies, in that order. Each of the four is its number of entries, and then each entry's name and value:
//
//	counter    its total
//	gauge      the bits of its level with their bytes reversed, so that a round level is short
//	histogram  Max, First, and the list Counts
//	tally      its list
//
// Every number is an unsigned varint. A name or a list begins with its length.

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"strings"

	"valmont.example/kestrel/internal/format/uvarint"
)

// Pack returns the snapshot's binary form, which is never empty.
func (s Snapshot) Pack() []byte {
	dst := appendEntries(make([]byte, 0, 1024), s.Counters, appendNumber)
	dst = appendEntries(dst, s.Gauges, func(dst []byte, level float64) []byte {
		return binary.AppendUvarint(dst, bits.ReverseBytes64(math.Float64bits(level)))
	})
	dst = appendEntries(dst, s.Histograms, func(dst []byte, d Distribution) []byte {
		return appendList(appendNumber(appendNumber(dst, d.Max), int64(d.First)), d.Counts)
	})
	return appendEntries(dst, s.Tallies, func(dst []byte, t Tally) []byte { return appendList(dst, t) })
}

func appendEntries[V any](dst []byte, entries map[string]V, appendValue func([]byte, V) []byte) []byte {
	dst = appendNumber(dst, int64(len(entries)))
	for name, value := range entries {
		dst = appendValue(uvarint.AppendBytes(dst, name), value)
	}
	return dst
}

func appendNumber(dst []byte, n int64) []byte { return binary.AppendUvarint(dst, uint64(n)) }

func appendList(dst []byte, list []int64) []byte {
	dst = appendNumber(dst, int64(len(list)))
	for _, n := range list {
		dst = appendNumber(dst, n)
	}
	return dst
}

var errMalformed = errors.New("the packed metrics are malformed")

// Unpack reads what Pack wrote. The result has only what JSON can carry too: its levels are finite, and its names are UTF-8.
func Unpack(packed []byte) (Snapshot, error) {
	r := &uvarint.Reader{Rest: packed}
	var s Snapshot
	s.Counters = readEntries(r, readNumber)
	s.Gauges = readEntries(r, func(r *uvarint.Reader) float64 {
		level := math.Float64frombits(bits.ReverseBytes64(r.Number()))
		r.Bad = r.Bad || !finite(level)
		return level
	})
	s.Histograms = readEntries(r, func(r *uvarint.Reader) Distribution {
		return Distribution{Max: readNumber(r), First: int(readNumber(r)), Counts: readList(r)}
	})
	s.Tallies = readEntries(r, func(r *uvarint.Reader) Tally { return readList(r) })
	if r.Bad || len(r.Rest) > 0 {
		return Snapshot{}, errMalformed
	}
	return s, nil
}

func readEntries[V any](r *uvarint.Reader, readValue func(*uvarint.Reader) V) map[string]V {
	n := r.Length()
	if n == 0 || r.Bad {
		return nil
	}
	entries := make(map[string]V, n)
	for ; n > 0 && !r.Bad; n-- {
		name := strings.ToValidUTF8(string(r.Bytes()), "\uFFFD")
		entries[name] = readValue(r)
	}
	return entries
}

func readNumber(r *uvarint.Reader) int64 { return int64(r.Number()) }

func readList(r *uvarint.Reader) []int64 {
	n := r.Length()
	if n == 0 {
		return nil
	}
	list := make([]int64, n)
	for i := range list {
		list[i] = readNumber(r)
	}
	return list
}
