package event

import "valmont.example/kestrel/internal/util/uncached"

// walk is the work of a kernel, which goes through the records of some events and stops at the
// first that is not regular. A regular record is exactly one intact fragment of each board, in order and
// with one beam time. The kernel sets its row of offsets as indexAnyOrder would, and may spoil the row at which it stops.
type walk struct {
	records []byte
	lengths []uint32
	place   int // the offset of the first record
	fill    uint32
	id      uint64 // of the first row

	// The rows are stride entries apart in offsets. Each has the offsets of the boards from firstBoard on, and boards
	// is their number.
	offsets                    []uint32
	stride, firstBoard, boards int

	// If clocks is nil, the records are those of consecutive rows. Otherwise it has one for each row, and places has the row
	// of each record. The kernel only reads the clocks, and leaves news at 0 if they have the regular records' beam times already.
	clocks []Clock
	places []uint32
	news   uint64

	copying copying // the kernel takes it further as it goes
	beamNs  int64   //nolint:unused // The assembly keeps the beam time of its record here.
	regular int     // the result: how many records it has passed
	end     int     // the offset at which those end, if there are any
}

// copying is a type of this package's own, so that the assembly can name its fields.
type copying uncached.Copying

// do checks what the kernels take on trust, and returns the number of regular records.
func (w *walk) do() int {
	if len(w.lengths) > 0 && w.boards > 0 && w.stride >= 0 && w.firstBoard >= 0 && w.firstBoard+w.boards <= 1<<16 {
		rows := len(w.lengths)
		if w.clocks != nil {
			rows, _ = len(w.clocks), w.places[rows-1]
		}
		_ = w.offsets[(rows-1)*w.stride+w.boards-1]
		w.runKernel()
	}
	return w.regular
}

// indexInOrder is Index for data[from:], if that is a regular record.
func indexInOrder(data []byte, from int, fill uint32, id uint64, firstBoard int, offsets []uint32) (regular bool) {
	w := walk{
		records: data[from:], lengths: []uint32{uint32(len(data) - from)}, place: from, fill: fill, id: id,
		offsets: offsets, firstBoard: firstBoard, boards: len(offsets),
	}
	return w.do() == 1
}

// Arrival is one readout's records, which a builder verifies in the cache while it copies them to their place.
// Verifying waits for multiplications and copying waits for memory, so one loop does both in little more than the time of either.
type Arrival struct {
	Fill               uint32
	FirstBoard, Boards int
	// Offsets has a row of all the detector's boards for each event from FirstID on, and Clocks has a clock.
	FirstID uint64
	Offsets []uint32
	Clocks  []Clock
	// OwnOffsets, unless it is nil, gets the offsets in place of Offsets. Its rows have only the readout's boards.
	OwnOffsets []uint32

	records []byte
	place   int
	copying copying
}

// Begin starts to copy records to data[place:], which must not be read until Finish has returned.
func (a *Arrival) Begin(data []byte, place int, records []byte) {
	a.records, a.place, a.copying = records, place, copying(uncached.Begin(data[place:], records))
}

// IndexRegular does what Clock.Index does, for records that have the given lengths. places has their events' IDs, less
// FirstID, and the first belongs at data[from:]. It may stop at any record that is not simply
// whole and in order, which is then left to Clock.Index. It returns how many records it has done, and their bytes.
func (a *Arrival) IndexRegular(from int, places, lengths []uint32) (records, bytes int) {
	w := walk{
		records: a.records[from-a.place:], lengths: lengths, place: from, end: from, fill: a.Fill, id: a.FirstID,
		firstBoard: a.FirstBoard, boards: a.Boards, clocks: a.Clocks, places: places, copying: a.copying,
	}
	w.offsets, w.stride = a.rows()
	records = w.do()
	a.copying = w.copying
	// The clocks are set last, because an atomic store waits until all the copied bytes have reached memory.
	for i := 0; i < records && w.news != 0; i++ {
		bytes += int(lengths[i])
		a.Clocks[places[i]].note(lastBeamTime(w.records[:bytes]))
	}
	return records, w.end - from
}

// Row is the offsets of the readout's boards in the event that has the given place.
func (a *Arrival) Row(place uint32) []uint32 {
	rows, stride := a.rows()
	return rows[int(place)*stride:][:a.Boards]
}

// rows returns the offsets from the readout's first board on, and the distance between two events' rows.
func (a *Arrival) rows() (offsets []uint32, stride int) {
	if a.OwnOffsets != nil {
		return a.OwnOffsets, a.Boards
	}
	return a.Offsets[a.FirstBoard:], len(a.Offsets) / len(a.Clocks)
}

// Finish completes the copy. IndexRegular may still be called afterwards.
func (a *Arrival) Finish() { (*uncached.Copying)(&a.copying).Finish() }
