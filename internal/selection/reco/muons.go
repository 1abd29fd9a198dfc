package reco

import (
	"math"
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/trigger"
)

// stubFinder pairs hits in the inner and middle stations, and confirms the pair in
// the outer one. The pairing is quadratic in the hits of a region, which is what
// makes a shower expensive.
type stubFinder struct {
	regionalFinder
	stubPairs         pairing
	seconds, confirms query
	firsts            [maxBatch]detector.Hit
	stubs             [maxBatch]helix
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
		regionalFinder: regionalFinder{finder: newFinder(s, hardPt)},
		stubPairs:      newPairing(detector.MuonInner, detector.MuonMiddle, hardPt),
	}
}

func newStubs(s trigger.Setup) trigger.Algorithm { return new(newStubFinder(s)) }
func newMuons(s trigger.Setup) trigger.Algorithm { return &muonFinder{newStubFinder(s)} }

func (m *stubFinder) Run(in *trigger.Input, out *trigger.Table) {
	m.run(in, out, func() {
		m.eachStub(func(stub helix, _ detector.Hit) {
			if m.full = m.full || out.Len() == maxTracks; !m.full {
				out.Add(m.pt(stub.bend), exact.Asinh(stub.cot), exact.Wrap(stub.phi))
			}
		})
	})
}

func (m *muonFinder) Run(in *trigger.Input, out *trigger.Table) {
	m.run(in, out, func() {
		m.written = m.written[:0]
		m.eachStub(func(stub helix, first detector.Hit) {
			m.searchRegion(stub.crossing(outermost, trackAcrossMM, trackZMM))
			for _, t := range m.found {
				if math.Abs(t.bend) < 1.1*bendAtOneGeV/hardPt && t.crossing(detector.MuonInner, matchMM, matchMM).holds(first) {
					m.writeOnce(out, &t)
				}
			}
		})
	})
}

func (m *stubFinder) eachStub(found func(stub helix, first detector.Hit)) {
	m.prefetch(detector.MuonInner, detector.MuonOuter)
	firsts := m.whole(detector.MuonInner)
	m.unpackLayer(detector.MuonMiddle)
	for firsts := range slices.Chunk(firsts, m.batch) {
		if m.exhausted() {
			return
		}
		for i, first := range firsts {
			m.seconds.windows[i] = m.stubPairs.window(first)
		}
		m.find(&m.seconds, detector.MuonMiddle, len(firsts))
		for from := 0; from < len(m.seconds.hits) && !m.exhausted(); from += m.batch {
			seconds := m.seconds.hits[from:min(from+m.batch, len(m.seconds.hits))]
			m.seconds.pair(m.firsts[:len(seconds)], from, firsts)
			m.confirm(seconds, found)
		}
	}
}

// confirm looks in the outer station for each pair of m.firsts and seconds.
func (m *stubFinder) confirm(seconds []detector.Hit, found func(stub helix, first detector.Hit)) {
	for i, second := range seconds {
		first := m.firsts[i]
		stub := helix{bend: m.stubPairs.bend(first, second)}
		arc := exact.Arc(stub.bend, detector.MuonInner.RadiusMM())
		stub.cot = (millimetres(second) - millimetres(first)) / (exact.Arc(stub.bend, detector.MuonMiddle.RadiusMM()) - arc)
		stub.phi = radians(first) - exact.Mul(stub.bend, arc)
		stub.z0 = millimetres(first) - exact.Mul(stub.cot, arc)
		m.stubs[i], m.confirms.windows[i] = stub, stub.crossing(detector.MuonOuter, stubAcrossMM, stubZMM)
	}
	m.work += uint64(fitWork * len(seconds))
	m.find(&m.confirms, detector.MuonOuter, len(seconds))
	for i := range seconds {
		if len(m.confirms.found(i)) > 0 {
			found(m.stubs[i], m.firsts[i])
		}
	}
}

// crossing is the window around the point where t crosses a layer.
func (t helix) crossing(layer detector.Layer, acrossMM, zMM float64) window {
	r := layer.RadiusMM()
	arc := exact.Arc(t.bend, r)
	return windowAt(t.phi+exact.Mul(t.bend, arc)+t.d0/r, acrossMM/r, t.z0+exact.Mul(t.cot, arc), zMM)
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
