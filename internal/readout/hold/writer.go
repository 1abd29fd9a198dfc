package hold

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/hold/book"
)

// A batch ends at the first of these limits. They bound what one unreleased
// event keeps in memory, and what is read from the spill for its sake.
const (
	batchBytes  = 256 << 10
	batchEvents = 4096
	batchSpan   = 100 * time.Millisecond
)

// Writer lays records end to end in pages, across their edges. It takes a lock
// only to get a page, and never waits: a record with no room is Overflow. What
// it has written becomes readable when it is passed to Hold.Mark.
//
// A Writer belongs to one goroutine at a time.
type Writer struct {
	memory *Memory
	floor  uint64
	// page is the page being filled, of which the writer is a user; rest is its free end.
	page    []book.Span
	rest    book.Span
	taken   []book.Span
	scratch []byte

	open     book.Batch
	bytes    int
	batches  []*book.Batch
	overflow ids.Set
}

// NewWriter returns a writer, which must be closed.
func (h *Hold) NewWriter() *Writer {
	h.mu.Lock()
	defer h.mu.Unlock()
	return &Writer{memory: h.memory, floor: h.book.Floor()}
}

// Space is an empty slice with room for n bytes. A record that is appended to it
// and then given to Add is usually in place already, and is not copied.
func (w *Writer) Space(n int) []byte {
	if n <= w.rest.Bytes {
		return w.memory.slice(w.rest)[:0]
	}
	w.scratch = slices.Grow(w.scratch[:0], n)
	return w.scratch
}

// Add takes the record of one event, of at most event.MaxEventBytes. An empty
// record says that nothing arrived. IDs must rise; those that are skipped, and
// not given to another writer, read as Lost.
func (w *Writer) Add(id uint64, beamNs int64, record []byte) {
	if id < w.floor { // recovered from the spill
		return
	}
	if id != w.open.End || w.bytes >= min(batchBytes, w.memory.pageBytes) || len(w.open.Events) == batchEvents || beamNs-w.open.FirstNs > int64(batchSpan) {
		w.closeBatch()
	}
	if !w.place(record) {
		w.overflow.Add(ids.One(id))
		return
	}
	afterNs := int64(0)
	if n := len(w.open.Events); n == 0 {
		w.open.First, w.open.FirstNs = id, beamNs
	} else {
		afterNs = max(beamNs-w.open.FirstNs, int64(w.open.Events[n-1].AfterNs))
	}
	w.bytes += len(record)
	w.open.End = id + 1
	w.open.Events = append(w.open.Events, book.Event{End: uint32(w.bytes), AfterNs: uint32(afterNs)})
}

// Overflow declares that the events r could not be taken in.
func (w *Writer) Overflow(r ids.Range) {
	w.overflow.Add(ids.Range{First: max(r.First, w.floor), End: r.End})
}

// place puts all of the record into pages, or none of it.
func (w *Writer) place(record []byte) bool {
	if len(record) <= w.rest.Bytes {
		w.fill(record)
		return true
	}
	size := w.memory.pageBytes
	w.taken = w.memory.take(w.taken[:0], (len(record)-w.rest.Bytes+size-1)/size)
	if len(w.taken) == 0 {
		return false
	}
	for _, page := range w.taken {
		record = w.fill(record)
		w.memory.unpin(w.page)
		w.page, w.rest = append(w.page[:0], page), page
	}
	w.fill(record)
	return true
}

// fill adds as much of data as fits in the page to the open batch, and returns the remainder.
func (w *Writer) fill(data []byte) []byte {
	n := min(len(data), w.rest.Bytes)
	if n == 0 {
		return data
	}
	if &data[0] != &w.memory.bytes[w.rest.At] {
		copy(w.memory.slice(w.rest), data)
	}
	if last := len(w.open.Spans) - 1; last >= 0 && w.rest.Bytes < w.memory.pageBytes {
		w.open.Spans[last].Bytes += n
	} else {
		w.open.Spans = append(w.open.Spans, book.Span{At: w.rest.At, Bytes: n})
		w.memory.pin(w.page)
	}
	w.rest = book.Span{At: w.rest.At + n, Bytes: w.rest.Bytes - n}
	return data[n:]
}

func (w *Writer) closeBatch() {
	if len(w.open.Events) == 0 {
		return
	}
	b := w.open
	b.Events, b.Spans = slices.Clone(b.Events), slices.Clone(b.Spans)
	w.batches = append(w.batches, &b)
	w.open.Events, w.open.Spans, w.bytes = w.open.Events[:0], w.open.Spans[:0], 0
}

// discard frees what has been written since the last mark.
func (w *Writer) discard() {
	w.closeBatch()
	for _, b := range w.batches {
		w.memory.unpin(b.Spans)
	}
	w.batches, w.overflow = w.batches[:0], w.overflow[:0]
}

// Close discards what has not been marked, and gives back the writer's page.
func (w *Writer) Close() {
	w.discard()
	w.memory.unpin(w.page)
	w.page, w.rest = nil, book.Span{}
}
