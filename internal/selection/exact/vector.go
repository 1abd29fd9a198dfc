package exact

import "math"

// Vector is a four-momentum.
type Vector struct{ X, Y, Z, E float64 }

// NewVector is the four-momentum of a particle of the given mass.
func NewVector(pt, phi, pz, mass float64) Vector {
	sin, cos := Sincos(phi)
	return Vector{Mul(pt, cos), Mul(pt, sin), pz, Hypot(Hypot(pt, pz), mass)}
}

// Add is the sum of two four-momenta.
func (v Vector) Add(w Vector) Vector { return Vector{v.X + w.X, v.Y + w.Y, v.Z + w.Z, v.E + w.E} }

// Pt is the momentum across the beam.
func (v Vector) Pt() float64 { return Hypot(v.X, v.Y) }

// Phi is the azimuth.
func (v Vector) Phi() float64 { return Atan2(v.Y, v.X) }

// Mass is the invariant mass.
func (v Vector) Mass() float64 { return math.Sqrt(max(0, Mul(v.E, v.E)-v.dot(v))) }

// Boost takes v from the rest frame of parent to the frame parent is given in.
func (v Vector) Boost(parent Vector) Vector {
	mass := parent.Mass()
	energy := (Mul(v.E, parent.E) + v.dot(parent)) / mass
	along := (v.E + energy) / (parent.E + mass)
	return Vector{v.X + Mul(along, parent.X), v.Y + Mul(along, parent.Y), v.Z + Mul(along, parent.Z), energy}
}

func (v Vector) dot(w Vector) float64 { return Mul(v.X, w.X) + Mul(v.Y, w.Y) + Mul(v.Z, w.Z) }
