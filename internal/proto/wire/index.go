package wire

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
