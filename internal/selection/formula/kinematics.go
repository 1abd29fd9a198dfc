package formula

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/selection/exact"
	"valmont.example/kestrel/trigger"
)

// pairColumns come before those of a pair's two legs.
var pairColumns = []string{"mass", "pt", "eta", "phi", "charge", "dr", "deta", "dphi"}

// The steps of one pair or four-vector, and of one distance.
const pairSteps, distanceSteps = 64, 4

// kinematics holds the indexes of the columns that give a candidate's direction and momentum. charge is -1 if there is
// no such column.
type kinematics struct{ pt, eta, phi, charge int }

func kinematicsOf(s *shape) (k kinematics, ok bool) {
	k = kinematics{s.index("pt", "et"), s.index("eta"), s.index("phi"), s.index("charge")}
	return k, min(k.pt, k.eta, k.phi) >= 0
}

func (k kinematics) chargeOf(row []float64) float64 {
	if k.charge < 0 {
		return 0
	}
	return row[k.charge]
}

func (k kinematics) appendVectors(vectors []exact.Vector, t *trigger.Table, rows []int32, mass float64) []exact.Vector {
	for _, i := range rows {
		row := t.Row(int(i))
		vectors = append(vectors, exact.NewVector(row[k.pt], row[k.phi], exact.Mul(row[k.pt], exact.Sinh(row[k.eta])), mass))
	}
	return vectors
}

// pairs never pairs a candidate with itself. If both lists come from one algorithm and have the same mass, two
// candidates make only one pair. If either could be its first leg, the one with the higher pt is.
func (p *Program) pairs() func([]float64) float64 {
	a, b := p.inputs[0], p.inputs[1]
	ka, _ := kinematicsOf(a.shape)
	kb, _ := kinematicsOf(b.shape)
	massA, massB := p.args[2].value, p.args[3].value
	var vectorsA, vectorsB []exact.Vector
	return func(candidate []float64) float64 {
		rowsA, rowsB := a.members(candidate), b.members(candidate)
		p.table.Values = p.table.Values[:0]
		p.rows, p.legs = p.rows[:0], p.legs[:0]
		if n := len(rowsA) * len(rowsB); n == 0 || !p.machine.spend(pairSteps*n) {
			return 0
		}
		vectorsA, vectorsB = ka.appendVectors(vectorsA[:0], a.table, rowsA, massA), kb.appendVectors(vectorsB[:0], b.table, rowsB, massB)
		for i, first := range rowsA {
			for j, second := range rowsB {
				x, y := a.table.Row(int(first)), b.table.Row(int(second))
				leads := x[ka.pt] > y[kb.pt] || x[ka.pt] == y[kb.pt] && first < second
				if a.table == b.table && (first == second || massA == massB && !leads && has(rowsA, second) && has(rowsB, first)) {
					continue
				}
				sum, deta, dphi := vectorsA[i].Add(vectorsB[j]), math.Abs(x[ka.eta]-y[kb.eta]), math.Abs(exact.Wrap(x[ka.phi]-y[kb.phi]))
				p.table.Values = append(p.table.Values,
					sum.Mass(), sum.Pt(), exact.Asinh(sum.Z/sum.Pt()), sum.Phi(), ka.chargeOf(x)+kb.chargeOf(y), exact.Hypot(deta, dphi), deta, dphi)
				p.table.Values = append(append(p.table.Values, x...), y...)
				p.rows, p.legs = append(p.rows, int32(len(p.rows))), append(p.legs, [2]int32{first, second})
			}
		}
		return 0
	}
}

// has relies on every list being in the order of its table.
func has(rows []int32, row int32) bool {
	_, found := slices.BinarySearch(rows, row)
	return found
}

// cone is the members of a list with inner <= ΔR < outer from the candidate.
func (p *Program) cone() func([]float64) float64 {
	k, _ := kinematicsOf(p.shape)
	centre, _ := kinematicsOf(p.centre)
	return func(candidate []float64) float64 {
		rows, inner, outer := p.inputs[0].members(candidate), p.inputs[1].run(candidate), p.inputs[2].run(candidate)
		if p.rows = p.rows[:0]; !p.machine.spend(distanceSteps * len(rows)) {
			return 0
		}
		for _, i := range rows {
			row := p.table.Row(int(i))
			if dr := exact.Hypot(row[k.eta]-candidate[centre.eta], exact.Wrap(row[k.phi]-candidate[centre.phi])); inner <= dr && dr < outer {
				p.rows = append(p.rows, i)
			}
		}
		return 0
	}
}
