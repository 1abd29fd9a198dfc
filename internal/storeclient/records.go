package storeclient

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
)

// records is an encoded parcel. The Writer holds it until it is confirmed, and
// each leg until the kernel has taken it; the last to let go frees it.
type records struct {
	bytes   []byte
	holders atomic.Int32
}

// recordPools[n] has memory of at least 1<<n bytes.
var recordPools [bits.UintSize]sync.Pool

// encode returns p's records, with one holder. A parcel of packFromBytes or more is always packed, because it is a
// long queue by itself.
func encode(p *parcel.Parcel, pack bool) *records {
	const sheetBytes, verdictBytes = 256, 8 // a guess: a longer sheet grows the memory
	eventBytes := segment.EventBytes(p)
	class := bits.Len(uint(eventBytes + sheetBytes + verdictBytes*len(p.Sheet.Verdicts) - 1))
	r, ok := recordPools[class].Get().(*records)
	if !ok {
		r = &records{bytes: make([]byte, 0, 1<<class)}
	}
	if pack || eventBytes >= packFromBytes {
		r.bytes = segment.AppendPackedParcel(r.bytes[:0], p)
	} else {
		r.bytes = segment.AppendParcel(r.bytes[:0], p)
	}
	r.holders.Store(1)
	return r
}

func (r *records) release() {
	if r.holders.Add(-1) == 0 {
		recordPools[bits.Len(uint(cap(r.bytes)))-1].Put(r)
	}
}
