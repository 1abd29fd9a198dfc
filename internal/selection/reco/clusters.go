package reco

import (
	"cmp"
	"math"
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/trigger"
)

var clusterColumns = []string{"et", "eta", "phi", "em_fraction"}

// Places in clusterColumns.
const (
	clusterEt = iota
	clusterEta
	clusterPhi
	clusterEM
)

const (
	seedCounts   = 2 / detector.GeVPerCount
	clusterReach = 0.25 // in phi and in eta
)

type seed struct {
	hit   detector.Hit
	layer detector.Layer
}

// clusterFinder sums both calorimeters around each large deposit, largest
// first. A deposit inside an earlier cluster starts none of its own.
type clusterFinder struct {
	reader
	scale []float64 // by the board of a cluster's seed
	cells query
	seeds []seed
}

func newClusters(s trigger.Setup) trigger.Algorithm {
	return &clusterFinder{reader: newReader(s.Boards), scale: s.PerBoard("energy_scale")}
}

func (c *clusterFinder) Run(in *trigger.Input, out *trigger.Table) {
	c.run(in, out, func() { c.search(out) })
}

func (c *clusterFinder) search(out *trigger.Table) {
	c.findSeeds()
	for seeds := c.seeds; len(seeds) > 0 && !c.exhausted(); {
		if c.full = out.Len() == maxCandidates; c.full {
			return
		}
		phi, cot := radians(seeds[0].hit), millimetres(seeds[0].hit)/seeds[0].layer.RadiusMM()
		inECal, inHCal := around(detector.ECal, phi, cot, clusterReach), around(detector.HCal, phi, cot, clusterReach)
		em := c.sum(detector.ECal, inECal)
		total := max(em+c.sum(detector.HCal, inHCal), 1)
		scale := c.scale[c.layout.Board(seeds[0].layer, seeds[0].hit.Phi())]
		out.Add(total*detector.GeVPerCount*scale, exact.Asinh(cot), exact.Wrap(phi), em/total)
		c.work += uint64(len(seeds))
		seeds = slices.DeleteFunc(seeds[1:], func(s seed) bool {
			return s.layer == detector.ECal && inECal.holds(s.hit) || s.layer == detector.HCal && inHCal.holds(s.hit)
		})
	}
}

func (c *clusterFinder) findSeeds() {
	c.seeds = c.seeds[:0]
	c.prefetch(detector.ECal, detector.HCal)
	for layer := detector.ECal; layer <= detector.HCal; layer++ {
		for _, h := range c.whole(layer) {
			if h.Amplitude() >= seedCounts {
				c.seeds = append(c.seeds, seed{h, layer})
			}
		}
	}
	// The order is total, so the result does not depend on the sort's method.
	slices.SortFunc(c.seeds, func(a, b seed) int {
		return cmp.Or(b.hit.Amplitude()-a.hit.Amplitude(), cmp.Compare(a.hit, b.hit), int(a.layer-b.layer))
	})
}

func (c *clusterFinder) sum(layer detector.Layer, w window) float64 {
	counts := 0
	for _, h := range c.findOne(&c.cells, layer, w) {
		counts += h.Amplitude()
	}
	return float64(counts)
}

func findJets(in *trigger.Input, out *trigger.Table) {
	const reach = clusterReach + 0.05
	clusters, tracks := in.Needs[0], in.Needs[1]
	for i := range clusters.Len() {
		cluster := clusters.Row(i)
		var count, sumPt float64
		for j := range tracks.Len() {
			t := tracks.Row(j)
			if t[trackPt] > hardPt && math.Abs(t[trackEta]-cluster[clusterEta]) < reach &&
				math.Abs(exact.Wrap(t[trackPhi]-cluster[clusterPhi])) < reach {
				count++
				sumPt += t[trackPt]
			}
		}
		in.Work += 4 * uint64(tracks.Len())
		out.Add(cluster[clusterEt], cluster[clusterEta], cluster[clusterPhi], cluster[clusterEM], count, sumPt)
	}
}
