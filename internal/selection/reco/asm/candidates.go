package main

import (
	"fmt"
	"math"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // instructions read best bare
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck
	"github.com/mmcloughlin/avo/reg"
)

// These kernels do for several candidates at once what reco's candidates.go does for one,
// operation for operation, and so give the same bits.

// The columns of reco.candidates.
const (
	outer = iota
	last
	bend
	phi
	outerArc
	lastArc
	centrePhi
	centreZ
	z0
	cot
	d0
	eta
	offsets // the first of one for each layer

	columnBytes = 128 * 8
)

const (
	radiansPerStep, mmPerStep = 2 * math.Pi / (1 << phiBits), 1.0 / 32
	outermostMM, secondMM     = 800, 700
	fourthMM, innermostMM     = 500, 50
	fourthLayer               = 3
)

// width is how many candidates the kernel being generated takes at once: 8 with AVX-512, 4 with AVX2.
var width int

// vector is a value for each of them. Operations on it emit instructions.
type vector struct{ reg.VecVirtual }

func apply(instruction func(...Op), operands ...Op) vector {
	result := YMM()
	if width == 8 {
		result = ZMM()
	}
	instruction(append(operands, result)...)
	return vector{result}
}

func (v vector) op() Op                 { return v.VecVirtual }
func (v vector) add(w vector) vector    { return apply(VADDPD, w.op(), v.op()) }
func (v vector) sub(w vector) vector    { return apply(VSUBPD, w.op(), v.op()) }
func (v vector) mul(w vector) vector    { return apply(VMULPD, w.op(), v.op()) }
func (v vector) div(w vector) vector    { return apply(VDIVPD, w.op(), v.op()) }
func (v vector) and(bits uint64) vector { return apply(VANDPD, pattern(bits).op(), v.op()) }
func (v vector) xor(bits uint64) vector { return apply(VXORPD, pattern(bits).op(), v.op()) }
func (v vector) shift(by uint8) vector  { return apply(VPSRLQ, U8(by), v.op()) }

// AVX2 cannot convert between floats and 64-bit integers. But the low bits of a float near this are an integer.
const whole = 0x1.8p52

// float converts the low bits of v, of which top is the sign's, or 0.
func (v vector) float(top uint64) vector {
	return v.xor(math.Float64bits(whole) | top).sub(constant(whole + float64(top)))
}

// nearestInt is for values below 2^51, which a window's centre is by far.
func (v vector) nearestInt() vector {
	offset := constant(whole)
	return apply(VPSUBQ, offset.op(), v.add(offset).op())
}

func (v vector) round() vector {
	if width == 8 {
		return apply(VRNDSCALEPD, U8(8), v.op())
	}
	return apply(func(o ...Op) { VROUNDPD(o[0], o[1], o[2]) }, U8(8), v.op())
}

var constants = map[uint64]Mem{}

func constant(x float64) vector { return pattern(math.Float64bits(x)) }

func pattern(bits uint64) vector {
	if _, ok := constants[bits]; !ok {
		constants[bits] = ConstData(fmt.Sprintf("float%016x", bits), U64(bits))
	}
	return apply(VBROADCASTSD, constants[bits])
}

func parameter(name string) vector { return apply(VBROADCASTSD, argument(name)) }

// series is the polynomial in s with these coefficients, from the constant one up.
func series(s vector, coefficients ...float64) vector {
	if len(coefficients) == 1 {
		return constant(coefficients[0])
	}
	return s.mul(series(s, coefficients[1:]...)).add(constant(coefficients[0]))
}

func arc(k, r vector) vector {
	kr := k.mul(r)
	return r.mul(series(kr.mul(kr), 1, 1.0/6, 3.0/40, 5.0/112, 35.0/1152, 63.0/2816, 0.02))
}

func hypotWithOne(x vector) vector { return apply(VSQRTPD, x.mul(x).add(constant(1)).op()) }

func wrap(angle vector) vector {
	turn := constant(2 * math.Pi)
	return angle.sub(turn.mul(angle.div(turn).round()))
}

func asinh(x vector) vector {
	const sign, fractionBits, bias = 1 << 63, 52, 1023
	half := constant(math.Sqrt2 / 2)
	y := x.and(sign - 1).add(hypotWithOne(x)).mul(constant(math.Sqrt2))
	fraction := y.and(1<<fractionBits - 1).xor(math.Float64bits(0.5))
	t := fraction.sub(half).div(fraction.add(half))
	log := t.add(t).mul(series(t.mul(t), 1, 1.0/3, 1.0/5, 1.0/7, 1.0/9, 1.0/11, 1.0/13))
	log = log.add(y.shift(fractionBits).float(0).sub(constant(bias)).mul(constant(math.Ln2)))
	return apply(VORPD, log.and(sign-1).op(), x.and(sign).op())
}

func phiOf(h vector) vector { return h.shift(phiShift) }
func millimetres(h vector) vector {
	return h.shift(20).and(1<<20 - 1).float(1 << 19).mul(constant(mmPerStep))
}

func turn(a, b vector) vector {
	return apply(VPSUBQ, phiOf(a).op(), phiOf(b).op()).and(1<<phiBits - 1).float(1 << (phiBits - 1)).mul(constant(radiansPerStep))
}

type point struct{ x, y vector }

func parabolaThrough(a, b, c point) (constant, linear, square vector) {
	ab, bc := b.y.sub(a.y).div(b.x.sub(a.x)), c.y.sub(b.y).div(c.x.sub(b.x))
	square = bc.sub(ab).div(c.x.sub(a.x))
	linear = ab.sub(square.mul(a.x.add(b.x)))
	return a.y.sub(a.x.mul(linear.add(square.mul(a.x)))), linear, square
}

// lanes points at some candidates' values in the first column.
type lanes struct{ reg.GPVirtual }

func (c lanes) column(i int) Mem    { return at(c.GPVirtual, i*columnBytes) }
func (c lanes) get(i int) vector    { return apply(VMOVUPD, c.column(i)) }
func (c lanes) set(i int, v vector) { VMOVUPD(v.op(), c.column(i)) }

// layer is the offsets in the layer that an argument names.
func (c lanes) layer(name string) lanes {
	moved := load(argument(name))
	IMUL3Q(U32(columnBytes), moved, moved)
	ADDQ(c.GPVirtual, moved)
	return lanes{moved}
}

func (c lanes) accept(r vector) (offset, z0, cot vector) {
	o, h, arc, toOuter := c.get(outer), c.get(last), c.get(lastArc), c.get(outerArc)
	offset = r.mul(turn(o, h).sub(c.get(bend).mul(arc.sub(toOuter))))
	z := millimetres(h)
	cot = millimetres(o).sub(z).div(toOuter.sub(arc))
	return offset, z.sub(cot.mul(arc)), cot
}

// kernel takes the first n candidates, and any others that share a vector with them.
func kernel(name, more string, body func(c lanes)) {
	TEXT(name, NOSPLIT, "func(c *byte, n int"+more+")")
	c, left := load(argument("c")), load(argument("n"))
	Label("next")
	body(lanes{c})
	ADDQ(U8(8*width), c)
	SUBQ(U8(width), left)
	JG(label("next"))
	VZEROUPPER()
	RET()
}

func candidateKernels(set instructionSet) {
	width = set.width()
	kernel("start"+set.name(), "", func(c lanes) {
		slope := turn(c.get(outer), c.get(last)).div(constant(secondMM - outermostMM))
		k := slope.div(hypotWithOne(slope.mul(constant((secondMM + outermostMM) / 2))))
		toOuter := arc(k, constant(outermostMM))
		c.set(bend, k)
		c.set(outerArc, toOuter)
		c.set(lastArc, arc(k, constant(secondMM)))
		c.set(phi, phiOf(c.get(outer)).float(0).mul(constant(radiansPerStep)).sub(k.mul(toOuter)))
	})
	kernel("predict"+set.name(), ", last, far, near int, lastMM, farMM, nearMM, mm float64", func(c lanes) {
		offset, z0, cot := c.accept(parameter("lastMM"))
		c.layer("last").set(offsets, offset)
		r, k := parameter("mm"), c.get(bend)
		toLayer := arc(k, r)
		p0, p1, p2 := parabolaThrough(point{constant(outermostMM), constant(0)},
			point{parameter("farMM"), c.layer("far").get(offsets)}, point{parameter("nearMM"), c.layer("near").get(offsets)})
		offset = p0.add(r.mul(p1.add(r.mul(p2))))
		c.set(centrePhi, c.get(phi).add(k.mul(toLayer)).add(offset.div(r)).mul(constant(1/radiansPerStep)).nearestInt())
		c.set(centreZ, z0.add(cot.mul(toLayer)).mul(constant(1/mmPerStep)).nearestInt())
		c.set(lastArc, toLayer)
	})
	kernel("fit"+set.name(), "", func(c lanes) {
		offset, z, slope := c.accept(constant(innermostMM))
		p0, p1, p2 := parabolaThrough(point{constant(outermostMM), constant(0)},
			point{constant(fourthMM), c.get(offsets + fourthLayer)}, point{constant(innermostMM), offset})
		c.set(phi, wrap(c.get(phi).add(p1)))
		c.set(bend, c.get(bend).add(p2))
		c.set(d0, p0)
		c.set(z0, z)
		c.set(cot, slope)
		c.set(eta, asinh(slope))
	})
}
