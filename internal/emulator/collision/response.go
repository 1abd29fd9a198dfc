package collision

import (
	"math"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/internal/selection/exact"
)

// The least pt, in GeV, that leaves hits in each part of the detector.
const trackerPt, calorimeterPt, muonPt = 0.5, 1, 2

// reaches reports whether p leaves a hit in a layer.
func (p *Particle) reaches(layer detector.Layer) bool {
	switch {
	case !(math.Abs(p.CotTheta) <= detector.MaxCotTheta):
		return false
	case layer < detector.TrackerLayers:
		return p.Charge != 0 && p.Pt >= trackerPt
	case layer >= detector.MuonInner:
		return p.Species == Muon && p.Pt >= muonPt
	}
	return p.Pt >= calorimeterPt && (p.Species == Hadron || p.Species == Electromagnetic && layer == detector.ECal)
}

// measure digitises p's crossing of a layer that it reaches.
func (p *Particle) measure(layer detector.Layer, r *random) detector.Hit {
	acrossMM, zMM, amplitude := 0.025, 0.12, r.ionisation()
	switch {
	case layer >= detector.MuonInner:
		acrossMM, zMM = 0.5, 2
	case layer >= detector.ECal:
		acrossMM, zMM = 10, 10
		counts := p.deposit(layer) * (1 + r.spread(0.12)) / detector.GeVPerCount
		amplitude = int(min(counts, detector.MaxAmplitude))
	}
	radius, bend := layer.RadiusMM(), p.bend()
	arc := exact.Arc(bend, radius)
	phi := p.Phi + exact.Mul(bend, arc) + (p.D0+r.spread(acrossMM))/radius
	z := p.Z0 + exact.Mul(p.CotTheta, arc) + r.spread(zMM)
	return detector.NewHit(detector.PhiStep(phi), detector.ZStep(z), r.promptTime(), amplitude)
}

// deposit is the transverse energy that p leaves in a calorimeter.
func (p *Particle) deposit(layer detector.Layer) float64 {
	switch {
	case p.Species == Electromagnetic:
		return p.Pt
	case layer == detector.ECal:
		return 0.25 * p.Pt
	}
	return 0.75 * p.Pt
}

func (r *random) ionisation() int { return 40 + r.below(120) }

func (r *random) promptTime() int8 { return int8(r.spread(detector.Gate / 2)) }

// noise draws a hit with no particle behind it, between two steps of phi. It
// stands for earlier crossings, looping tracks and the electronics, so three
// in four are out of time.
func (r *random) noise(layer detector.Layer, from, to int) detector.Hit {
	z := exact.Mul(layer.RadiusMM(), r.cot(2.4)) + r.spread(vertexSpreadMM)
	amplitude := r.ionisation()
	if layer == detector.ECal || layer == detector.HCal {
		amplitude /= 32
	}
	return detector.NewHit(from+r.below(to-from), detector.ZStep(z), int8(r.below(8*detector.Gate+1)-4*detector.Gate), amplitude)
}

// appendPileUp adds the soft tracks of the crossing's other collisions.
func appendPileUp(particles []Particle, r random, meanTracks float64) []Particle {
	const tracksPerVertex, maxPt = 20, 1.8
	var z float64
	for i := range r.count(meanTracks) {
		if i%tracksPerVertex == 0 {
			z = r.spread(vertexSpreadMM)
		}
		particles = append(particles, Particle{
			Charge: r.sign(), Pt: 1 / r.between(1/maxPt, 1/trackerPt), Phi: r.angle(), CotTheta: r.cot(2.39), Z0: z,
		})
	}
	return particles
}

// showers reports whether a busy event's shower reaches a layer. It is a
// splash from the beam halo, which lights a narrow strip along the two inner
// muon stations. Every pair of its hits must be tried, and none is a muon.
func showers(layer detector.Layer) bool {
	return layer == detector.MuonInner || layer == detector.MuonMiddle
}

func (r *random) showerHit(layer detector.Layer, phi float64) detector.Hit {
	const halfWidth = 0.012
	z := layer.RadiusMM() * r.between(-detector.MaxCotTheta, detector.MaxCotTheta)
	return detector.NewHit(detector.PhiStep(phi+r.spread(halfWidth)), detector.ZStep(z), r.promptTime(), r.ionisation())
}
