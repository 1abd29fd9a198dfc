package wire

import "valmont.example/kestrel/internal/format/parcel"

// Findings is what a builder has learnt about the boards' health from one slice. A board that is in neither set was sound.
type Findings struct {
	// EndID is the end of the slice. It is 0 if the builder has learnt nothing.
	EndID uint64
	// Sick has the boards that at least half of the slice's events lacked, and the masked boards that failed a probe.
	Sick parcel.Set
	// Unchecked has the boards at which the builder has not looked.
	Unchecked parcel.Set
}

func (found Findings) append(dst []byte) []byte {
	return appendText(appendText(appendNumbers(dst, found.EndID), string(found.Sick)), string(found.Unchecked))
}

func (f *fields) findings() Findings {
	return Findings{f.Number(), parcel.SetOfBytes([]byte(f.text())), parcel.SetOfBytes([]byte(f.text()))}
}
