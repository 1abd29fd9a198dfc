package reco

import (
	"math"
	"slices"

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

// helix is a path. At radius r it is at the azimuth
// phi + bend*Arc(bend, r) + d0/r, and at z0 + cot*Arc(bend, r).
type helix struct{ phi, bend, d0, z0, cot float64 }

type track struct {
	helix
	eta float64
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
	fieldTesla float64
	pairs      pairing
	outer      query
	second     query
	inner      query
	candidates candidates
	found      []track
}

// newFinder makes a finder of tracks above about minPt.
func newFinder(s trigger.Setup, minPt float64) finder {
	return finder{reader: newReader(s.Boards), fieldTesla: s.Calibration["field_tesla"], pairs: newPairing(outermost, outermost-1, minPt)}
}

// searchRegion overwrites f.found with the tracks whose outermost hit is in the region.
func (f *finder) searchRegion(region window) {
	const (
		coldWork  = 100_000                // past which waits for memory no longer matter
		coreSteps = detector.PhiSteps / 42 // how far from the region's centre most tracks cross the inner layers
	)
	if f.found = f.found[:0]; f.boards == nil {
		return
	}
	wider := region
	wider.dPhi += f.pairs.dPhi
	if f.work < coldWork {
		f.prefetchAround(outermost, region)
		f.prefetchAround(outermost-1, wider)
		for i := range steps {
			f.prefetchAround(steps[i].layer, window{phi: region.phi, dPhi: coreSteps})
		}
	}
	outers := f.findOne(&f.outer, outermost, region)
	f.unpackAround(outermost-1, wider)
	f.search(outers)
}

// search overwrites f.found with the tracks that end in some hits of the outermost layer.
func (f *finder) search(outers []detector.Hit) {
	f.found = f.found[:0]
	c := &f.candidates
	for outers := range slices.Chunk(outers, f.batch) {
		for i, outer := range outers {
			f.second.windows[i] = f.pairs.window(outer)
		}
		f.find(&f.second, outermost-1, len(outers))
		for from := 0; from < len(f.second.hits); from += f.batch {
			if f.exhausted() || len(f.found) >= maxTracks {
				f.full = true
				return
			}
			n := copy(c.last[:f.batch], f.second.hits[from:])
			f.second.pair(c.outer[:n], from, outers)
			f.follow(n)
			f.full = f.full || f.batch > 1 && len(f.found) >= maxTracks
		}
		if f.exhausted() {
			return
		}
	}
}

// follow adds the tracks that the first n candidates begin, if every layer has a hit for them.
func (f *finder) follow(n int) {
	c := &f.candidates
	c.start(&f.pairs, n)
	for i := range steps {
		step := &steps[i]
		c.ask(&f.inner, step)
		f.find(&f.inner, step.layer, len(c.live))
		f.work += uint64(fitWork*len(c.live) + len(f.inner.hits))
		if c.keepNearest(&f.inner); len(c.live) == 0 {
			return
		}
		if i == 0 {
			copy(c.middle[:n], c.last[:])
		}
	}
	c.fit()
	for _, i := range c.live {
		f.found = append(f.found, track{helix{c.phi[i], c.bend[i], c.d0[i], c.z0[i], c.cot[i]}, c.eta[i], c.middle[i]})
	}
}

// write adds a row of trackColumns.
func (f *finder) write(out *trigger.Table, t *track) {
	pt := f.pt(t.bend)
	out.Add(pt, t.eta, t.phi, math.Copysign(1, -t.bend), t.d0, t.z0, pt*t.cot)
}

func (f *finder) pt(bend float64) float64 {
	const straightest = 1e-8 // bends below this are lost in the resolution
	if bend = math.Abs(bend); bend < straightest {
		bend = straightest
	}
	return detector.BendPerTesla * f.fieldTesla / bend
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
