// Command calibration prints where the J/ψ peak is in exported Parquet files, and the
// factor on momenta that would put it in its place. run.sh uses it.
package main

import (
	"fmt"
	"log"
	"math"
	"os"
	"slices"

	"github.com/parquet-go/parquet-go"
)

// The J/ψ's mass and the reach of the search around it, in GeV.
const jpsi, reach = 3.0969, 0.2

type event struct {
	Mass   []float64 `parquet:"dimuons_mass,list"`
	Charge []float64 `parquet:"dimuons_charge,list"`
}

func main() {
	var masses []float64
	for _, path := range os.Args[1:] {
		events, err := parquet.ReadFile[event](path)
		if err != nil {
			log.Fatal(err)
		}
		for _, e := range events {
			for i, mass := range e.Mass {
				if e.Charge[i] == 0 && math.Abs(mass-jpsi) < reach {
					masses = append(masses, mass)
				}
			}
		}
	}
	if len(masses) < 50 {
		log.Fatalf("%d pairs near the J/ψ are too few", len(masses))
	}
	slices.Sort(masses)
	peak := masses[len(masses)/2] // there is little background under it
	fmt.Printf("%.4f %.5f\n", peak, jpsi/peak)
}
