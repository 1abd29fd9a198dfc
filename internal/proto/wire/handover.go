package wire

import (
	"time"

	"valmont.example/kestrel/internal/format/uvarint"
)

// FirstKept is the lowest number by which a builder calls an attempt that it has kept. No dispatcher counts so far.
const FirstKept = 1 << 62

// Kept is a slice that a builder was given on an earlier connection.
type Kept struct {
	// Assign is as it was given, with its stamp. But its Age is as of now, it has no Release, and the builder has
	// chosen a new Attempt for reports and cancels to use.
	Assign
	// Took is how long the builder has had the slice, or had it until it was durable.
	Took time.Duration
}

// Handover tells a dispatcher what a builder has from the same fill's earlier dispatchers. It answers the first Setup
// that has Keeps and a fill, and comes before any report on these attempts.
type Handover struct {
	// Open attempts go on, and Durable ones have ended so lately that the readouts may not know.
	Open, Durable []Kept
}

// Append frames the handover onto dst.
func (h *Handover) Append(dst []byte) []byte {
	return appendFrame(dst, KindHandover, func(b []byte) []byte { return appendKept(appendKept(b, h.Open), h.Durable) })
}

func appendKept(dst []byte, list []Kept) []byte {
	dst = appendNumbers(dst, uint64(len(list)))
	for i := range list {
		dst = uvarint.AppendBytes(appendNumbers(dst, uint64(list[i].Took)), list[i].appendBody(nil))
	}
	return dst
}

// DecodeHandover reads a handover's body, and shares no memory with it.
func DecodeHandover(body []byte) (Handover, error) {
	f := fieldsOf(body)
	h := Handover{Open: f.kept(), Durable: f.kept()}
	return h, f.err()
}

func (f *fields) kept() (list []Kept) {
	for n := f.Length(); n > 0 && !f.Bad; n-- {
		took := f.duration()
		assign, err := DecodeAssign(f.Bytes())
		list, f.Bad = append(list, Kept{assign, took}), f.Bad || err != nil
	}
	return list
}
