package event

import "bytes"

// disputed stands in for the offset of a board with two different fragments.
const disputed = Absent - 1

// Index verifies data[from:to], one readout's record of one event, which should
// hold boards firstBoard to firstBoard+len(offsets)-1. It sets offsets[i] to the
// place in data of board firstBoard+i, or to Absent, and reports whether all are
// there. data must be shorter than 4 GiB.
//
// Damage costs only the fragments it touches. Exact repeats, and fragments of
// another fill, event or board, are passed over. A board with two different
// intact fragments is Absent, since nothing says which is true.
func Index(data []byte, from, to int, fill uint32, id uint64, firstBoard int, offsets []uint32) (whole bool) {
	return indexInOrder(data[:to], from, fill, id, firstBoard, offsets) || indexAnyOrder(data[:to], from, fill, id, firstBoard, offsets)
}

// indexAnyOrder defines the result of Index, and handles what is irregular.
func indexAnyOrder(data []byte, at int, fill uint32, id uint64, firstBoard int, offsets []uint32) (whole bool) {
	for i := range offsets {
		offsets[i] = Absent
	}
	for at < len(data) {
		length, board := intact(data[at:], fill, id)
		if length == 0 {
			at += 8 // its length cannot be trusted, so try every place where a head may be
			continue
		}
		if i := board - firstBoard; i >= 0 && i < len(offsets) {
			switch first := offsets[i]; {
			case first == Absent:
				offsets[i] = uint32(at)
			case first != disputed && !bytes.Equal(fragmentAt(data, first), data[at:at+length]):
				offsets[i] = disputed
			}
		}
		at += length
	}
	whole = true
	for i, at := range offsets {
		if at >= disputed {
			offsets[i], whole = Absent, false
		}
	}
	return whole
}
