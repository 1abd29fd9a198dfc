package exact

import (
	"math"
	"testing"
)

func TestFunctionsAgreeWithPackageMath(t *testing.T) {
	for i := -500; i <= 500; i++ {
		x := float64(i) / 100
		sin, cos := Sincos(3 * x)
		for name, c := range map[string]struct{ got, want, tolerance float64 }{
			"sin":   {sin, math.Sin(3 * x), 1e-12},
			"cos":   {cos, math.Cos(3 * x), 1e-12},
			"sinh":  {Sinh(x), math.Sinh(x), 1e-8},
			"asinh": {Asinh(20 * x), math.Asinh(20 * x), 1e-11},
			"atan2": {Atan2(sin, cos), math.Atan2(sin, cos), 1e-10},
			"arc":   {x / 10 * Arc(x/10, 1), math.Asin(x / 10), 1.5e-6},
		} {
			if !(math.Abs(c.got-c.want) <= c.tolerance) {
				t.Errorf("%s at step %d is %v, want %v", name, i, c.got, c.want)
			}
		}
	}
}

func TestBoostedDaughtersAddUpToTheirParent(t *testing.T) {
	parent := NewVector(30, 1, -70, 10)
	sum := Vector{3, 0, 4, 5}.Boost(parent).Add(Vector{-3, 0, -4, 5}.Boost(parent))
	if off := math.Abs(sum.Pt()-30) + math.Abs(sum.Phi()-1) + math.Abs(sum.Z+70) + math.Abs(sum.Mass()-10); !(off < 1e-9) {
		t.Errorf("the daughters add up to %v, want %v", sum, parent)
	}
}
