package particles

import (
	"cmp"
	"slices"

	"go-hep.org/x/hep/heppdt"
)

// elementary returns the last two digits of a code that has no quark digits, as
// the Standard Model's elementary particles, their partners and excitations have.
func (p Particle) elementary() (kind int, ok bool) {
	code := max(p.PDG, -p.PDG)
	return code % 100, code < 10_000_000 && code%10_000 < 100 && !heppdt.PID(code).IsDyon()
}

// darkMatter reports whether a code is one of those that the Particle Data Group reserves for dark matter and its
// mediators.
func darkMatter(kind int) bool { return kind >= 51 && kind <= 60 }

// hiddenValley reports whether the code is that of a gauge boson, quark or hadron of a hidden valley. None of those has
// electric charge or colour, whatever the last digits suggest.
func (p Particle) hiddenValley() bool {
	code := max(p.PDG, -p.PDG)
	return code >= 4_900_021 && code < 4_910_000
}

// known reports whether the particle's charge and colour can be told, from the file's declaration or from the Particle
// Data Group's numbering scheme. Authors of models pick other codes freely, so the digits of those mean nothing.
func (p Particle) known() bool {
	code := max(p.PDG, -p.PDG)
	id, family := heppdt.PID(code), code/100_000
	if p.declared != nil || p.hiddenValley() || id.IsNucleus() || id.IsDyon() {
		return true
	}
	// The families are the Standard Model, supersymmetry (10 and 20), excited fermions (40), Kaluza-Klein states (50 to
	// 61), unusual mesons (90), and left-right symmetry and generators' own states (99).
	if kind, elementary := p.elementary(); elementary {
		assigned := kind >= 1 && kind <= 25 || kind >= 32 && kind <= 46 || darkMatter(kind)
		return assigned && slices.Contains([]int{0, 10, 20, 40, 50, 51, 61, 99}, family)
	}
	return hadronDigits(code) && slices.Contains([]int{0, 1, 2, 3, 10, 90, 99}, family)
}

// hadronDigits reports whether a code has the quark digits of a meson, a diquark or a baryon.
func hadronDigits(code int) bool { return code/100%10 != 0 && (code/10%10 != 0 || code/1000%10 != 0) }

// ChargeSign returns -1, 0 or 1. It asks go-hep only about hadrons and the common elementary codes, because go-hep
// misreads other elementary codes and panics on some.
func (p Particle) ChargeSign() int {
	code, sign := max(p.PDG, -p.PDG), cmp.Compare(p.PDG, 0)
	switch kind, elementary := p.elementary(); {
	case p.declared != nil:
		return cmp.Compare(p.declared.threeCharge, 0)
	case p.hiddenValley():
		return 0
	case code == 9900041 || code == 9900042: // doubly charged Higgs bosons
		return sign
	case elementary && darkMatter(kind):
		return 0
	case elementary:
		code = kind
	case code < 10_000_000 && !heppdt.PID(code).IsDyon() && !hadronDigits(code):
		return 0
	}
	return sign * cmp.Compare(heppdt.PID(code).Charge(), 0)
}

// Invisible reports whether the particle leaves a detector unseen: a neutrino, or
// a new particle with neither charge nor colour.
func (p Particle) Invisible() bool {
	if p.declared != nil {
		return p.declared.threeCharge == 0 && !p.declared.coloured
	}
	if p.hiddenValley() {
		return true
	}
	const gluon, graviton = 21, 39
	kind, elementary := p.elementary()
	neutrino := kind == 12 || kind == 14 || kind == 16 || kind == 18
	partner := max(p.PDG, -p.PDG) >= 1_000_000 && kind != gluon
	return elementary && p.ChargeSign() == 0 && (neutrino || partner || kind == graviton || darkMatter(kind))
}
