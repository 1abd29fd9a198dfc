package reco

import (
	"cmp"
	"math"
	"slices"

	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/trigger"
)

// promptMM bounds the d0 of a track that comes from the beam line.
const promptMM = 0.15

// vertexFinder sorts the prompt tracks along the beam and cuts at the gaps.
type vertexFinder struct{ prompt, spare []promptTrack }

type promptTrack struct {
	z0, pt float64
	key    uint32 // 24 bits that never fall as z0 rises
}

func (v *vertexFinder) Run(in *trigger.Input, out *trigger.Table) {
	const gapMM, sortWork = 0.5, 100
	tracks := in.Needs[0]
	v.prompt = v.prompt[:0]
	for i := range tracks.Len() {
		if t := tracks.Row(i); math.Abs(t[trackD0]) < promptMM {
			v.prompt = append(v.prompt, promptTrack{t[trackZ0], t[trackPt], sortKey(t[trackZ0])})
		}
	}
	v.sort()
	in.Work += sortWork * uint64(len(v.prompt))
	var count, sumZ, sumPt float64
	for i, t := range v.prompt {
		count, sumZ, sumPt = count+1, sumZ+t.z0, sumPt+t.pt
		if i+1 < len(v.prompt) && v.prompt[i+1].z0-t.z0 < gapMM {
			continue
		}
		if count >= 2 {
			out.Add(sumZ/count, count, sumPt)
		}
		count, sumZ, sumPt = 0, 0, 0
	}
}

func sortKey(z0 float64) uint32 {
	const reachMM = 511
	if z0 > -reachMM {
		return uint32((min(z0, reachMM) + reachMM) * (1 << 14))
	}
	return 0
}

// sort orders the tracks by z0 and then by pt. It uses a radix sort, and compares only tracks with equal keys, because
// half of all comparisons are mispredicted.
func (v *vertexFinder) sort() {
	var places [3][256]uint32
	for _, t := range v.prompt {
		places[0][uint8(t.key)]++
		places[1][uint8(t.key>>8)]++
		places[2][uint8(t.key>>16)]++
	}
	for digit := range places {
		place, sum := &places[digit], uint32(0)
		for i, count := range place {
			place[i], sum = sum, sum+count
		}
		sorted := slices.Grow(v.spare[:0], len(v.prompt))[:len(v.prompt)]
		for _, t := range v.prompt {
			at := &place[uint8(t.key>>(8*digit))]
			sorted[*at] = t
			*at++
		}
		v.prompt, v.spare = sorted, v.prompt
	}
	for from, to := 0, 1; from < len(v.prompt); from, to = to, to+1 {
		for to < len(v.prompt) && v.prompt[to].key == v.prompt[from].key {
			to++
		}
		if to-from > 1 {
			slices.SortFunc(v.prompt[from:to], func(a, b promptTrack) int { return cmp.Or(cmp.Compare(a.z0, b.z0), cmp.Compare(a.pt, b.pt)) })
		}
	}
}

// decayFinder crosses the hard tracks that miss the beam line with each other.
type decayFinder struct{ displaced []int }

func (d *decayFinder) Run(in *trigger.Input, out *trigger.Table) {
	tracks := in.Needs[0]
	d.displaced = d.displaced[:0]
	for i := 0; i < tracks.Len(); i++ {
		t := tracks.Row(i)
		if t[trackPt] <= hardPt || math.Abs(t[trackD0]) < promptMM {
			continue
		}
		if in.Exhausted = len(d.displaced) == maxCandidates; in.Exhausted {
			break
		}
		for _, j := range d.displaced {
			addDecay(out, t, tracks.Row(j))
			in.Work += 2 * massWork
		}
		d.displaced = append(d.displaced, i)
	}
	in.Work += uint64(tracks.Len())
}

// addDecay takes both tracks as straight over the few millimetres of flight.
func addDecay(out *trigger.Table, a, b []float64) {
	opening := exact.Wrap(b[trackPhi] - a[trackPhi])
	if a[trackCharge] == b[trackCharge] || opening == 0 || math.Abs(opening) > 1 {
		return
	}
	flight := (a[trackD0] - b[trackD0]) / opening
	zAtVertex := func(t []float64) float64 { return t[trackZ0] + exact.Mul(flight, t[trackPz]/t[trackPt]) }
	for _, masses := range [2][2]float64{{KaonMass, PionMass}, {PionMass, KaonMass}} {
		parent := momentum(a, masses[0]).Add(momentum(b, masses[1]))
		out.Add(parent.Mass(), parent.Pt(), flight, math.Abs(zAtVertex(a)-zAtVertex(b)))
	}
}
