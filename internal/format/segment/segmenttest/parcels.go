// Package segmenttest makes parcels for tests of the stores.
package segmenttest

import (
	"math/rand/v2"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// IDsEach is how many IDs each parcel has a verdict on.
const IDsEach = 100

// Parcel is slice n of run 7. It parks its first events, each of eventBytes that
// depend on the event's ID alone, and rejects the rest.
func Parcel(n uint64, events, eventBytes int) *parcel.Parcel {
	first, parked := n*IDsEach, n*IDsEach+uint64(events)
	p := &parcel.Parcel{Sheet: parcel.Sheet{Fill: 7, Block: n / 10, Setting: parcel.Setting{Menu: "menu"}}}
	p.Sheet.Add(parcel.Verdict{Range: ids.Range{First: first, End: parked}, Outcome: parcel.Outcome{Reason: parcel.Parked}, Held: true})
	p.Sheet.Add(parcel.Verdict{Range: ids.Range{First: parked, End: first + IDsEach}, Outcome: parcel.Outcome{Reason: parcel.Stage1}})
	for id := first; id < parked; id++ {
		p.Events = append(p.Events, parcel.Stored{ID: id, Data: Event(id, eventBytes)})
	}
	return p
}

// Event is the bytes that Parcel gives an event.
func Event(id uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(id), byte(id >> 8), byte(id >> 16)}).Read(data) // never fails
	return data
}

// Number is the n from which Parcel made a sheet.
func Number(sheet parcel.Sheet) uint64 { return sheet.Verdicts[0].First / IDsEach }
