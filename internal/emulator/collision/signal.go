package collision

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"valmont.example/kestrel/internal/emulator/particles"
	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/internal/site/scenario"
)

// maxSignals bounds the library's memory, at about 7 KB for each signal.
const maxSignals = 100_000

// signals is the collisions in a scenario's files.
type signals struct {
	visible [][]Particle
	// weights have a mean of 1 in each file, since files differ in their units.
	weights []float64
}

const ignoreWeightsAdvice = "or set `ignore_weights: true` to show all equally often, with spectra that are not the generator's"

// CheckSignals says why boards could not play a scenario's signal files as they are now.
func CheckSignals(sc scenario.Scenario) error {
	_, err := readUnchecked(sc)
	return err
}

// readSignals checks the files' sums last, so that it notices a file that is replaced while it reads.
func readSignals(sc scenario.Scenario) (signals, error) {
	s, err := readUnchecked(sc)
	return s, cmp.Or(sc.CheckSignals(), err)
}

func readUnchecked(sc scenario.Scenario) (s signals, err error) {
	for _, path := range sc.Signal {
		first := len(s.visible)
		err := particles.ReadFile(path, func(c particles.Collision) error {
			if len(s.visible) == maxSignals {
				return fmt.Errorf("the signal files hold more than %d collisions: use a part of them", maxSignals)
			}
			if sc.IgnoreWeights {
				c.Weight = 1
			} else if c.WeightErr != nil {
				return fmt.Errorf("%w; %s", c.WeightErr, ignoreWeightsAdvice)
			}
			s.visible, s.weights = append(s.visible, visible(c.Particles)), append(s.weights, c.Weight)
			return nil
		})
		if err != nil {
			return s, fmt.Errorf("signal: %w", err)
		}
		if err := normalise(s.weights[first:]); err != nil {
			return s, fmt.Errorf("signal: %s: %w; %s", path, err, ignoreWeightsAdvice)
		}
	}
	return s, nil
}

// normalise gives one file's weights a mean of 1. Equal weights become exactly 1, whatever they were.
func normalise(weights []float64) error {
	least, most := slices.Min(weights), slices.Max(weights)
	if math.IsNaN(least) || math.IsInf(least, 0) || math.IsInf(most, 0) {
		return errors.New("a weight is not a finite number: mend it")
	}
	var sum float64
	negative := 0
	for i, weight := range weights {
		if weight < 0 {
			negative++
		}
		if weights[i] = 1; least != most {
			weights[i] = weight / most
		}
		sum += weights[i]
	}
	if negative > 0 && least != most {
		return fmt.Errorf("%d of %d collisions have a negative weight, and a beam cannot show one less than never: use a sample with none, such as a leading-order or a resampled one",
			negative, len(weights))
	}
	for i := range weights {
		weights[i] = exact.Mul(weights[i], float64(len(weights))/sum)
	}
	return nil
}

// bounds is for span.bounds.
func (s signals) bounds() (bounds []uint64) {
	if !slices.ContainsFunc(s.weights, func(weight float64) bool { return weight != 1 }) {
		return nil
	}
	var sum, below float64
	for _, weight := range s.weights {
		sum += weight
	}
	for _, weight := range s.weights {
		below += weight
		bounds = append(bounds, hashBound(below/sum))
	}
	return bounds
}

// sample takes one signal in n at even steps of weight, so that it needs no weights itself.
func (s signals) sample(n int) (taken [][]Particle) {
	all := span{count: len(s.visible), bounds: s.bounds()}
	steps := (all.count + n - 1) / n
	for step := range steps {
		i := step * n
		if all.bounds != nil {
			i = all.pick(math.MaxUint64 / uint64(2*steps) * uint64(2*step+1))
		}
		taken = append(taken, s.visible[i])
	}
	return taken
}

func visible(collision []particles.Particle) []Particle {
	var seen []Particle
	for _, p := range collision {
		momentum := exact.Vector{X: p.Px, Y: p.Py, Z: p.Pz}
		if momentum.Pt() < trackerPt || p.Invisible() {
			continue
		}
		species := Hadron
		switch max(p.PDG, -p.PDG) {
		case 11, 22, 111:
			species = Electromagnetic
		case 13:
			species = Muon
		}
		seen = append(seen, newParticle(species, float64(p.ChargeSign()), momentum))
	}
	return seen
}
