// Package algorithm breaks each rule once. A comment gives a word of the finding that its line must have.
package algorithm

import (
	"math"
	"math/rand/v2"
	"time"

	"valmont.example/kestrel/trigger"
)

type energy float32

func whole[T ~float32 | ~float64](x T) int {
	return int(x) // want trigger.Int
}

func square(x float64) float64 {
	return x * x // want inlined
}

func bad(in *trigger.Input, out *trigger.Table, x, y float64, e energy, seen map[int]float64) {
	out.Add(float64(int(x / y))) // want trigger.Int
	out.Add(float64(uint8(e)))   // want trigger.Int
	out.Add(x*y + 1)             // want fuse
	out.Add(1 - (-x * y))        // want fuse
	product := x * y
	out.Add(product + 1)           // want fuse
	y += 2 * x                     // want fuse
	out.Add(math.Exp(x))           // want math.Exp
	out.Add(math.Copysign(1, x/y)) // want trigger.Sign
	out.Add(rand.Float64())        // want random
	_ = time.Now()                 // want clock
	_ = in.Event.Data              // want Payload
	for _, v := range seen {       // want order
		out.Add(v)
	}
	_ = int(x) // kestrel:portable, since x is a count
	_ = int(y) // want trigger.Int
}

func good(out *trigger.Table, x, y float64, n int) {
	const scale = 2.0
	out.Add(float64(x*y)+1, math.Sqrt(x*y), x+scale*math.Pi, float64(n*n+1), float64(int(scale)), float64(trigger.Int(x)))
	// kestrel:portable, since x is a count
	_ = int(x)
}
