package reco

import (
	"slices"

	"valmont.example/kestrel/detector"
)

// window is a rectangle on a layer, as its centre and half-widths in steps.
// dPhi is above 0 and less than half a turn. The kernels know its layout.
type window struct{ phi, dPhi, z, dZ int }

// windowAt makes a window from radians and millimetres.
func windowAt(phi, dPhi, z, dZ float64) window {
	return window{detector.PhiStep(phi), detector.PhiStep(dPhi), detector.ZStep(z), detector.ZStep(dZ)}
}

func (w window) holds(h detector.Hit) bool {
	return (h.Phi()-w.phi+w.dPhi)&(detector.PhiSteps-1) < 2*w.dPhi && uint(h.Z()-w.z+w.dZ) <= uint(2*w.dZ)
}

// phiRange is the steps [from, to) of the window. The end may lie past a full turn.
func (w window) phiRange() (from, to int) {
	from = (w.phi - w.dPhi) & (detector.PhiSteps - 1)
	return from, from + 2*w.dPhi
}

// query is a batch of windows on one layer, and the hits inside them.
type query struct {
	windows [maxBatch]window
	hits    []detector.Hit
	ends    [maxBatch + 1]int // window i has hits[ends[i]:ends[i+1]]
}

func (q *query) found(i int) []detector.Hit { return q.hits[q.ends[i]:q.ends[i+1]] }

// pair sets partners[j] to the hit that opened the window in which hits[from+j] was found.
func (q *query) pair(partners []detector.Hit, from int, openers []detector.Hit) {
	// A window with no hits is overwritten by the next, and so no branch depends on which have any.
	var starts [maxBatch + 1]uint8
	for i := range openers {
		starts[min(max(q.ends[i]-from, 0), len(partners))] = uint8(i)
	}
	var opener uint8
	for j := range partners {
		opener = max(opener, starts[j])
		partners[j] = openers[opener]
	}
}

// maxBatchHits bounds a query's memory. Past it, the search starts again with one window at a time.
const maxBatchHits = 1 << 18

// find fills in the hits of the query's first n windows. Hits that a board sent
// out of order may be missed.
func (r *reader) find(q *query, layer detector.Layer, n int) {
	q.hits = slices.Grow(q.hits[:0], slack)
	first, count := r.layout.Boards(layer)
	for i, unpackedFor := 0, -1; i < n; {
		done, work := r.findQuickly(q.hits, q.ends[i+1:], q.windows[i:n], r.boards[first:first+count])
		i, r.work, q.hits = i+done, r.work+uint64(work), q.hits[:q.ends[i+done]]
		switch {
		case i == n:
		case len(q.hits) > maxBatchHits:
			r.full = true
			i, q.ends[i+1] = i+1, len(q.hits)
		case unpackedFor < i && kernels != portable:
			r.unpackAround(layer, q.windows[i])
			unpackedFor = i
		default:
			q.hits = slices.Grow(r.appendWindow(q.hits, layer, q.windows[i]), slack)
			i, q.ends[i+1] = i+1, len(q.hits)
		}
	}
}

// findOne is find for a single window.
func (r *reader) findOne(q *query, layer detector.Layer, w window) []detector.Hit {
	if r.boards == nil {
		return nil
	}
	q.windows[0] = w
	r.find(q, layer, 1)
	return q.hits
}

// eachRun calls visit with the runs of boards that a window touches: one, or two if it wraps around.
func (r *reader) eachRun(layer detector.Layer, w window, visit func(first, last int)) {
	from, to := w.phiRange()
	visit(r.layout.Board(layer, from), r.layout.Board(layer, min(to, detector.PhiSteps)-1))
	if to > detector.PhiSteps {
		visit(r.layout.Board(layer, 0), r.layout.Board(layer, to-detector.PhiSteps-1))
	}
}

func (r *reader) unpackAround(layer detector.Layer, w window) { r.eachRun(layer, w, r.unpackQuickly) }

func (r *reader) prefetchAround(layer detector.Layer, w window) {
	r.eachRun(layer, w, r.event.Prefetch)
}

// appendWindow defines what a window finds and costs, and handles what the kernels leave.
func (r *reader) appendWindow(found []detector.Hit, layer detector.Layer, w window) []detector.Hit {
	r.work += windowWork
	from, to := w.phiRange()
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
