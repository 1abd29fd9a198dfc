package reco

import (
	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/trigger"
)

// Work is counted in comparisons of one hit with a window. The weights make it
// follow the measured time of an event that is not in cache.
const (
	boardWork  = 140 // fetching a fragment from memory
	unpackWork = 2   // one hit of it
	windowWork = 20  // finding the start of a window
	fitWork    = 20  // extending a candidate by one layer
	// workLimit ends an algorithm's search, which is then exhausted.
	workLimit = 100_000_000
)

// reader finds an event's in-time hits by region. It unpacks a board when it is
// first needed, so a search pays only for the boards that it looks at.
type reader struct {
	layout detector.Layout
	event  *event.Event
	work   uint64
	full   bool           // a search had no room for more candidates
	hits   []detector.Hit // of the boards unpacked so far
	boards []unpacked
	serial uint64 // counts events
}

// unpacked is a board's place in hits, if serial is the current event's.
type unpacked struct {
	serial   uint64
	from, to int32
}

func newReader(boards int) reader {
	layout, err := detector.NewLayout(boards)
	if err != nil {
		// Too few boards to be this detector: every region reads as empty.
		return reader{}
	}
	return reader{layout: layout, boards: make([]unpacked, boards)}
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

func (r *reader) begin(in *trigger.Input) {
	r.event, r.work, r.full, r.hits = in.Event, 0, false, r.hits[:0]
	r.serial++
}

func (r *reader) end(in *trigger.Input) {
	in.Work += r.work
	in.Exhausted = r.full || r.exhausted()
	r.event = nil
}

func (r *reader) exhausted() bool { return r.work > workLimit }

func (r *reader) board(board int) []detector.Hit {
	b := &r.boards[board]
	if b.serial != r.serial {
		from := len(r.hits)
		payload := r.event.Payload(board)
		r.hits = appendInTime(r.hits, payload)
		r.work += boardWork + uint64(unpackWork*len(payload)/detector.HitBytes)
		*b = unpacked{r.serial, int32(from), int32(len(r.hits))}
	}
	return r.hits[b.from:b.to]
}

// appendInTime stores every hit and then keeps it or not, since a branch on
// the time would be mispredicted for every fourth hit.
func appendInTime(hits []detector.Hit, payload []byte) []detector.Hit {
	kept, count := len(hits), len(payload)/detector.HitBytes
	if kept+count > cap(hits) {
		hits = append(make([]detector.Hit, 0, 2*(kept+count)), hits...)
	}
	hits = hits[:kept+count]
	for i := range count {
		h := detector.HitAt(payload, i)
		hits[kept] = h
		if h.InTime() {
			kept++
		}
	}
	return hits[:kept]
}

// window is a rectangle on a layer, as its centre and half-widths in steps.
// dPhi is less than half a turn, or the whole layer is meant.
type window struct{ phi, dPhi, z, dZ int }

var wholeLayer = window{phi: detector.PhiSteps / 2, dPhi: detector.PhiSteps / 2, dZ: detector.MaxZ + 1}

// windowAt makes a window from radians and millimetres.
func windowAt(phi, dPhi, z, dZ float64) window {
	return window{detector.PhiStep(phi), detector.PhiStep(dPhi), detector.ZStep(z), detector.ZStep(dZ)}
}

// find overwrites found with the layer's hits inside w. Hits that a board sent
// out of order may be missed.
func (r *reader) find(found []detector.Hit, layer detector.Layer, w window) []detector.Hit {
	found = found[:0]
	if r.boards == nil {
		return found
	}
	r.work += windowWork
	from := (w.phi - w.dPhi) & (detector.PhiSteps - 1)
	to := from + 2*w.dPhi
	found = r.appendRange(found, layer, from, min(to, detector.PhiSteps), w)
	if to > detector.PhiSteps {
		found = r.appendRange(found, layer, 0, to-detector.PhiSteps, w)
	}
	return found
}

func (r *reader) appendRange(found []detector.Hit, layer detector.Layer, from, to int, w window) []detector.Hit {
	first, last := r.layout.Board(layer, from), r.layout.Board(layer, to-1)
	for board := first; board <= last; board++ {
		hits := r.board(board)
		if board == first {
			hits = hits[countBelow(hits, from):]
		}
		if board == last {
			hits = hits[:countBelow(hits, to)]
		}
		r.work += uint64(len(hits))
		found = appendWithinZ(found, hits, w.z-w.dZ, 2*w.dZ)
	}
	return found
}

func appendWithinZ(found, hits []detector.Hit, from, width int) []detector.Hit {
	for _, h := range hits {
		if uint(h.Z()-from) <= uint(width) {
			found = append(found, h)
		}
	}
	return found
}

// countBelow is the number of sorted hits before phi. Unlike a search from
// package slices, it has no branch that depends on the hits.
func countBelow(hits []detector.Hit, phi int) int {
	below := 0
	for n := len(hits); n > 0; n /= 2 {
		half := (n + 1) / 2
		below += half & ((hits[below+half-1].Phi() - phi) >> 63)
	}
	return below
}

// radians is a hit's azimuth.
func radians(h detector.Hit) float64 { return float64(float64(h.Phi()) * detector.RadiansPerStep) }

// millimetres is a hit's place along the beam.
func millimetres(h detector.Hit) float64 { return float64(float64(h.Z()) * detector.MMPerStep) }

// turn is the azimuth of b less that of a, the short way round.
func turn(a, b detector.Hit) float64 {
	return float64(float64(int32(b.Phi()-a.Phi())<<8>>8) * detector.RadiansPerStep)
}
