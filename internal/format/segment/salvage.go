package segment

import "bytes"

// Ending says in what state a file that was never sealed was found.
type Ending int

// The endings, from best to worst.
const (
	// Clean means that the file ends with a whole parcel.
	Clean Ending = iota
	// Torn means that the first flaw is what an interrupted write leaves, so it
	// lies in bytes that were never acknowledged.
	Torn
	// Corrupt means that bytes which had been written have changed.
	Corrupt
)

func (e Ending) String() string { return [...]string{"clean", "torn", "corrupt"}[e] }

// MaxUnsyncedBytes is the most that a store writes to a buffer segment between
// two syncs. A hole further than this from the end is not from a power cut.
const MaxUnsyncedBytes = 4 << 20

// Salvaged is what could be kept of a file that was never sealed.
type Salvaged struct {
	Parcels [][]byte // unstamped; they share the file's memory
	Ending  Ending
	// Gaps is set if a parcel is missing before one that was kept. The result is then not a prefix of the other copy,
	// and must be sealed under a new name.
	Gaps bool
	// Newer is set if the file has a record of a later format. Nothing is salvaged then, and the file must be kept.
	Newer error
}

// Salvage finds every intact parcel in file, which it modifies.
func Salvage(name uint64, file []byte) Salvaged {
	var s Salvaged
	written := len(bytes.TrimRight(file, "\x00"))
	flaw := func(from, to int) {
		if s.Ending == Clean {
			s.Ending = classify(file, written, from, to)
		}
	}
	kept, soundFrom, at := HeaderBytes, HeaderBytes, HeaderBytes
	for at < written {
		mark := stamp(name, int64(at))
		h, ok := parseHead(file[at:], mark)
		end := at + h.recordBytes()
		if !ok || end > len(file) || h.sum != checksum(file[at+HeadBytes:end]) {
			if newer := checkType(file[at:], mark); newer != nil {
				return Salvaged{Newer: newer}
			}
			flaw(at, end)
			if !ok {
				end = at + 1 // the length is unknown, so look for the next head
			}
			at, soundFrom = end, end
			continue
		}
		if h.typ != sheetRecord && !h.typ.isEvent() {
			break // sealing had begun
		}
		toggle(file[at:], mark)
		if h.typ == sheetRecord && h.value <= uint64(at-max(soundFrom, kept)) {
			start := at - int(h.value)
			s.Parcels, s.Gaps, kept = append(s.Parcels, file[start:end]), s.Gaps || start != kept, end
		}
		at = end
	}
	if s.Ending == Clean && at > kept {
		s.Ending = Torn // events whose sheet never came
	}
	return s
}

// An interrupted write leaves some sectors as they were, with the zeros that followed the write before it.
// Fewer than tornZeros are no sign of that, since many records have a few zeros of their own.
const sectorBytes, tornZeros = 512, 32

// WriteEnd is how far to write a file that has so many bytes, of which those before committed are in whole parcels.
// It holds back the few bytes that would leave too few zeros in the last sector for Salvage to recognize a torn write.
func WriteEnd(bytes, committed int64) int64 {
	return max(min(bytes, bytes&^(sectorBytes-1)+sectorBytes-tornZeros), committed)
}

// classify judges a record at from..to that failed its checksum. An interrupted write leaves the file
// short, or leaves a sector near its end that has zeros in its last tornZeros, or from the record's start on.
func classify(file []byte, written, from, to int) Ending {
	var zeros [tornZeros]byte
	if to > len(file) || to > written+len(zeros) {
		return Torn
	}
	for sector := from &^ (sectorBytes - 1); sector < to; sector += sectorBytes {
		end := min(sector+sectorBytes, len(file))
		if last := file[max(sector, from, end-tornZeros):end]; written-end <= MaxUnsyncedBytes && bytes.Equal(last, zeros[:len(last)]) {
			return Torn
		}
	}
	return Corrupt
}
