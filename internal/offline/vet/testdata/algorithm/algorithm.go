// Package algorithm breaks each rule once. A comment gives a word of the finding that its line must have.
package algorithm

import (
	"hash/maphash"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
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

func order(out *trigger.Table, seen map[int]float64, shared *sync.Map) {
	for k := range maps.Keys(seen) { // want order
		out.Add(float64(k))
	}
	out.Add(slices.Collect(maps.Values(seen))...)     // want order
	_ = maps.All(seen)                                // want order
	shared.Range(func(_, _ any) bool { return true }) // want order
	_ = maphash.MakeSeed()                            // want random
	for _, k := range slices.Sorted(maps.Keys(seen)) {
		out.Add(seen[k])
	}
}

func plus[T ~float64](a, b T) T {
	return a + b // want fuse
}

type point struct{ u, v, w float64 }

func handedOn(out *trigger.Table, x, y float64, terms, rounded []float64) {
	terms[0], rounded[0] = x*y, float64(x*y)
	out.Add(terms[0] + 1) // want fuse
	out.Add(rounded[0]+1, plus(x*y, 1))
	for _, term := range append([]float64{}, x*y) {
		out.Add(term + 1) // want fuse
	}
	p, q := point{u: x * y}, point{0, x * y, 0}
	out.Add(p.u + 1) // want fuse
	out.Add(q.v + 1) // want fuse
	out.Add(q.w + 1)
	sum := func(a float64) float64 { return a + 1 } // want fuse
	out.Add(sum(x * y))
}
