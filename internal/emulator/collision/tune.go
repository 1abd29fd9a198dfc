package collision

import (
	"fmt"
	"math"
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/scenario"
)

const (
	// pileUpShare is the part of an ordinary tracker board's hits that lie on tracks.
	pileUpShare = 1.0 / 3
	// maxPileUpTracks keeps stage two's cost in bounds for very large events.
	maxPileUpTracks = 1000
	// maxShowerHits leaves a board room for its usual hits.
	maxShowerHits = 5000
)

// tune finds the conditions that give the scenario's event size and busy
// factor. It does not depend on which boards the library is for.
func (l *Library) tune(sc scenario.Scenario, shares [processes]float64) (*conditions, error) {
	layout, err := detector.NewLayout(sc.Detector.Boards)
	if err != nil {
		return nil, err
	}
	budget := sc.BoardBytes()
	for board, bytes := range budget {
		budget[board] = exact.Mul(bytes-event.HeadBytes-event.TailBytes, 1.0/detector.HitBytes)
	}
	_, sectors := layout.Boards(0)
	c := &conditions{seed: sc.Seed, layout: layout}
	c.pileUpTracks = min(exact.Mul(slices.Min(budget)*pileUpShare, float64(sectors)), maxPileUpTracks)

	var hits [detector.Layers]float64
	for process, share := range shares {
		l.addMeanHits(&hits, l.ordinary[process], share)
	}
	for layer := range detector.TrackerLayers {
		hits[layer] += c.pileUpTracks
	}
	if err := c.fillWithNoise(budget, hits); err != nil || sc.Busy.Fraction == 0 {
		return c, err
	}
	if err := l.sizeShowers(c, sc.Busy.Factor); err != nil {
		return nil, err
	}
	for layer := range detector.Layer(detector.Layers) {
		if showers(layer) {
			hits[layer] += exact.Mul(sc.Busy.Fraction, c.showerHits)
		}
	}
	return c, c.fillWithNoise(budget, hits)
}

// addMeanHits adds what some collisions' own particles leave in each layer of
// the mean event, when together they have the given share.
func (l *Library) addMeanHits(hits *[detector.Layers]float64, s span, share float64) {
	for at, c := range l.collisions[s.first : s.first+s.count] {
		for layer := range detector.Layer(detector.Layers) {
			count := 0
			for i := range c.Particles {
				if c.Particles[i].reaches(layer) {
					count++
				}
			}
			hits[layer] += share * s.weight(at) * float64(count) / float64(s.count)
		}
	}
}

// fillWithNoise gives each board the noise that brings it to its budget of
// hits. What a board has beyond its budget is taken from the others' noise.
func (c *conditions) fillWithNoise(budget []float64, layerHits [detector.Layers]float64) error {
	c.noiseHits = make([]float64, len(budget))
	var wanted, room float64
	for board := range budget {
		layer, _, _ := c.layout.Sector(board)
		_, sectors := c.layout.Boards(layer)
		left := budget[board] - layerHits[layer]/float64(sectors)
		c.noiseHits[board] = max(left, 0)
		wanted += left
		room += c.noiseHits[board]
	}
	if wanted <= 0 {
		return fmt.Errorf("detector.event_bytes is at least %.0f too small for the particles of this mix: raise it, or lower busy.fraction",
			math.Ceil(-wanted*detector.HitBytes))
	}
	for board := range c.noiseHits {
		c.noiseHits[board] *= wanted / room
	}
	return nil
}

// sizeShowers finds by trial the shower with which stage one does factor times
// its median work. The work grows about as the square of the hits.
func (l *Library) sizeShowers(c *conditions, factor float64) error {
	s := newSimulator(c, 0, len(c.noiseHits))
	median := l.medianWork(s, l.ordinary[Quiet].first, 31)
	extra := exact.Mul(median, factor-1)
	if extra <= 0 {
		return nil
	}
	c.showerHits = math.Sqrt(extra)
	for range 3 {
		c.showerHits = min(c.showerHits, maxShowerHits)
		got := l.medianWork(s, l.busy[Quiet].first, 9) - median
		c.showerHits *= math.Sqrt(extra / max(got, extra/4))
	}
	if c.showerHits > maxShowerHits {
		return fmt.Errorf("busy.factor %g needs more hits than a fragment holds: lower it, or lower detector.event_bytes", factor)
	}
	return nil
}

func (l *Library) medianWork(s *simulator, first, count int) float64 {
	work := make([]uint64, count)
	e := event.Event{Offsets: make([]uint32, len(s.hits))}
	for i := range work {
		p := s.simulate(first+i, &l.collisions[first+i].Truth)
		e.Data = e.Data[:0]
		for board := range e.Offsets {
			e.Offsets[board] = uint32(len(e.Data))
			e.Data = event.AppendFragment(e.Data, uint16(board), 0, 0, 0, p.board(board))
		}
		work[i] = reco.StageOneWork(&e)
	}
	slices.Sort(work)
	return float64(work[count/2])
}
