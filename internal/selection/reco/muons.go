package reco

import (
	"math"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/trigger"
)

// stubFinder pairs hits in the inner and middle stations, and confirms the pair in
// the outer one. The pairing is quadratic in the hits of a region, which is what
// makes a shower expensive.
type stubFinder struct {
	regionalFinder
	pairs                     pairing
	firsts, seconds, confirms []detector.Hit
}

// muonFinder looks for each stub's track.
type muonFinder struct{ stubFinder }

// How far a stub's last hit, and its track, may be from where they are expected.
const (
	stubAcrossMM, stubZMM   = 5, 12
	trackAcrossMM, trackZMM = 12, 60
	matchMM                 = 15
)

func newStubFinder(s trigger.Setup) stubFinder {
	return stubFinder{
		regionalFinder: regionalFinder{finder: newFinder(s)},
		pairs:          newPairing(detector.MuonInner, detector.MuonMiddle, hardPt),
	}
}

func newStubs(s trigger.Setup) trigger.Algorithm { return new(newStubFinder(s)) }
func newMuons(s trigger.Setup) trigger.Algorithm { return &muonFinder{newStubFinder(s)} }

func (m *stubFinder) Run(in *trigger.Input, out *trigger.Table) {
	m.begin(in)
	defer m.end(in)
	m.eachStub(func(stub helix, _ detector.Hit) {
		if m.full = out.Len() == maxTracks; !m.full {
			out.Add(m.pt(stub), exact.Asinh(stub.cot), exact.Wrap(stub.phi))
		}
	})
}

func (m *muonFinder) Run(in *trigger.Input, out *trigger.Table) {
	m.begin(in)
	defer m.end(in)
	m.eachStub(func(stub helix, first detector.Hit) {
		m.search(stub.crossing(outermost, trackAcrossMM, trackZMM), hardPt)
		for _, t := range m.found {
			if math.Abs(t.bend) < 1.1*bendAtOneGeV/hardPt && t.crossing(detector.MuonInner, matchMM, matchMM).holds(first) {
				m.writeOnce(out, t)
			}
		}
	})
}

func (m *stubFinder) eachStub(found func(stub helix, first detector.Hit)) {
	m.firsts = m.find(m.firsts, detector.MuonInner, wholeLayer)
	for i := 0; i < len(m.firsts) && !m.exhausted(); i++ {
		m.seconds = m.find(m.seconds, detector.MuonMiddle, m.pairs.window(m.firsts[i]))
		for j := 0; j < len(m.seconds) && !m.exhausted(); j++ {
			if stub, ok := m.confirm(m.firsts[i], m.seconds[j]); ok {
				found(stub, m.firsts[i])
			}
		}
	}
}

func (m *stubFinder) confirm(first, second detector.Hit) (stub helix, ok bool) {
	m.work += fitWork
	stub = helix{bend: m.pairs.bend(first, second)}
	arc := exact.Arc(stub.bend, detector.MuonInner.RadiusMM())
	stub.cot = (millimetres(second) - millimetres(first)) / (exact.Arc(stub.bend, detector.MuonMiddle.RadiusMM()) - arc)
	stub.phi = radians(first) - exact.Mul(stub.bend, arc)
	stub.z0 = millimetres(first) - exact.Mul(stub.cot, arc)
	m.confirms = m.find(m.confirms, detector.MuonOuter, stub.crossing(detector.MuonOuter, stubAcrossMM, stubZMM))
	return stub, len(m.confirms) > 0
}

// crossing is the window around the point where t crosses a layer.
func (t helix) crossing(layer detector.Layer, acrossMM, zMM float64) window {
	r := layer.RadiusMM()
	arc := exact.Arc(t.bend, r)
	return windowAt(t.phi+exact.Mul(t.bend, arc)+t.d0/r, acrossMM/r, t.z0+exact.Mul(t.cot, arc), zMM)
}

func (w window) holds(h detector.Hit) bool {
	return (h.Phi()-w.phi+w.dPhi)&(detector.PhiSteps-1) < 2*w.dPhi && uint(h.Z()-w.z+w.dZ) <= uint(2*w.dZ)
}

func findDimuons(in *trigger.Input, out *trigger.Table) {
	muons := in.Needs[0]
	for i := range muons.Len() {
		for j := range i {
			a, b := muons.Row(i), muons.Row(j)
			pair := momentum(a, MuonMass).Add(momentum(b, MuonMass))
			out.Add(pair.Mass(), pair.Pt(), pair.Z, pair.Phi(), a[trackCharge]+b[trackCharge],
				min(a[trackPt], b[trackPt]), math.Abs(a[trackZ0]-b[trackZ0]))
			in.Work += massWork
		}
	}
}

// massWork is the work of summing two tracks.
const massWork = 200

func momentum(track []float64, mass float64) exact.Vector {
	return exact.NewVector(track[trackPt], track[trackPhi], track[trackPz], mass)
}
