package collision

import (
	"fmt"

	"valmont.example/kestrel/internal/emulator/particles"
	"valmont.example/kestrel/internal/selection/exact"
)

// maxSignals bounds the library's memory, at about 7 KB for each signal.
const maxSignals = 100_000

// readSignals returns the visible particles of each collision in the files.
func readSignals(paths []string) ([][]Particle, error) {
	var signals [][]Particle
	for _, path := range paths {
		err := particles.ReadFile(path, func(collision []particles.Particle) error {
			if len(signals) == maxSignals {
				return fmt.Errorf("the signal files hold more than %d collisions: use a part of them", maxSignals)
			}
			signals = append(signals, visible(collision))
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("signal: %w", err)
		}
	}
	return signals, nil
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
