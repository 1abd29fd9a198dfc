package collision

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/scenario"
)

// recipe gives each process its collisions in the library, and its part of
// the protected backgrounds or the protected signals.
var recipe = [processes]struct {
	collisions         int
	background, signal float64
}{
	Quiet:            {collisions: 1280},
	CharmBackground:  {collisions: 256},
	MuonBackground:   {collisions: 256, background: 0.5},
	JetBackground:    {collisions: 128, background: 0.25},
	PhotonBackground: {collisions: 128, background: 0.25},
	Charm:            {collisions: 256},
	JPsi:             {collisions: 448, signal: 0.35},
	Upsilon:          {collisions: 256, signal: 0.15},
	Z:                {collisions: 448, signal: 0.3},
	Jet:              {collisions: 96, signal: 0.1},
	Photon:           {collisions: 96, signal: 0.1},
}

// busyOneIn is how many ordinary collisions of a process the library has for
// each busy one.
const busyOneIn = 8

// shares returns each process's share of the events. Busy events have the same.
func shares(m scenario.Mix, fromFiles bool) (s [processes]float64) {
	// The unbiased line saves its share whatever the mix.
	saved := max(0, min(m.Saved, m.Stage1Pass)-reco.UnbiasedShare)
	passed := max(0, m.Stage1Pass-reco.UnbiasedShare)
	background, protected := passed-saved, 1-m.LowPriority
	for process, r := range recipe {
		s[process] = exact.Mul(background*protected, r.background)
		if !fromFiles {
			s[process] += exact.Mul(saved*protected, r.signal)
		}
	}
	if fromFiles {
		s[FromFile] = saved * protected
	}
	s[CharmBackground], s[Charm] = background*m.LowPriority, saved*m.LowPriority
	s[Quiet] = 1 - passed
	return s
}

// span is a run of collisions in the library.
type span struct {
	first, count int
	// bounds is nil if all collisions are equally likely. Otherwise a hash selects the first collision whose bound lies
	// above it.
	bounds []uint64
}

func (s *span) pick(hash uint64) int {
	if s.bounds == nil {
		return s.first + scaleTo(hash, s.count)
	}
	i, _ := slices.BinarySearch(s.bounds, hash>>11+1)
	return s.first + i
}

// weight is how much likelier than the mean the span's ith collision is.
func (s *span) weight(i int) float64 {
	if s.bounds == nil {
		return 1
	}
	hashes := s.bounds[i]
	if i > 0 {
		hashes -= s.bounds[i-1]
	}
	return float64(hashes) * 0x1p-53 * float64(s.count)
}

// mix maps event IDs to collisions.
type mix struct {
	pickKey, trainKey uint64
	burst, busyBelow  uint64
	// A hash selects the first process whose bound lies above it.
	bounds         [processes]uint64
	ordinary, busy [processes]span
}

func newMix(sc scenario.Scenario, shares [processes]float64) mix {
	m := mix{
		pickKey:   newRandom(sc.Seed, forPick, 0, 0).state,
		trainKey:  newRandom(sc.Seed, forTrain, 0, 0).state,
		burst:     uint64(max(sc.Busy.Burst, 1)),
		busyBelow: hashBound(sc.Busy.Fraction),
	}
	var sum float64
	last := Quiet
	for process, share := range shares {
		sum += share
		m.bounds[process] = hashBound(sum)
		if share > 0 {
			last = Process(process)
		}
	}
	m.bounds[last] = math.MaxUint64 // whatever rounding left over
	return m
}

// hashBound is the value below which a share of 53-bit hashes falls.
func hashBound(share float64) uint64 { return uint64(share * 0x1p53) }

// Pick returns the collision that an event shows. It depends only on the
// scenario and the ID. Busy events come in aligned trains of the scenario's burst.
func (m *mix) Pick(id uint64) int {
	var picked [1]int32
	m.PickAll(id, picked[:])
	return int(picked[0])
}

// PickAll gives the collisions of consecutive events. Busy events are rare, so it first takes all for ordinary ones.
func (m *mix) PickAll(first uint64, picked []int32) {
	done := m.pickOrdinary(first, picked)
	m.pickFrom(&m.ordinary, first+uint64(done), picked[done:])
	for train, into := first/m.burst, first%m.burst; len(picked) > 0 && m.busyBelow > 0; train, into = train+1, 0 {
		events := min(uint64(len(picked)), m.burst-into)
		if scramble(m.trainKey+train*golden)>>11 < m.busyBelow {
			m.pickFrom(&m.busy, first, picked[:events])
		}
		first, picked = first+events, picked[events:]
	}
}

// pickFrom gives the collisions that consecutive events show if they are all of one kind, ordinary or busy.
func (m *mix) pickFrom(spans *[processes]span, first uint64, picked []int32) {
	state := m.pickKey + first*golden
	for i := range picked {
		hash, process := scramble(state), 0
		for hash>>11 >= m.bounds[process] {
			process++
		}
		if s := &spans[process]; s.bounds == nil { // the usual case of pick, which is too long to be inlined
			picked[i] = int32(s.first + scaleTo(scramble(hash), s.count))
		} else {
			picked[i] = int32(s.pick(scramble(hash)))
		}
		state += golden
	}
}
