package wire

import (
	"bytes"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// Assign gives a builder one attempt at a slice.
type Assign struct {
	Attempt uint64
	Range   ids.Range
	Block   uint64
	Setting parcel.Setting
	// Skip lists the readouts that are not to be asked.
	Skip []int
	// Dead means that the slice is given up: nothing is fetched, and it is recorded as dead time.
	Dead bool
	// Age is how long ago the slice's first collision was.
	Age time.Duration
	// ParkAfter is how long stage one may take before the rest is parked unjudged. Zero means that nothing may be.
	ParkAfter time.Duration
	// ParkBusy means that the events which would take stage one longest are parked unjudged at once.
	ParkBusy bool
	Release  Release
}

// Append frames the assignment onto dst.
func (a *Assign) Append(dst []byte) []byte {
	return appendFrame(dst, KindAssign, func(b []byte) []byte {
		b = appendNumbers(b, a.Attempt, a.Range.First, a.Range.Len(), a.Block, bit(a.Dead), uint64(a.Age), uint64(a.ParkAfter), bit(a.ParkBusy))
		b = appendNumbers(appendText(b, a.Setting.Menu), uint64(a.Setting.Level), bit(a.Setting.Early))
		b = appendNumbers(appendText(b, string(a.Setting.Masked)), uint64(len(a.Skip)))
		for _, readout := range a.Skip {
			b = appendNumbers(b, uint64(readout))
		}
		return a.Release.append(b)
	})
}

// DecodeAssign reads an assignment's body, and shares no memory with it.
func DecodeAssign(body []byte) (Assign, error) {
	f := fieldsOf(bytes.Clone(body))
	a := Assign{
		Attempt: f.Number(), Range: f.slice(), Block: f.Number(), Dead: f.flag(), Age: f.duration(), ParkAfter: f.duration(), ParkBusy: f.flag(),
		Setting: parcel.Setting{Menu: f.text(), Level: f.count(), Early: f.flag(), Masked: parcel.SetOfBytes([]byte(f.text()))},
	}
	for range f.Length() {
		a.Skip = append(a.Skip, f.count())
	}
	a.Release = f.release()
	f.Bad = f.Bad || a.Range.Empty()
	return a, f.err()
}

// Stage is what an attempt is doing.
type Stage uint8

// The stages of an attempt. One that builds in two steps takes the first two twice.
const (
	Fetching Stage = iota
	Judging
	Writing
	Stages
)

// Progress is how far an attempt has got. Only a change of it shows that the attempt is moving.
type Progress struct {
	Attempt uint64
	Stage   Stage
	// Bytes counts what has been fetched, and Judged rises while stage one works for the slice.
	Bytes, Judged uint64
}

// Ending is how an attempt ended.
type Ending uint8

// The endings of an attempt.
const (
	Durable  Ending = iota // its parcel is synced on two racks
	Dropped                // the builder did not finish it
	TooLarge               // its events did not fit the builder's buffer
)

// Result ends an attempt. Every attempt gets exactly one, unless the connection breaks.
type Result struct {
	Attempt uint64
	Ending  Ending
	// Bytes is the size of the slice's events, as far as they were seen.
	Bytes int
	// Fetching and Judging are how long those stages took.
	Fetching, Judging time.Duration
	// Waited is the longest time from a grant to its answer.
	Waited time.Duration
	// Unjudged is how many events stage one did not reach.
	Unjudged int
	// Released and GivenUp are what a readout said was so already.
	Released, GivenUp ids.Set
	// Incomplete and DeadTime are the events that its parcel records so.
	Incomplete, DeadTime ids.Set
}

// Report is a builder's word to the dispatcher.
type Report struct {
	// Credit is how many attempts the builder will have open at once. It is
	// absolute, so that none can leak.
	Credit int
	// BufferFill is that of the stores that it writes to, from 0 to 1.
	BufferFill float64
	// Progress has the open attempts, oldest first.
	Progress []Progress
	Results  []Result
}

// fillSteps is the precision with which BufferFill is sent.
const fillSteps = 1 << 20

// Append frames the report onto dst.
func (r *Report) Append(dst []byte) []byte {
	return appendFrame(dst, KindReport, func(b []byte) []byte {
		b = appendNumbers(b, uint64(r.Credit), uint64(r.BufferFill*fillSteps), uint64(len(r.Progress)))
		for _, p := range r.Progress {
			b = appendNumbers(b, p.Attempt, uint64(p.Stage), p.Bytes, p.Judged)
		}
		for _, e := range r.Results {
			b = appendNumbers(b, e.Attempt, uint64(e.Ending), uint64(e.Bytes), uint64(e.Fetching), uint64(e.Judging), uint64(e.Waited), uint64(e.Unjudged))
			b = e.DeadTime.Append(e.Incomplete.Append(e.GivenUp.Append(e.Released.Append(b))))
		}
		return b
	})
}

// DecodeReport reads a report's body.
func DecodeReport(body []byte) (Report, error) {
	f := fieldsOf(body)
	r := Report{Credit: f.count(), BufferFill: float64(f.UpTo(fillSteps)) / fillSteps}
	for range f.Length() {
		r.Progress = append(r.Progress, Progress{Attempt: f.Number(), Stage: Stage(f.UpTo(uint64(Writing))), Bytes: f.Number(), Judged: f.Number()})
	}
	for len(f.Rest) > 0 && !f.Bad {
		r.Results = append(r.Results, Result{
			Attempt: f.Number(), Ending: Ending(f.UpTo(uint64(TooLarge))), Bytes: int(f.UpTo(1 << 40)),
			Fetching: f.duration(), Judging: f.duration(), Waited: f.duration(), Unjudged: f.count(), Released: f.set(), GivenUp: f.set(),
			Incomplete: f.set(), DeadTime: f.set(),
		})
	}
	return r, f.err()
}
