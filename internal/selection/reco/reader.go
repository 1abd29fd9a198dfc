package reco

import (
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/trigger"
)

// Work is counted in comparisons of one hit with a window. The generator sizes its
// events by it and it decides which searches are cut short, so neither the weights
// nor what is counted may change, however much of it the code can skip.
const (
	boardWork  = 140 // fetching a fragment from memory
	unpackWork = 2   // one hit of it
	windowWork = 20  // finding the start of a window
	fitWork    = 20  // extending a candidate by one layer
	// workLimit ends an algorithm's search, which is then exhausted.
	workLimit = 100_000_000
)

// instructionSet is a kind of processor. Each runs the kernels of those before it too,
// and all give the same hits and work.
type instructionSet int

const (
	portable instructionSet = iota
	avx2
	avx512
)

const (
	// slack is how many hits a kernel may read or write past the last.
	slack = 32
	// maxBatch is how many candidates take a step together.
	maxBatch = 128
)

// reader finds an event's in-time hits by region. A search is charged for a board
// when it first looks at it, whenever that board was unpacked.
type reader struct {
	layout  detector.Layout
	event   *event.Event
	offsets []uint32 // the event's
	batch   int      // how many candidates may take a step together
	work    uint64
	full    bool           // a search had no room for more candidates
	hits    []detector.Hit // of the boards unpacked so far
	boards  []unpacked
	stamp   uint32 // even, and new for each event
}

// unpacked is a board's place in hits, if it has the current event's stamp. The kernels know its layout.
type unpacked struct {
	stamp, from, count uint32
	unpaid             uint32       // the work of unpacking it, until that is charged
	least, most        detector.Hit // the bounds of its sector
}

// regular is set in the stamp of a board whose hits a kernel found in order and inside its sector.
const regular = 1

func newReader(boards int) reader {
	layout, err := detector.NewLayout(boards)
	if err != nil {
		// Too few boards to be this detector: every region reads as empty.
		return reader{}
	}
	r := reader{layout: layout, boards: make([]unpacked, boards)}
	for board := range r.boards {
		_, from, to := layout.Sector(board)
		r.boards[board].least, r.boards[board].most = detector.NewHit(from, 0, 0, 0), detector.NewHit(to, 0, 0, 0)-1
	}
	return r
}

// layers is a Spec's StartBoards for an algorithm that always reads these layers.
func layers(read ...detector.Layer) func(boards int) []int {
	return func(boards int) (list []int) {
		layout, err := detector.NewLayout(boards)
		for i := 0; i < len(read) && err == nil; i++ {
			first, count := layout.Boards(read[i])
			for board := range count {
				list = append(list, first+board)
			}
		}
		return list
	}
}

// run calls search, which takes candidates in batches so that their cache misses overlap. Batching changes the rows
// only if the search is cut short. In that case run repeats it with one candidate at a time, whose rows are the defined
// result.
func (r *reader) run(in *trigger.Input, out *trigger.Table, search func()) {
	for _, r.batch = range [...]int{maxBatch, 1} {
		out.Reset()
		r.begin(in.Event)
		search()
		if in.Exhausted = r.full || r.exhausted(); !in.Exhausted {
			break
		}
	}
	in.Work += r.work
	r.event, r.offsets = nil, nil
}

func (r *reader) begin(e *event.Event) {
	r.event, r.offsets, r.work, r.full, r.hits = e, e.Offsets, 0, false, r.hits[:0]
	if lacking := len(r.boards) - len(r.offsets); lacking > 0 {
		r.offsets = slices.Concat(r.offsets, slices.Repeat([]uint32{event.Absent}, lacking))
	}
	if r.stamp += 2; r.stamp == 0 {
		for board := range r.boards {
			r.boards[board].stamp = 0
		}
		r.stamp = 2
	}
}

// exhausted reports whether the search must stop. A batched search gives up early, so that little work is repeated.
func (r *reader) exhausted() bool {
	return r.work > workLimit || r.batch > 1 && (r.full || r.work > workLimit/4)
}

// prefetch starts to load some layers' boards from memory.
func (r *reader) prefetch(from, to detector.Layer) {
	first, _ := r.layout.Boards(from)
	last, count := r.layout.Boards(to)
	r.event.Prefetch(first, last+count-1)
}

func (r *reader) unpackLayer(layer detector.Layer) {
	first, count := r.layout.Boards(layer)
	r.unpackQuickly(first, first+count-1)
}

// whole is all of a layer's hits. It must be the first look at that layer.
func (r *reader) whole(layer detector.Layer) []detector.Hit {
	if r.boards == nil {
		return nil
	}
	first, count := r.layout.Boards(layer)
	from := len(r.hits)
	r.unpackLayer(layer)
	for i, next := 0, from; i < count; i++ {
		b := &r.boards[first+i]
		if b.stamp&^regular != r.stamp { // the kernel passed it over, so the rest are out of place
			for r.hits = r.hits[:next]; i < count; i++ {
				r.unpack(first + i)
				r.board(first + i)
			}
			break
		}
		next += int(b.count)
		r.work, b.unpaid = r.work+uint64(b.unpaid), 0
	}
	r.work += windowWork + uint64(len(r.hits)-from)
	return r.hits[from:]
}

func (r *reader) board(board int) []detector.Hit {
	b := &r.boards[board]
	if b.stamp&^regular != r.stamp {
		r.unpack(board)
	}
	r.work += uint64(b.unpaid)
	b.unpaid = 0
	return r.hits[b.from : b.from+b.count]
}

func (r *reader) unpack(board int) {
	b, from, payload := &r.boards[board], len(r.hits), r.event.Payload(board)
	r.hits = appendInTime(r.hits, payload)
	b.stamp, b.from, b.count = r.stamp, uint32(from), uint32(len(r.hits)-from)
	b.unpaid = boardWork + uint32(unpackWork*len(payload)/detector.HitBytes)
}

// appendInTime stores every hit and then keeps it or not, since a branch on
// the time would be mispredicted for every fourth hit.
func appendInTime(hits []detector.Hit, payload []byte) []detector.Hit {
	kept, count := len(hits), len(payload)/detector.HitBytes
	hits = slices.Grow(hits, count+slack)[:kept+count]
	for i := range count {
		h := detector.HitAt(payload, i)
		hits[kept] = h
		if h.InTime() {
			kept++
		}
	}
	return hits[:kept]
}
