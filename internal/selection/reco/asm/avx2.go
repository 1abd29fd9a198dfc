package main

import (
	"sync"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // instructions read best bare
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck
	"github.com/mmcloughlin/avo/reg"
)

// avx2 takes four hits at once. It can compare only with a sign, so both sides
// of an unsigned comparison have their top bits flipped.
type avx2 struct {
	top                                      reg.VecVirtual
	gate, timeMask, latest, before, disorder reg.VecVirtual
	zSign, phiFrom, phiWidth, zFrom, zWidth  reg.VecVirtual
}

func (*avx2) name() string { return "AVX2" }

func broadcast256(value Op) reg.VecVirtual {
	v := YMM()
	VMOVQ(load(value), v.AsX())
	VPBROADCASTQ(v.AsX(), v)
	return v
}

func (a *avx2) flipped(value Op) reg.VecVirtual {
	v := broadcast256(value)
	VPXOR(a.top, v, v)
	return v
}

func (a *avx2) beginUnpacking() {
	a.top = broadcast256(U64(1 << 63))
	a.gate, a.timeMask, a.latest = broadcast256(U32(gate<<timeShift)), broadcast256(U32(0xff<<timeShift)), broadcast256(U32(2*gate<<timeShift))
}

func (a *avx2) beginBoard(least Mem) {
	a.before, a.disorder = a.flipped(least), YMM()
	VPXOR(a.disorder, a.disorder, a.disorder)
}

func (a *avx2) unpack(from, left, out reg.GPVirtual) {
	count := broadcast256(left)
	for i := 0; i < unpackRound; i += 4 {
		hits, there, flipped, turned, t := YMM(), YMM(), YMM(), YMM(), YMM()
		VPCMPGTQ(places().Offset(8*i), count, there)
		VPMASKMOVQ(at(from, 8*i), there, hits)
		VPXOR(a.top, hits, flipped)
		VPERMQ(U8(0b10_01_00_11), flipped, turned)
		VPBLENDD(U8(0b11), a.before, turned, t)
		VMOVDQA(turned, a.before)
		VPCMPGTQ(flipped, t, t)
		VPAND(there, t, t)
		VPOR(t, a.disorder, a.disorder)
		VPADDQ(a.gate, hits, t)
		VPAND(a.timeMask, t, t)
		VPCMPGTQ(a.latest, t, t)
		VPANDN(there, t, t)
		keep256(hits, t, out)
	}
}

func (a *avx2) testOrder() { VPTEST(a.disorder, a.disorder) }

func (a *avx2) beginFinding() { a.top, a.zSign = broadcast256(U64(1<<63)), broadcast256(U32(1<<19)) }

func (a *avx2) setPhi(from, width reg.GPVirtual) {
	a.phiFrom, a.phiWidth = a.flipped(from), a.flipped(width)
}

// setZ adds half the range of z, as find does by flipping its sign.
func (a *avx2) setZ(from, width reg.GPVirtual) {
	a.zFrom, a.zWidth = a.flipped(from), a.flipped(width)
	VPADDQ(a.zSign, a.zFrom, a.zFrom)
}

func (a *avx2) find(from, left, out, compared reg.GPVirtual) {
	count := broadcast256(left)
	for i := 0; i < findRound; i += 4 {
		hits, inPhi, t, bits := YMM(), YMM(), YMM(), GP64()
		VPCMPGTQ(places().Offset(8*i), count, inPhi)
		VMOVDQU(at(from, 8*i), hits)
		VPSUBQ(a.phiFrom, hits, t)
		VPCMPGTQ(a.phiWidth, t, t)
		VPANDN(inPhi, t, inPhi)
		VMOVMSKPD(inPhi, bits.As32())
		POPCNTL(bits.As32(), bits.As32())
		ADDQ(bits, compared)
		VPSLLQ(U8(24), hits, t)
		VPSRLQ(U8(44), t, t)
		VPXOR(a.zSign, t, t)
		VPSUBQ(a.zFrom, t, t)
		VPCMPGTQ(a.zWidth, t, t)
		VPANDN(inPhi, t, t)
		keep256(hits, t, out)
	}
}

func keep256(hits, kept reg.VecVirtual, out reg.GPVirtual) {
	bits, table, order := GP64(), GP64(), YMM()
	VMOVMSKPD(kept, bits.As32())
	LEAQ(packings(), table)
	VPMOVZXBD(word(table, bits), order)
	VPERMD(hits, order, hits)
	VMOVDQU(hits, at(out, 0))
	advance(out, bits)
}

// places counts from 0.
var places = sync.OnceValue(func() Mem {
	table := GLOBL("places", RODATA|NOPTR)
	for i := range max(unpackRound, findRound) {
		DATA(8*i, U64(i))
	}
	return table
})

// packings lists, for each set of four words, the halves of those words.
var packings = sync.OnceValue(func() Mem {
	table := GLOBL("packings", RODATA|NOPTR)
	for set := range 16 {
		var halves uint64
		for i := uint64(4); i > 0; i-- {
			if set>>(i-1)&1 == 1 {
				halves = halves<<16 | (2*i-1)<<8 | (2*i - 2)
			}
		}
		DATA(8*set, U64(halves))
	}
	return table
})
