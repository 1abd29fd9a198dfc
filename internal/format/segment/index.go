package segment

import (
	"math"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/uvarint"
)

// place is where the index says that an event lies.
type place struct {
	fill   ids.Fill
	id     uint64
	offset int64
	length int
}

func (p place) end() int64 { return p.offset + int64(HeadBytes+p.length) }

// Index remembers where a segment's events lie, in 32 bytes for each. It is safe for concurrent use.
type Index struct {
	mu     sync.Mutex
	chunks []indexChunk // nil until the index has been read
}

// indexChunk is some places in a row, and a range that covers their IDs.
type indexChunk struct {
	span   ids.Range
	places []place
}

// load returns the chunks, after reading them with r if no reader has yet.
func (x *Index) load(r *Reader) ([]indexChunk, error) {
	const chunkPlaces = 1024
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.chunks != nil {
		return x.chunks, nil
	}
	all, err := r.readPlaces(nil)
	for places := range slices.Chunk(all, chunkPlaces) {
		span := ids.One(places[0].id)
		for _, p := range places {
			span = ids.Range{First: min(span.First, p.id), End: max(span.End, p.id+1)}
		}
		x.chunks = append(x.chunks, indexChunk{span, places})
	}
	return x.chunks, err
}

// places returns those of the events in want, or of all if it is nil.
func (r *Reader) places(want ids.Set) (places []place, err error) {
	if r.Index == nil || want == nil {
		return r.readPlaces(want)
	}
	chunks, err := r.Index.load(r)
	for _, chunk := range chunks {
		near, next := want.Within(chunk.span), 0
		places = slices.Grow(places, len(near))
		for i := 0; i < len(chunk.places) && len(near) > 0; i++ {
			if id := chunk.places[i].id; near[next].Has(id) { // as when all of an archive's events are wanted, and need no search
				if places = append(places, chunk.places[i]); id+1 == near[next].End && next+1 < len(near) {
					next++
				}
			} else if near.Has(id) {
				places = append(places, chunk.places[i])
			}
		}
	}
	return places, err
}

// readPlaces reads the index, and keeps the events in want, or all if it is nil.
// For each parcel the index has uvarints: run, sheet length, number of events,
// and for each event its ID less the one before it in the parcel, and its length.
func (r *Reader) readPlaces(want ids.Set) ([]place, error) {
	rest, err := r.tail(indexRecord)
	if err != nil {
		return nil, err
	}
	in := uvarint.Reader{Rest: rest}
	var places []place
	span := want.Span()
	for offset := int64(HeaderBytes); !in.Bad && len(in.Rest) > 0; {
		fill, sheet, id := ids.Fill(in.UpTo(math.MaxUint32)), in.UpTo(MaxPayloadBytes), uint64(0)
		for count := in.Length(); !in.Bad && count > 0; count-- {
			id += in.Number()
			p := place{fill, id, offset, int(in.UpTo(MaxPayloadBytes))}
			if want == nil || span.Has(id) && want.Has(id) {
				places = append(places, p)
			}
			offset = p.end()
		}
		offset += HeadBytes + int64(sheet)
	}
	if in.Bad {
		return nil, r.malformed("index")
	}
	return places, nil
}
