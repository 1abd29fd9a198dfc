package wire

import "valmont.example/kestrel/internal/util/words"

// Index entries that stand in for a record's length. Length 0 means that the
// readout was listening and nothing arrived.
const (
	// Lost is an event that was missed or forgotten in a restart, was damaged in
	// the spill, or lies outside the run.
	Lost uint32 = 1<<32 - 1
	// Overflow is an event that found no room: dead time.
	Overflow uint32 = 1<<32 - 2
)

// RecordBytes is the length of the record that an index entry stands for.
func RecordBytes(entry uint32) int {
	if entry == Lost || entry == Overflow {
		return 0
	}
	return int(entry)
}

// MeasureRecords adds up the lengths of the records that some index entries stand for, and finds the largest.
func MeasureRecords(index []uint32) (bytes, largest int) {
	if sum, most := words.SumAndMax(index); most < min(Lost, Overflow) {
		return int(sum), int(most)
	}
	for _, entry := range index {
		bytes, largest = bytes+RecordBytes(entry), max(largest, RecordBytes(entry))
	}
	return bytes, largest
}
