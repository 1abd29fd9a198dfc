package main

import (
	"sync"

	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // instructions read best bare
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck
	"github.com/mmcloughlin/avo/reg"
)

// avx2 takes the high or the low halves of eight hits at once. It can compare only
// with a sign, so both sides of an unsigned comparison have their top bits flipped.
type avx2 struct {
	gate, timeMask, latest, disorder reg.VecVirtual
	phiFrom, phiWidth, zFrom, zWidth reg.VecVirtual
}

func (*avx2) name() string { return "AVX2" }
func (*avx2) width() int   { return 4 }
func (*avx2) reach() int   { return 8 * unpackRound }

func broadcast256(value Op) reg.VecVirtual {
	v := YMM()
	VMOVD(load32(value).As32(), v.AsX())
	VPBROADCASTD(v.AsX(), v)
	return v
}

func flipped(value reg.GPVirtual) reg.VecVirtual {
	t := load(value)
	BTCL(U8(31), t.As32())
	return broadcast256(t.As32())
}

const lowHalves, highHalves = 0b10_00_10_00, 0b11_01_11_01

// halves are those of two words from a, two from b, the rest of a and the rest of b.
func halves(which uint8, a reg.VecVirtual, b Op) reg.VecVirtual {
	v := YMM()
	VSHUFPS(U8(which), b, a, v)
	return v
}

func load256(from Mem) reg.VecVirtual {
	v := YMM()
	VMOVDQU(from, v)
	return v
}

func (a *avx2) beginUnpacking() {
	a.gate, a.timeMask, a.latest = broadcast256(U32(gate<<timeShift)), broadcast256(U32(0xff<<timeShift)), broadcast256(U32(2*gate<<timeShift))
}

func (a *avx2) beginBoard() {
	a.disorder = YMM()
	VPXOR(a.gate, a.gate, a.disorder)
}

func (a *avx2) unpack(from, left, out reg.GPVirtual) {
	count, table := broadcast256(left.As32()), GP64()
	LEAQ(packings(), table)
	for i := 0; i < unpackRound; i += 8 {
		first, second, there, bits := load256(at(from, 8*i)), load256(at(from, 8*i+32)), YMM(), GP64()
		phi, next := halves(highHalves, first, second), halves(highHalves, load256(at(from, 8*i+8)), at(from, 8*i+40))
		VPSRLD(U8(32-phiBits), phi, phi)
		VPSRLD(U8(32-phiBits), next, next)
		VPCMPGTD(next, phi, phi)
		VPCMPGTD(places().Offset(4*(unpackRound+i)), count, there)
		VPAND(there, phi, phi)
		VPOR(phi, a.disorder, a.disorder)

		t := halves(lowHalves, first, second)
		VPADDD(a.gate, t, t)
		VPAND(a.timeMask, t, t)
		VPCMPGTD(a.latest, t, t)
		VPCMPGTD(places().Offset(4*i), count, there)
		VPANDN(there, t, t)
		VMOVMSKPS(t, bits.As32())
		for _, hits := range []reg.VecVirtual{first, second} {
			kept := load(bits)
			SHRL(U8(2), bits.As32())
			ANDL(U8(fourBits), kept.As32())
			SHLL(U8(5), kept.As32())
			VPERMD(hits, load256(Mem{Base: table, Index: kept, Scale: 1}), hits)
			VMOVDQU(hits, at(out, 0))
			advance(out, kept)
		}
	}
}

func (a *avx2) testOrder() { VPTEST(a.disorder, a.disorder) }

func (a *avx2) beginFinding() {}

func (a *avx2) setPhi(from, width reg.GPVirtual) {
	SHRQ(U8(32), from)
	SHRQ(U8(32), width)
	a.phiFrom, a.phiWidth = flipped(from), flipped(width)
}

func (a *avx2) setZ(from, width reg.GPVirtual) {
	t := GP64()
	LEAQ(at(from, 1<<29), t)
	ORQ(width, t)
	SHRQ(U8(30), t)
	JNE(label("return"))
	a.zFrom, a.zWidth = flipped(from), flipped(width)
}

// find copies hits one by one, since few are inside. The first two are copied whether they are there or not.
func (a *avx2) find(from, left, out, compared reg.GPVirtual) {
	inPhi := firstBits(left)
	inside := load(U32(1<<findRound - 1))
	ANDL(inside.As32(), inPhi.As32())
	for i := 0; i < findRound; i += 8 {
		first, second := YMM(), YMM()
		for j, v := range []reg.VecVirtual{first, second} {
			VMOVDQU(at(from, 8*i+16*j), v.AsX())
			VINSERTI128(U8(1), at(from, 8*i+16*j+32), v, v)
		}
		high, z := halves(highHalves, first, second), halves(lowHalves, first, second)
		VPSLLD(U8(24), high, first)
		VPSRLD(U8(8), z, z)
		VPOR(first, z, z)
		VPSRAD(U8(12), z, z)
		dropOutside(high, a.phiFrom, a.phiWidth, inPhi, i)
		dropOutside(z, a.zFrom, a.zWidth, inside, i)
	}
	ANDL(inPhi.As32(), inside.As32())
	POPCNTL(inPhi.As32(), inPhi.As32())
	ADDQ(inPhi, compared)
	Label("copy")
	for range 2 {
		hit := GP64()
		TZCNTW(inside.As16(), inPhi.As16())
		MOVQ(word(from, inPhi), hit)
		MOVQ(hit, at(out, 0))
		LEAQ(at(out, 8), hit)
		BLSRL(inside.As32(), inside.As32())
		CMOVQCC(hit, out)
	}
	JNE(label("copy"))
}

// dropOutside clears the bits, from bit i on, of the values that are outside a range.
func dropOutside(values, from, width reg.VecVirtual, bits reg.GPVirtual, i int) {
	outside := GP32()
	VPSUBD(from, values, values)
	VPCMPGTD(width, values, values)
	VMOVMSKPS(values, outside)
	if i > 0 {
		SHLL(U8(i), outside)
	}
	ANDNL(bits.As32(), outside, bits.As32())
}

// places has the places of a round's hits in the order of halves, and then those of the hits after them.
var places = sync.OnceValue(func() Mem {
	table := GLOBL("places", RODATA|NOPTR)
	for i := range 2 * unpackRound {
		DATA(4*i, U32(i/unpackRound+i%unpackRound&^7+[]int{0, 1, 4, 5, 2, 3, 6, 7}[i%8]))
	}
	return table
})

// fourBits are those of the first four hits, in the order of halves.
const fourBits = 0b110011

// packings has, for each subset of fourBits, the order that puts those hits first.
var packings = sync.OnceValue(func() Mem {
	table := GLOBL("packings", RODATA|NOPTR)
	for set := range fourBits + 1 {
		var order []uint64
		for hit, bit := range []int{0, 1, 4, 5} {
			if set>>bit&1 == 1 {
				order = append(order, uint64(2*hit+1)<<32|uint64(2*hit))
			}
		}
		for i, word := range append(order, 0, 0, 0, 0)[:4] {
			DATA(32*set+8*i, U64(word))
		}
	}
	return table
})
