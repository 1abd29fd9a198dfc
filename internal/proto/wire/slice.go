package wire

import (
	"bytes"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// Assign gives a builder one attempt at a slice, under the last plan sent to it.
type Assign struct {
	Attempt uint64
	Range   ids.Range
	Block   uint64
	// Age is how long ago the slice's first collision was.
	Age     time.Duration
	Release Release
}

// Append frames the assignment onto dst.
func (a *Assign) Append(dst []byte) []byte {
	return appendFrame(dst, KindAssign, func(b []byte) []byte {
		return a.Release.append(appendNumbers(b, a.Attempt, a.Range.First, a.Range.Len(), a.Block, uint64(a.Age)))
	})
}

// DecodeAssign reads an assignment's body, and shares no memory with it.
func DecodeAssign(body []byte) (Assign, error) {
	f := fieldsOf(bytes.Clone(body))
	a := Assign{Attempt: f.Number(), Range: f.slice(), Block: f.Number(), Age: time.Duration(f.UpTo(1<<63 - 1)), Release: f.release()}
	f.Bad = f.Bad || a.Range.Empty()
	return a, f.err()
}

// Ending is how an attempt ended.
type Ending uint8

// The endings of an attempt.
const (
	Durable  Ending = iota // its parcel is synced on two racks
	Dropped                // the builder gave it up
	TooLarge               // its events did not fit the builder's buffer
)

// Result ends an attempt. Every attempt gets exactly one, unless the connection breaks.
type Result struct {
	Attempt uint64
	Ending  Ending
	// Bytes is the size of the slice's events, as far as they were seen.
	Bytes int
	// Judging is how long stage one took.
	Judging time.Duration
	// Released is what a readout said was released already.
	Released ids.Set
}

// Report is a builder's word to the dispatcher. Any report is a sign of life.
type Report struct {
	// Credit is how many attempts the builder will have open at once. It is
	// absolute, so that none can leak.
	Credit int
	// Judging lists the attempts that are in stage one, which keeps its own deadline.
	Judging []uint64
	Results []Result
}

// Append frames the report onto dst.
func (r *Report) Append(dst []byte) []byte {
	return appendFrame(dst, KindReport, func(b []byte) []byte {
		b = appendNumbers(appendNumbers(b, uint64(r.Credit), uint64(len(r.Judging))), r.Judging...)
		for _, e := range r.Results {
			b = e.Released.Append(appendNumbers(b, e.Attempt, uint64(e.Ending), uint64(e.Bytes), uint64(e.Judging)))
		}
		return b
	})
}

// DecodeReport reads a report's body.
func DecodeReport(body []byte) (Report, error) {
	f := fieldsOf(body)
	r := Report{Credit: f.count()}
	for range f.Length() {
		r.Judging = append(r.Judging, f.Number())
	}
	for len(f.Rest) > 0 && !f.Bad {
		r.Results = append(r.Results, Result{
			Attempt: f.Number(), Ending: Ending(f.UpTo(uint64(TooLarge))), Bytes: int(f.UpTo(1 << 40)),
			Judging: time.Duration(f.UpTo(1<<63 - 1)), Released: f.set(),
		})
	}
	return r, f.err()
}
