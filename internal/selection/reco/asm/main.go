// Command asm generates package reco's vector kernels. Run it with `go generate`
// in that package. It is a module of its own so that Kestrel does not depend on avo.
package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/gotypes"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	build.ConstraintExpr("!purego")
	for _, set := range []instructionSet{new(avx512), new(avx2)} {
		unpackKernel(set)
		findKernel(set)
		candidateKernels(set)
	}
	build.Generate()
}

// at is the memory that many bytes from where a register points.
func at(base reg.Register, bytes int) operand.Mem { return operand.Mem{Base: base, Disp: bytes} }

// word is element i of the 8-byte words at base.
func word(base, i reg.Register) operand.Mem { return operand.Mem{Base: base, Index: i, Scale: 8} }

// argument is the place of a scalar argument.
func argument(name string) operand.Mem { return place(build.Param(name)) }

// slice is the places of a slice argument's parts.
func slice(name string) (base, length, capacity operand.Mem) {
	p := build.Param(name)
	return place(p.Base()), place(p.Len()), place(p.Cap())
}

func place(c gotypes.Component) operand.Mem {
	basic, err := c.Resolve()
	if err != nil {
		panic(err)
	}
	return basic.Addr
}

// load is a new register with a copy of a value.
func load(from operand.Op) reg.GPVirtual {
	r := build.GP64()
	build.MOVQ(from, r)
	return r
}

// load32 is load for 32 bits without a sign.
func load32(from operand.Op) reg.GPVirtual {
	r := build.GP64()
	build.MOVL(from, r.As32())
	return r
}

func label(name string) operand.LabelRef { return operand.LabelRef(name) }
