package collision

import (
	"math"
	"math/bits"

	"valmont.example/kestrel/internal/selection/exact"
)

// random is SplitMix64. Starting one costs nothing, so every part of a
// collision has its own, and any part can be simulated without the others.
type random struct{ state uint64 }

// The purposes for which a collision draws numbers.
const (
	forHardProcess = iota
	forPileUp
	forResponse
	forShower
	forNoise
	forPick
	forTrain
)

// These are the step of the state, and the two factors that scramble it.
const golden, firstFactor, secondFactor = 0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9, 0x94d049bb133111eb

func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * firstFactor
	x = (x ^ x>>27) * secondFactor
	return x ^ x>>31
}

func newRandom(seed uint64, purpose, collision, part int) random {
	return random{scramble(scramble(seed+golden) ^ uint64(purpose)<<56 ^ uint64(collision)<<24 ^ uint64(part))}
}

func (r *random) next() uint64 {
	r.state += golden
	return scramble(r.state)
}

// below draws a whole number from 0 to n-1.
func (r *random) below(n int) int { return scaleTo(r.next(), n) }

func scaleTo(hash uint64, n int) int {
	high, _ := bits.Mul64(hash, uint64(n))
	return int(high)
}

func (r *random) between(low, high float64) float64 {
	return low + exact.Mul(high-low, exact.Mul(float64(int64(r.next()>>11)), 0x1p-53))
}

// spread draws from a triangle between -limit and limit. Its tails end, so a
// collision made to fail a cut cannot pass it by a fluke of measurement.
func (r *random) spread(limit float64) float64 {
	x := r.next()
	return exact.Mul(limit*0x1p-32, float64(int64(x>>32)-int64(uint32(x))))
}

func (r *random) angle() float64 { return r.between(-math.Pi, math.Pi) }

func (r *random) sign() float64 { return float64(int(r.next()&2) - 1) }

// cot draws pz/pt, about flat in eta up to maxEta, which is at most 2.4.
func (r *random) cot(maxEta float64) float64 {
	eta := r.between(-maxEta, maxEta)
	square := exact.Mul(eta, eta)
	return exact.Mul(eta, 1+exact.Mul(square, 1.0/6+square/105))
}

// count draws a whole number within a quarter of mean, and with that mean.
func (r *random) count(mean float64) int {
	return int(exact.Mul(mean, 1+r.spread(0.25)) + r.between(0, 1))
}
