package collision

import (
	"slices"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
)

// maxBoardHits fills a fragment, less the room for a trap.
const maxBoardHits = (64<<10-event.HeadBytes-event.TailBytes)/detector.HitBytes - 2

// conditions are what all of a library's collisions share.
type conditions struct {
	seed         uint64
	layout       detector.Layout
	pileUpTracks float64   // mean
	showerHits   float64   // mean in each station that a shower reaches
	noiseHits    []float64 // mean, by board
}

// payloads holds one collision's payloads for consecutive boards.
type payloads struct {
	data []byte
	ends []uint32 // board i has data[ends[i]:ends[i+1]]
}

func (p *payloads) board(i int) []byte { return p.data[p.ends[i]:p.ends[i+1]:p.ends[i+1]] }

// simulator turns particles into the payloads of some boards. Each layer and
// each board draws its own random numbers, so a board's bytes do not depend on
// which other boards are simulated.
type simulator struct {
	*conditions
	firstBoard int
	hits       [][]detector.Hit // by board, from firstBoard
	pileUp     []Particle
	data       []byte
}

func newSimulator(c *conditions, firstBoard, boards int) *simulator {
	return &simulator{conditions: c, firstBoard: firstBoard, hits: make([][]detector.Hit, boards)}
}

// layers are the first and last layer that have one of the boards.
func (s *simulator) layers() (first, last detector.Layer) {
	first, _, _ = s.layout.Sector(s.firstBoard)
	last, _, _ = s.layout.Sector(s.firstBoard + len(s.hits) - 1)
	return first, last
}

func (s *simulator) simulate(collision int, t *Truth) payloads {
	first, last := s.layers()
	if first < detector.TrackerLayers {
		s.pileUp = appendPileUp(s.pileUp[:0], newRandom(s.seed, forPileUp, collision, 0), s.pileUpTracks)
	}
	for layer := first; layer <= last; layer++ {
		r := newRandom(s.seed, forResponse, collision, int(layer))
		s.measure(layer, t.Particles, &r)
		if layer < detector.TrackerLayers {
			s.measure(layer, s.pileUp, &r)
		}
		if t.Busy && showers(layer) {
			s.addShower(collision, layer, &r)
		}
	}
	for i := range s.hits {
		board := s.firstBoard + i
		layer, from, to := s.layout.Sector(board)
		r := newRandom(s.seed, forNoise, collision, board)
		for range r.count(s.noiseHits[board]) {
			s.hits[i] = append(s.hits[i], r.noise(layer, from, to))
		}
	}
	return s.pack()
}

// overlay adds particles to a simulated collision. It returns only the boards
// that they hit, so thousands of signals can share the memory of a few crossings.
func (s *simulator) overlay(collision int, particles []Particle, base *payloads) payloads {
	first, last := s.layers()
	for layer := first; layer <= last; layer++ {
		r := newRandom(s.seed, forResponse, collision, int(layer))
		s.measure(layer, particles, &r)
	}
	for i := range s.hits {
		if len(s.hits[i]) == 0 {
			continue
		}
		payload := base.board(i)
		for at := range len(payload) / detector.HitBytes {
			s.hits[i] = append(s.hits[i], detector.HitAt(payload, at))
		}
	}
	return s.pack()
}

func (s *simulator) measure(layer detector.Layer, particles []Particle, r *random) {
	for i := range particles {
		if p := &particles[i]; p.reaches(layer) {
			s.add(layer, p.measure(layer, r))
		}
	}
}

func (s *simulator) addShower(collision int, layer detector.Layer, r *random) {
	shared := newRandom(s.seed, forShower, collision, 0)
	phi := shared.angle()
	for range int(s.showerHits * (1 + shared.spread(0.1))) {
		s.add(layer, r.showerHit(layer, phi))
	}
}

func (s *simulator) add(layer detector.Layer, h detector.Hit) {
	if i := s.layout.Board(layer, h.Phi()) - s.firstBoard; i >= 0 && i < len(s.hits) {
		s.hits[i] = append(s.hits[i], h)
	}
}

// pack sorts and encodes the hits, and empties the boards.
func (s *simulator) pack() payloads {
	ends := make([]uint32, len(s.hits)+1)
	s.data = s.data[:0]
	for i, hits := range s.hits {
		hits = hits[:min(len(hits), maxBoardHits)]
		slices.Sort(hits)
		s.data = detector.AppendHits(s.data, hits...)
		ends[i+1] = uint32(len(s.data))
		s.hits[i] = hits[:0]
	}
	return payloads{slices.Clone(s.data), ends}
}
