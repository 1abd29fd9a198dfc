// Package particles reads collisions from the files that physicists exchange:
// CMS open-data CSV, HepMC 2 and 3 text, and Les Houches events.
package particles

import "errors"

// Particle is a final-state particle, with its momentum in GeV.
type Particle struct {
	PDG        int
	Px, Py, Pz float64
}

// ChargeSign is -1, 0 or 1.
func (p Particle) ChargeSign() int { return 0 }

// ReadFile calls each with the particles of every collision in a file.
func ReadFile(path string, each func([]Particle) error) error { return errors.ErrUnsupported }
