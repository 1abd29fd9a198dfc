package segfiles

import "valmont.example/kestrel/internal/proto/model"

// These limits say how far, in percent, each kind of write may fill the buffer. Only stage two frees room, and it needs
// room itself, for second copies and for the verdicts that complete a block. So parking must stop first. Results and
// archives are outside the buffer, and are bounded only by the disk.
const (
	offeredPercent = model.ParkingStopsAtPercent // what writers are told; the gap to the next covers their writes in flight
	parkingPercent = 96
	copyingPercent = 98
)

// Buffer is the bytes that a store's buffer segments take, and may take.
type Buffer struct {
	Limit  int64 // as configured
	Disk   int64 // what the file system could hold of them
	Used   int64
	Spared int64 // the part of Disk that is left for repair
}

func (b Buffer) capacity() int64 { return min(b.Limit, b.Disk-b.Spared) }

func (b Buffer) left(percent int64) int64 { return max(0, b.capacity()/100*percent-b.Used) }

// Fits reports whether there is room for a record. event says whether the record is an event or a sheet.
func (b Buffer) Fits(purpose Purpose, event bool, bytes int64) bool {
	switch {
	case purpose == Replacement:
		return true
	case purpose == Unblocking:
		return bytes <= b.Disk-b.Used
	case purpose == Whole:
		return bytes <= b.left(copyingPercent)
	case event:
		return bytes <= b.left(parkingPercent)
	}
	return bytes <= b.Limit-b.Used // verdicts may use the disk's reserve
}

// Offer is what writers are told: the buffer's fill, and the bytes of events it would take.
func (b Buffer) Offer() (fill float64, bytes int64) {
	return min(1, float64(b.Used)/float64(max(b.capacity(), 1))), b.left(offeredPercent)
}

// Room is what the ledger is told.
func (b Buffer) Room() model.Room {
	return model.Room{BufferBytes: max(b.capacity(), 1), UsedBytes: b.Used, Full: b.left(copyingPercent-1) == 0}
}

// CopyPurpose is the purpose of a copy that the ledger has ordered, given whether the store has a damaged one.
func CopyPurpose(order model.CopyOrder, has bool) Purpose {
	switch {
	case has:
		return Replacement
	case order.Unblocks:
		return Unblocking
	case order.Beside:
		return Beside
	}
	return Whole
}
