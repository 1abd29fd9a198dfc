package reco

import (
	"math"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/internal/selection/exact"
)

// step describes the search of one layer. The hits in the outermost layer and in the layers far and near predict the
// hit in this one. acrossMM and zMM are how far the prediction may be off.
type step struct {
	last, layer, far, near detector.Layer // last was searched before
	acrossMM, zMM          float64
}

// steps go from the outside in. At first the beam line stands in for a layer.
var steps = [...]step{
	{4, 3, 4, beamLine, 0.7, 1.0},
	{3, 2, 4, 3, 0.35, 0.6},
	{2, 1, 3, 2, 0.2, 0.6},
	{1, 0, 3, 1, 0.15, 0.6},
}

const beamLine detector.Layer = detector.TrackerLayers

// candidates is a batch of pairs of hits that are being followed inwards, by column.
// Each hit is taken as its sideways offset from the circle through the pair and
// the beam line, which for a real track is a parabola in the radius.
// The kernels know the order of the columns.
type candidates struct {
	outer, last        [maxBatch]detector.Hit
	bend, phi          [maxBatch]float64 // of that circle, until they are fitted
	outerArc, lastArc  [maxBatch]float64
	centrePhi, centreZ [maxBatch]int
	z0, cot, d0, eta   [maxBatch]float64
	offsets            [beamLine + 1][maxBatch]float64 // 0 at both ends
	middle             [maxBatch]detector.Hit
	n                  int
	live               []int // those that have a hit in every layer so far
}

// start begins n candidates from their outer and last hits.
func (c *candidates) start(pairs *pairing, n int) {
	c.n, c.live = n, c.live[:0]
	for i := range n {
		c.live = append(c.live, i)
	}
	if kernels != portable {
		c.startQuickly()
		return
	}
	for i := range n {
		bend := pairs.bend(c.outer[i], c.last[i])
		c.bend[i], c.outerArc[i], c.lastArc[i] = bend, exact.Arc(bend, outermost.RadiusMM()), exact.Arc(bend, (outermost-1).RadiusMM())
		c.phi[i] = radians(c.outer[i]) - exact.Mul(bend, c.outerArc[i])
	}
}

// accept notes the offset of a candidate's last hit, and gives the line in z through that and the outer one.
func (c *candidates) accept(i int, layer detector.Layer) (z0, cot float64) {
	outer, h, arc, outerArc := c.outer[i], c.last[i], c.lastArc[i], c.outerArc[i]
	c.offsets[layer][i] = exact.Mul(layer.RadiusMM(), turn(outer, h)-exact.Mul(c.bend[i], arc-outerArc))
	cot = (millimetres(outer) - millimetres(h)) / (outerArc - arc)
	return millimetres(h) - exact.Mul(cot, arc), cot
}

func (c *candidates) offset(i int, layer detector.Layer) point {
	return point{radius(layer), c.offsets[layer][i]}
}

func radius(layer detector.Layer) float64 {
	if layer == beamLine {
		return 0
	}
	return layer.RadiusMM()
}

// predict sets the centre of each live candidate's next window.
func (c *candidates) predict(s *step) {
	r := s.layer.RadiusMM()
	if kernels != portable {
		c.predictQuickly(s)
		return
	}
	for _, i := range c.live {
		z0, cot := c.accept(i, s.last)
		arc := exact.Arc(c.bend[i], r)
		offset := parabolaThrough(c.offset(i, outermost), c.offset(i, s.far), c.offset(i, s.near)).at(r)
		c.centrePhi[i], c.centreZ[i] = detector.PhiStep(c.phi[i]+exact.Mul(c.bend[i], arc)+offset/r), detector.ZStep(z0+exact.Mul(cot, arc))
		c.lastArc[i] = arc
	}
}

// ask makes a window for each live candidate.
func (c *candidates) ask(q *query, s *step) {
	c.predict(s)
	w := windowAt(0, s.acrossMM/s.layer.RadiusMM(), 0, s.zMM)
	for at, i := range c.live {
		q.windows[at] = window{c.centrePhi[i], w.dPhi, c.centreZ[i], w.dZ}
	}
}

// keepNearest gives each live candidate the hit closest to the centre of its window, or drops it.
func (c *candidates) keepNearest(q *query) {
	live, kept, hits := c.live, 0, q.hits[:len(q.hits)+1]
	for at, i := range live {
		count := q.ends[at+1] - q.ends[at]
		c.last[i], live[kept] = hits[q.ends[at]], i // with no branch on whether there is one
		if kept += min(count, 1); count > 1 {
			c.last[i] = q.windows[at].nearest(q.found(at))
		}
	}
	c.live = live[:kept]
}

func (w window) nearest(hits []detector.Hit) (best detector.Hit) {
	least := math.MaxInt
	for _, h := range hits {
		across, along := int(int32(h.Phi()-w.phi)<<8>>8)*w.dZ, (h.Z()-w.z)*w.dPhi
		if distance := across*across + along*along; distance < least {
			best, least = h, distance
		}
	}
	return best
}

// fit makes tracks of the candidates that are live after the last step.
func (c *candidates) fit() {
	if kernels != portable {
		c.fitQuickly()
		return
	}
	for _, i := range c.live {
		c.z0[i], c.cot[i] = c.accept(i, 0)
		fit := parabolaThrough(c.offset(i, outermost), c.offset(i, 3), c.offset(i, 0))
		c.phi[i], c.bend[i], c.d0[i], c.eta[i] = exact.Wrap(c.phi[i]+fit.linear), c.bend[i]+fit.square, fit.constant, exact.Asinh(c.cot[i])
	}
}

type point struct{ x, y float64 }

type parabola struct{ constant, linear, square float64 }

func parabolaThrough(a, b, c point) parabola {
	ab, bc := (b.y-a.y)/(b.x-a.x), (c.y-b.y)/(c.x-b.x)
	square := (bc - ab) / (c.x - a.x)
	linear := ab - exact.Mul(square, a.x+b.x)
	return parabola{a.y - exact.Mul(a.x, linear+exact.Mul(square, a.x)), linear, square}
}

func (p parabola) at(x float64) float64 {
	return p.constant + exact.Mul(x, p.linear+exact.Mul(x, p.square))
}
