package particles

import (
	"cmp"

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

// ChargeSign returns -1, 0 or 1. It asks go-hep only about hadrons and the common elementary codes, because go-hep
// misreads other elementary codes and panics on some.
func (p Particle) ChargeSign() int {
	code, sign := max(p.PDG, -p.PDG), cmp.Compare(p.PDG, 0)
	switch kind, elementary := p.elementary(); {
	case code == 9900041 || code == 9900042: // doubly charged Higgs bosons
		return sign
	case elementary && darkMatter(kind):
		return 0
	case elementary:
		code = kind
	case code < 10_000_000 && !heppdt.PID(code).IsDyon() && (code/100%10 == 0 || code/10%10 == 0 && code/1000%10 == 0):
		return 0 // no hadron has such digits
	}
	return sign * cmp.Compare(heppdt.PID(code).Charge(), 0)
}

// Invisible reports whether the particle leaves a detector unseen: a neutrino, or
// a new elementary particle with neither charge nor colour.
func (p Particle) Invisible() bool {
	const gluon, graviton = 21, 39
	kind, elementary := p.elementary()
	neutrino := kind == 12 || kind == 14 || kind == 16 || kind == 18
	partner := max(p.PDG, -p.PDG) >= 1_000_000 && kind != gluon
	return elementary && p.ChargeSign() == 0 && (neutrino || partner || kind == graviton || darkMatter(kind))
}
