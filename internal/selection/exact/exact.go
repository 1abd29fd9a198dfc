// Package exact has the elementary functions that simulation and
// reconstruction need, giving the same bits on every processor.
//
// Package math does not: it has assembly for some processors, and the compiler
// may fuse a product and a sum into one rounding. Here every product is
// rounded, results too, and only operations that IEEE 754 defines are used.
package exact

import "math"

// Mul is x*y, rounded so that it cannot fuse with a later sum.
func Mul(x, y float64) float64 { return float64(x * y) }

// Hypot is the length of (x, y).
func Hypot(x, y float64) float64 { return math.Sqrt(Mul(x, x) + Mul(y, y)) }

// Wrap brings an angle into [-pi, pi].
func Wrap(angle float64) float64 {
	return angle - Mul(2*math.Pi, math.RoundToEven(angle/(2*math.Pi)))
}

// Arc is the length of a circular path from the origin to radius r, whose
// position turns through asin(k*r) = k*Arc(k, r). It is good to 3 parts in a
// million for |k*r| <= 0.5.
func Arc(k, r float64) float64 {
	s := Mul(k*r, k*r)
	return Mul(r, 1+Mul(s, 1.0/6+Mul(s, 3.0/40+Mul(s, 5.0/112+Mul(s, 35.0/1152+Mul(s, 63.0/2816+Mul(s, 0.02)))))))
}

// Sincos returns the sine and cosine of an angle.
func Sincos(angle float64) (sin, cos float64) {
	x := Wrap(angle)
	return Mul(x, factorialSeries(-Mul(x, x), 1)), factorialSeries(-Mul(x, x), 0)
}

// Sinh is the hyperbolic sine, for |x| up to about 5.
func Sinh(x float64) float64 { return Mul(x, factorialSeries(Mul(x, x), 1)) }

// factorialSeries sums s^i / (2i+odd)!.
func factorialSeries(s float64, odd int) float64 {
	sum := 1.0
	for n := 24 + odd; n > 1; n -= 2 {
		sum = 1 + Mul(sum, s/float64(n*(n-1)))
	}
	return sum
}

// oddSeries sums s^i / (2i+1), for |s| below 0.04.
func oddSeries(s float64) float64 {
	return 1 + Mul(s, 1.0/3+Mul(s, 1.0/5+Mul(s, 1.0/7+Mul(s, 1.0/9+Mul(s, 1.0/11+Mul(s, 1.0/13))))))
}

// Asinh is the inverse of Sinh. It turns pz/pt into pseudorapidity.
func Asinh(x float64) float64 {
	fraction, exponent := math.Frexp(Mul(math.Abs(x)+Hypot(x, 1), math.Sqrt2))
	t := (fraction - math.Sqrt2/2) / (fraction + math.Sqrt2/2)
	log := Mul(2*t, oddSeries(Mul(t, t))) + Mul(float64(exponent-1), math.Ln2)
	return math.Copysign(log, x)
}

// Atan2 is the angle of (x, y), or 0 at the origin.
func Atan2(y, x float64) float64 {
	if x < 0 {
		return math.Copysign(math.Pi, y) - Atan2(y, -x)
	}
	if x == 0 && y == 0 {
		return 0
	}
	for range 3 {
		x += Hypot(x, y) // halves the angle
	}
	t := y / x
	return Mul(8*t, oddSeries(-Mul(t, t)))
}
