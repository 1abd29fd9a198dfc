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
	// Cover is the boards that are masked from some later ID on. The builder masks those that the readouts cannot supply.
	Cover parcel.Set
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
	// HoldSpill is passed on to the readouts in each Grant.
	HoldSpill bool
	Release   Release
}

// MaxDeadEvents is the most IDs in a slice that is Dead, which costs the same however long it is.
const MaxDeadEvents = 1 << 24

// Append frames the assignment onto dst.
func (a *Assign) Append(dst []byte) []byte { return appendFrame(dst, KindAssign, a.appendBody) }

func (a *Assign) appendBody(b []byte) []byte {
	b = appendNumbers(b, a.Attempt, a.Range.First, a.Range.Len(), a.Block, bit(a.Dead), uint64(a.Age), uint64(a.ParkAfter), bit(a.ParkBusy), bit(a.HoldSpill))
	b = appendNumbers(appendText(b, a.Setting.Menu), uint64(a.Setting.Level), bit(a.Setting.Early))
	b = appendText(b, string(a.Setting.FetchedLast))
	b = appendNumbers(appendText(appendText(b, string(a.Setting.Masked)), string(a.Cover)), uint64(len(a.Skip)))
	for _, readout := range a.Skip {
		b = appendNumbers(b, uint64(readout))
	}
	return a.Release.append(b)
}

// DecodeAssign reads an assignment's body, and shares no memory with it.
func DecodeAssign(body []byte) (Assign, error) {
	f := fieldsOf(bytes.Clone(body))
	a := Assign{
		Attempt: f.Number(), Range: f.slice(), Block: f.Number(), Dead: f.flag(), Age: f.duration(), ParkAfter: f.duration(), ParkBusy: f.flag(),
		HoldSpill: f.flag(),
		Setting: parcel.Setting{
			Menu: f.text(), Level: f.count(), Early: f.flag(),
			FetchedLast: parcel.SetOfBytes([]byte(f.text())), Masked: parcel.SetOfBytes([]byte(f.text())),
		},
		Cover: parcel.SetOfBytes([]byte(f.text())),
	}
	for range f.Length() {
		a.Skip = append(a.Skip, f.count())
	}
	a.Release = f.release()
	f.Bad = f.Bad || a.Range.Empty() || !a.Dead && a.Range.Len() > MaxSliceEvents
	return a, f.err()
}
