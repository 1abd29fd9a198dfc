package reco

import (
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/trigger"
)

// hardPt, in GeV, is the threshold of stage one's tracks. Pile-up is softer.
const hardPt = 2

type allTracks struct{ finder }

func newAllTracks(s trigger.Setup) trigger.Algorithm {
	const minPt = 0.48 // leaves room for the resolution at 0.5 GeV
	return &allTracks{newFinder(s, minPt)}
}

func (a *allTracks) Run(in *trigger.Input, out *trigger.Table) {
	a.run(in, out, func() {
		a.prefetch(outermost, outermost)
		outers := a.whole(outermost)
		for layer := outermost - 1; layer >= 0 && len(outers) > 0; layer-- {
			a.prefetch(layer, layer)
			a.unpackLayer(layer)
		}
		a.search(outers)
		for i := range a.found {
			a.write(out, &a.found[i])
		}
	})
}

// regionalFinder writes each track once, though regions overlap.
type regionalFinder struct {
	finder
	written []detector.Hit
}

func (f *regionalFinder) writeOnce(out *trigger.Table, t *track) {
	f.work += uint64(len(f.written))
	switch {
	case slices.Contains(f.written, t.middle):
	case len(f.written) == maxCandidates:
		f.full = true
	default:
		f.written = append(f.written, t.middle)
		f.write(out, t)
	}
}

type clusterTracks struct{ regionalFinder }

func newClusterTracks(s trigger.Setup) trigger.Algorithm {
	return &clusterTracks{regionalFinder{finder: newFinder(s, hardPt)}}
}

func (c *clusterTracks) Run(in *trigger.Input, out *trigger.Table) {
	// A cluster's own reach, and what bending and the vertex's z add to it.
	const reach = clusterReach + 0.12
	c.run(in, out, func() {
		c.written = c.written[:0]
		clusters := in.Needs[0]
		for i := 0; i < clusters.Len() && !c.exhausted(); i++ {
			cluster := clusters.Row(i)
			c.searchRegion(around(outermost, cluster[clusterPhi], exact.Sinh(cluster[clusterEta]), reach))
			for i := range c.found {
				c.writeOnce(out, &c.found[i])
			}
		}
	})
}

// around is the window within about reach, in phi and in eta, of a direction.
func around(layer detector.Layer, phi, cot, reach float64) window {
	r := layer.RadiusMM()
	return windowAt(phi, reach, r*cot, r*reach*exact.Hypot(1, cot))
}
