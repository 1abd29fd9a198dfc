package beam

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/uncached"
)

const (
	// sortedEvents is how many records are put in the order of their collisions at a time.
	sortedEvents = 4096
	// leastSortedBytes is the mean record size from which the reads that sorting saves outweigh its cost.
	leastSortedBytes = 4 << 10
	// stageBytes is how many bytes of smaller records are made in the cache before they are copied to their room.
	stageBytes = 8 << 10
	// prefetchAhead is how many records before its turn a small record is asked of memory.
	prefetchAhead = 24
	lineBytes     = 64
)

// Batch makes the same records as Source.Append, for many consecutive events at once. It draws each event's collision
// and time once, for both its size and its bytes. The zero value is ready for Draw, and a batch can be used again.
type Batch struct {
	source *Source
	first  uint64
	// These have an element for each event. Another prefetchAhead collisions follow, within the capacity.
	collisions []int32
	times      []int64
	sizes      []uint32
	// altered lists the events, by index, whose record is not just its collision's blank with the identity filled in.
	altered []int
	places  []place
	order   []uint64 // of the places
	stages  [2][stageBytes + margin]byte
}

// Room is the memory for the records of consecutive events. It is exactly as long as they are.
type Room struct {
	ids.Range
	Bytes []byte
}

// Draw makes this the batch of some events of a schedule. It returns the lengths of their records, which last until
// the next Draw.
func (b *Batch) Draw(s *Source, schedule Schedule, events ids.Range) (sizes []uint32) {
	n := int(events.Len())
	b.source, b.first, b.altered = s, events.First, b.altered[:0]
	b.collisions, b.times, b.sizes = slices.Grow(b.collisions[:0], n+prefetchAhead)[:n], slices.Grow(b.times[:0], n)[:n], slices.Grow(b.sizes[:0], n)[:n]
	s.pickAll(b.first, b.collisions[:n+prefetchAhead])
	schedule.timesOf(b.first, b.times)
	sizes, starts := b.sizes, s.blanks.starts
	for i, c := range b.collisions {
		sizes[i] = uint32(starts[c+1] - starts[c])
	}
	if s.spoiler.below[Fatal] > 0 || len(s.faults)+len(s.gains) > 0 {
		for i, beamNs := range b.times {
			if _, mine := s.spoils(b.first + uint64(i)); mine || s.faultsAt(beamNs) != nil {
				b.altered, sizes[i] = append(b.altered, i), uint32(len(b.appendAltered(nil, i, 0)))
			} else if s.scaledAt(beamNs) {
				b.altered = append(b.altered, i)
			}
		}
	}
	return sizes
}

func (b *Batch) appendAltered(dst []byte, i int, fill ids.Fill) []byte {
	return b.source.Append(dst, fill, b.first+uint64(i), b.times[i])
}

// Emit writes the records of the rooms' events, which must be in the batch. Like a readout card, it writes past the
// processor's cache. An ordinary store would first read its place from memory, whose bandwidth limits a busy machine.
func (b *Batch) Emit(rooms []Room, fill ids.Fill) {
	for _, room := range rooms {
		from, to, dst := int(room.First-b.first), int(room.End-b.first), room.Bytes
		next, _ := slices.BinarySearch(b.altered, from)
		for _, i := range b.altered[next:] {
			if i >= to {
				break
			}
			dst = b.emitPlain(dst, from, i, fill)
			dst, from = dst[copy(dst, b.appendAltered(nil, i, fill)):], i+1
		}
		b.emitPlain(dst, from, to, fill)
	}
	b.emitPlaces(fill)
	uncached.Fence()
}

// emitPlain writes events that are not altered, or notes their places, and returns what is left of dst.
func (b *Batch) emitPlain(dst []byte, from, to int, fill ids.Fill) (rest []byte) {
	for from < to {
		if b.source.meanBytes < leastSortedBytes && b.sizes[from] <= stageBytes-lineBytes {
			dst, from = b.emitSmall(dst, from, to, fill)
			continue
		}
		size := b.sizes[from]
		if b.places = append(b.places, place{from, dst[:size]}); len(b.places) == sortedEvents {
			b.emitPlaces(fill)
		}
		dst, from = dst[size:], from+1
	}
	return dst
}

// place is the memory for the large record of the batch's event with some index.
type place struct {
	index int
	room  []byte
}

// emitPlaces writes the records of one collision one after another, so that the collision is read from memory only once.
func (b *Batch) emitPlaces(fill ids.Fill) {
	order := b.order[:0]
	for i, p := range b.places {
		order = append(order, uint64(b.collisions[p.index])*sortedEvents+uint64(i))
	}
	slices.Sort(order)
	for i, key := range order {
		p, next := b.places[key%sortedEvents], order[min(i+1, len(order)-1)]
		b.source.blanks.stream(p.room, int(key/sortedEvents), int(next/sortedEvents), fill, b.first+uint64(p.index), b.times[p.index])
	}
	b.places, b.order = b.places[:0], order
}

// emitSmall makes neighbouring records in the cache, and copies them to dst together, since each alone would have too
// few whole cache lines. One stage is copied while the other is filled. It stops at a record that is too large for a
// stage, and returns what is left of dst and of the events.
func (b *Batch) emitSmall(dst []byte, from, to int, fill ids.Fill) (rest []byte, next int) {
	var copying uncached.Copying
	var carried []byte // what the last stage had beyond dst's last whole line
	for turn := 0; ; turn ^= 1 {
		stage := b.stages[turn][:stageBytes]
		at := copy(stage, carried)
		events, bytes := b.source.blanks.stage(stage[at:], b.collisions[from:to], b.times[from:to], fill, b.first+uint64(from), &copying)
		copying.FinishUnfenced()
		from, stage = from+events, stage[:at+bytes]
		if from == to || events == 0 {
			copying = uncached.Begin(dst, stage)
			copying.FinishUnfenced()
			return dst[len(stage):], from
		}
		whole := max(len(stage)-placeInLine(dst[len(stage):]), 0)
		copying, carried, dst = uncached.Begin(dst, stage[:whole]), stage[whole:], dst[whole:]
	}
}
