package collision

import (
	"math"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/internal/selection/reco"
)

// Process is what happened in a collision, besides pile-up and a soft jet.
type Process uint8

// The processes. The reference menu rejects Quiet in stage one and the
// backgrounds in stage two, and saves the rest.
const (
	Quiet            Process = iota
	CharmBackground          // a displaced pair, lighter than a D0
	MuonBackground           // two muons between the resonances
	JetBackground            // a jet of middling energy
	PhotonBackground         // a neutral pion inside a jet
	Charm
	JPsi
	Upsilon
	Z
	Jet
	Photon
	FromFile // read from one of the scenario's signal files
	processes
)

// Masses and widths in GeV.
const (
	charmMass, jpsiMass, upsilonMass = 1.86484, 3.0969, 9.4604
	zMass, zWidth                    = 91.1876, 2.4952
)

// Species says how a particle shows in the detector.
type Species uint8

// The species.
const (
	Hadron          Species = iota // stops in the calorimeters
	Electromagnetic                // a photon or electron: stops in the first
	Muon                           // passes through to the muon stations
)

// Particle is a particle's path, traced back to its closest approach to the beam.
type Particle struct {
	Species  Species
	Charge   float64
	Pt       float64 // GeV
	Phi      float64
	CotTheta float64 // pz/pt
	D0, Z0   float64 // mm
}

// Truth is what a collision was made from. None of it is in the payloads.
type Truth struct {
	Process Process
	Busy    bool
	// Mass is that of the parent, in GeV, if the process is a decay. The first
	// two particles are then its daughters.
	Mass      float64
	Particles []Particle
}

const (
	// vertexSpreadMM bounds the z of a collision on either side.
	vertexSpreadMM = 120
	// decayPt, in GeV, is the least that a generated daughter has. It lies above
	// the thresholds of every variant of the reference menu.
	decayPt = 3.3
)

// generator makes one collision's particles.
type generator struct {
	random
	Truth
	phi, z float64 // direction of the hard process, and its place on the beam
}

func generate(r random, process Process) Truth {
	g := generator{random: r, Truth: Truth{Process: process}}
	g.phi, g.z = g.angle(), g.spread(vertexSpreadMM)
	switch process {
	case Quiet:
		if g.below(2) == 0 {
			g.add(Muon, g.sign(), g.between(2.2, 8), g.cot(2.3), 0)
		}
	case CharmBackground:
		g.displacedDecay(g.between(0.9, 1.3))
	case MuonBackground:
		g.dimuon([]float64{g.between(4.5, 8), g.between(12, 50)}[g.below(2)], 16)
	case JetBackground:
		g.jet(g.between(68, 82))
	case PhotonBackground:
		g.photon(g.between(45, 65), 3)
	case Charm:
		g.displacedDecay(charmMass)
	case JPsi:
		g.dimuon(jpsiMass, 25)
	case Upsilon:
		g.dimuon(upsilonMass, 20)
	case Z:
		const tails = 1.52 // radians of the Breit-Wigner's angle, some 25 GeV
		sin, cos := exact.Sincos(g.between(-tails, tails))
		g.dimuon(zMass+zWidth/2*sin/cos, 30)
	case Jet:
		g.jet(g.between(130, 300))
	case Photon:
		g.photon(g.between(40, 120), 0)
	}
	g.recoil()
	return g.Truth
}

// add makes a prompt particle within spread of the direction (g.phi, cot).
func (g *generator) add(species Species, charge, pt, cot, spread float64) {
	g.Particles = append(g.Particles, Particle{
		Species: species, Charge: charge, Pt: pt, Z0: g.z,
		Phi: g.phi + g.spread(spread), CotTheta: cot + exact.Mul(g.spread(spread), exact.Hypot(1, cot)),
	})
}

// recoil adds a soft jet on the far side from the hard process.
func (g *generator) recoil() {
	g.phi += math.Pi + g.between(-1, 1)
	cot := g.cot(2.2)
	for range 3 {
		g.add(Hadron, g.sign(), g.between(3, 6), cot, 0.05)
	}
}

func (g *generator) jet(et float64) {
	var shares [6]float64
	var sum float64
	for i := range shares {
		shares[i] = g.between(1, 3)
		sum += shares[i]
	}
	cot := g.cot(2.2)
	for i, share := range shares {
		if i%3 == 0 {
			g.add(Electromagnetic, 0, et*share/sum, cot, 0.05)
		} else {
			g.add(Hadron, g.sign(), et*share/sum, cot, 0.05)
		}
	}
}

func (g *generator) photon(et float64, hadrons int) {
	cot := g.cot(2.2)
	g.add(Electromagnetic, 0, et, cot, 0)
	for range hadrons {
		g.add(Hadron, g.sign(), g.between(2.6, 4), cot, 0.05)
	}
}

func (g *generator) dimuon(mass, maxPt float64) {
	pair := g.decay(mass, maxPt, decayPt, Muon, reco.MuonMass, reco.MuonMass)
	g.Particles = append(g.Particles, pair[:]...)
}

// displacedDecay draws from the long-lived tail, in which both daughters
// clearly miss the beam line.
func (g *generator) displacedDecay(mass float64) {
	const minPt, minD0MM, maxD0MM = 4, 0.35, 1.5
	for {
		pair := g.decay(mass, 18, minPt, Hadron, reco.KaonMass, reco.PionMass)
		flight := g.between(2, 12)
		cot := (exact.Mul(pair[0].Pt, pair[0].CotTheta) + exact.Mul(pair[1].Pt, pair[1].CotTheta)) / (pair[0].Pt + pair[1].Pt)
		clear := true
		for i := range pair {
			p := &pair[i]
			sin, cos := exact.Sincos(g.phi - p.Phi)
			along := flight * cos
			p.D0 = flight * sin
			p.Phi -= exact.Mul(2*p.bend(), along)
			p.Z0 += exact.Mul(flight, cot) - exact.Mul(along, p.CotTheta)
			clear = clear && math.Abs(p.D0) > minD0MM && math.Abs(p.D0) < maxD0MM
		}
		if clear {
			g.Particles = append(g.Particles, pair[:]...)
			return
		}
	}
}

// decay draws isotropic two-body decays until both daughters are above minPt
// and inside the acceptance.
func (g *generator) decay(mass, maxPt, minPt float64, species Species, massA, massB float64) [2]Particle {
	g.Mass = mass
	energyA := (exact.Mul(mass, mass) + exact.Mul(massA, massA) - exact.Mul(massB, massB)) / (2 * mass)
	momentum := math.Sqrt(exact.Mul(energyA, energyA) - exact.Mul(massA, massA))
	for {
		pt := g.between(0, maxPt)
		parent := exact.NewVector(pt, g.phi, exact.Mul(exact.Hypot(pt, mass), g.cot(2.2)), mass)
		cos := g.between(-1, 1)
		a := exact.NewVector(momentum*math.Sqrt(1-exact.Mul(cos, cos)), g.angle(), exact.Mul(momentum, cos), massA)
		b := exact.Vector{X: -a.X, Y: -a.Y, Z: -a.Z, E: exact.Hypot(momentum, massB)}
		charge := g.sign()
		pair := [2]Particle{newParticle(species, charge, a.Boost(parent)), newParticle(species, -charge, b.Boost(parent))}
		if min(pair[0].Pt, pair[1].Pt) > minPt &&
			max(math.Abs(pair[0].CotTheta), math.Abs(pair[1].CotTheta)) < 0.99*detector.MaxCotTheta {
			pair[0].Z0, pair[1].Z0 = g.z, g.z
			return pair
		}
	}
}

func newParticle(species Species, charge float64, p exact.Vector) Particle {
	return Particle{Species: species, Charge: charge, Pt: p.Pt(), Phi: p.Phi(), CotTheta: p.Z / p.Pt()}
}

func (p *Particle) bend() float64 {
	return -p.Charge * (detector.BendPerTesla * detector.FieldTesla) / p.Pt
}
