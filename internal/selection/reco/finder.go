package reco

import (
	"math"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/trigger"
)

const (
	outermost detector.Layer = detector.TrackerLayers - 1
	// beamLengthMM bounds the z of a collision on either side.
	beamLengthMM = 200
	// bendAtOneGeV turns a threshold in pt into one in bend. Searches use the
	// nominal field, so that calibration changes values and never what is found.
	bendAtOneGeV = detector.BendPerTesla * detector.FieldTesla
)

// helix is a track. At radius r it is at the azimuth
// phi + bend*Arc(bend, r) + d0/r, and at z0 + cot*Arc(bend, r).
type helix struct {
	phi, bend, d0, z0, cot float64
	// middle is its hit in layer 3, which tells whether two are the same track.
	middle detector.Hit
}

var trackColumns = []string{"pt", "eta", "phi", "charge", "d0", "z0", "pz"}

// Places in trackColumns.
const (
	trackPt = iota
	trackEta
	trackPhi
	trackCharge
	trackD0
	trackZ0
	trackPz
)

// finder follows tracks inwards from pairs of hits in the two outer layers of
// the tracker, where hits are sparsest.
type finder struct {
	reader
	fieldTesla           float64
	outer, second, inner []detector.Hit
	found                []helix
}

func newFinder(s trigger.Setup) finder {
	return finder{reader: newReader(s.Boards), fieldTesla: s.Calibration["field_tesla"]}
}

// search overwrites f.found with the tracks above about minPt whose outermost
// hit is in the region.
func (f *finder) search(region window, minPt float64) {
	f.found = f.found[:0]
	pairs := newPairing(outermost, outermost-1, minPt)
	f.outer = f.find(f.outer, outermost, region)
	for _, outer := range f.outer {
		f.second = f.find(f.second, outermost-1, pairs.window(outer))
		for _, second := range f.second {
			if f.exhausted() || len(f.found) == maxTracks {
				f.full = true
				return
			}
			f.follow(outer, second, pairs.bend(outer, second))
		}
		if f.exhausted() {
			return
		}
	}
}

// steps lists, from the outside in, the layer to search, the two found layers
// that with the outermost predict its hit, and how far off that may be. At
// first the beam line stands in for a layer.
var steps = [...]struct {
	layer, far, near detector.Layer
	acrossMM, zMM    float64
}{
	{3, 4, beamLine, 0.7, 1.0},
	{2, 4, 3, 0.35, 0.6},
	{1, 3, 2, 0.2, 0.6},
	{0, 3, 1, 0.15, 0.6},
}

const beamLine detector.Layer = detector.TrackerLayers

// follow adds the track that two hits begin, if every layer has a hit for it.
// It works with each hit's sideways offset from the circle through the pair and
// the beam line, which for a real track is a parabola in the radius.
func (f *finder) follow(outer, second detector.Hit, bend float64) {
	outerArc := exact.Arc(bend, outermost.RadiusMM())
	var offsets [beamLine + 1]point
	offsets[outermost] = point{outermost.RadiusMM(), 0}
	t := helix{bend: bend}
	accept := func(layer detector.Layer, arc float64, h detector.Hit) {
		r := layer.RadiusMM()
		offsets[layer] = point{r, exact.Mul(r, turn(outer, h)-exact.Mul(bend, arc-outerArc))}
		t.cot = (millimetres(outer) - millimetres(h)) / (outerArc - arc)
		t.z0 = millimetres(h) - exact.Mul(t.cot, arc)
	}
	accept(outermost-1, exact.Arc(bend, (outermost-1).RadiusMM()), second)
	t.phi = radians(outer) - exact.Mul(bend, outerArc)
	for i, step := range steps {
		r := step.layer.RadiusMM()
		arc := exact.Arc(bend, r)
		offset := parabolaThrough(offsets[outermost], offsets[step.far], offsets[step.near]).at(r)
		w := windowAt(t.phi+exact.Mul(bend, arc)+offset/r, step.acrossMM/r, t.z0+exact.Mul(t.cot, arc), step.zMM)
		h, ok := f.nearest(step.layer, w)
		if !ok {
			return
		}
		if i == 0 {
			t.middle = h
		}
		accept(step.layer, arc, h)
	}
	fit := parabolaThrough(offsets[outermost], offsets[3], offsets[0])
	t.d0, t.phi, t.bend = fit.constant, exact.Wrap(t.phi+fit.linear), bend+fit.square
	f.found = append(f.found, t)
}

// nearest finds the hit closest to the centre of a window.
func (f *finder) nearest(layer detector.Layer, w window) (best detector.Hit, ok bool) {
	f.inner = f.find(f.inner, layer, w)
	f.work += fitWork + uint64(len(f.inner))
	least := math.MaxInt
	for _, h := range f.inner {
		across, along := int(int32(h.Phi()-w.phi)<<8>>8)*w.dZ, (h.Z()-w.z)*w.dPhi
		if distance := across*across + along*along; distance < least {
			best, least = h, distance
		}
	}
	return best, len(f.inner) > 0
}

// write adds a row of trackColumns.
func (f *finder) write(out *trigger.Table, t helix) {
	pt := f.pt(t)
	out.Add(pt, exact.Asinh(t.cot), t.phi, math.Copysign(1, -t.bend), t.d0, t.z0, pt*t.cot)
}

func (f *finder) pt(t helix) float64 {
	const straightest = 1e-8 // bends below this are lost in the resolution
	return detector.BendPerTesla * f.fieldTesla / max(math.Abs(t.bend), straightest)
}

// pairing relates the hits that one track leaves in two neighbouring layers.
type pairing struct {
	gapMM, meanRadiusMM float64
	dPhi, dZ            int // half-widths of the window at z = 0
	zScale, dZScale     int // its centre and growth for each step of z, in 1/65536
}

func newPairing(from, to detector.Layer, minPt float64) pairing {
	r0, r1 := from.RadiusMM(), to.RadiusMM()
	bend := bendAtOneGeV / minPt
	arc0, arc1 := exact.Arc(bend, r0), exact.Arc(bend, r1)
	straight, bent := int(r1/r0*65536), int(arc1/arc0*65536)
	return pairing{
		gapMM: r1 - r0, meanRadiusMM: exact.Mul(r0+r1, 0.5),
		dPhi:   detector.PhiStep(bend * math.Abs(arc1-arc0)),
		dZ:     detector.ZStep(beamLengthMM * math.Abs(r1-r0) / r0),
		zScale: (straight + bent) / 2, dZScale: max(straight-bent, bent-straight)/2 + 1,
	}
}

// window is where a track from the beam line through h can cross the other layer.
func (p *pairing) window(h detector.Hit) window {
	z := h.Z()
	return window{h.Phi(), p.dPhi, z * p.zScale >> 16, p.dZ + max(z, -z)*p.dZScale>>16}
}

// bend is that of the circle through both hits and the beam line.
func (p *pairing) bend(from, to detector.Hit) float64 {
	slope := turn(from, to) / p.gapMM
	return slope / exact.Hypot(1, slope*p.meanRadiusMM)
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
