package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // instructions read best bare
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck
	"github.com/mmcloughlin/avo/reg"
)

// avx512 takes eight hits at once.
type avx512 struct {
	gate, timeMask, latest, before   reg.VecVirtual
	disorder                         reg.OpmaskVirtual
	phiFrom, phiWidth, zFrom, zWidth reg.VecVirtual
}

func (*avx512) name() string { return "AVX512" }

func (*avx512) width() int { return 8 }

// reach is 0, since its loads are masked.
func (*avx512) reach() int { return 0 }

func broadcast512(value Op) reg.VecVirtual {
	v := ZMM()
	VPBROADCASTQ(load(value), v)
	return v
}

func (a *avx512) beginUnpacking() {
	a.gate, a.timeMask, a.latest = broadcast512(U32(gate<<timeShift)), broadcast512(U32(0xff<<timeShift)), broadcast512(U32(2*gate<<timeShift))
}

func (a *avx512) beginBoard() {
	a.before, a.disorder = ZMM(), K()
	VPXORQ(a.gate, a.gate, a.before)
	KXORB(a.disorder, a.disorder, a.disorder)
}

func (a *avx512) unpack(from, left, out reg.GPVirtual) {
	bits := firstBits(left)
	for i := 0; i < unpackRound; i += 8 {
		hits, t, there, k := ZMM(), ZMM(), K(), K()
		KMOVB(bits.As32(), there)
		SHRL(U8(8), bits.As32())
		VMOVDQU64_Z(at(from, 8*i), there, hits)
		VALIGNQ(U8(7), a.before, hits, t)
		VMOVDQA64(hits, a.before)
		VPCMPUQ(U8(1), t, hits, there, k)
		KORB(k, a.disorder, a.disorder)
		VPADDQ(a.gate, hits, t)
		VPANDQ(a.timeMask, t, t)
		VPCMPUQ(U8(2), a.latest, t, there, k)
		keep512(hits, k, out)
	}
}

func (a *avx512) testOrder() { KORTESTB(a.disorder, a.disorder) }

func (a *avx512) beginFinding() {
	a.phiFrom, a.phiWidth, a.zFrom, a.zWidth = ZMM(), ZMM(), ZMM(), ZMM()
}

func (a *avx512) setPhi(from, width reg.GPVirtual) {
	VPBROADCASTQ(from, a.phiFrom)
	VPBROADCASTQ(width, a.phiWidth)
}

func (a *avx512) setZ(from, width reg.GPVirtual) {
	VPBROADCASTQ(from, a.zFrom)
	VPBROADCASTQ(width, a.zWidth)
}

func (a *avx512) find(from, left, out, compared reg.GPVirtual) {
	bits := firstBits(left)
	for i := 0; i < findRound; i += 8 {
		hits, t, there, inPhi, inside, count := ZMM(), ZMM(), K(), K(), K(), GP64()
		KMOVB(bits.As32(), there)
		SHRL(U8(8), bits.As32())
		VMOVDQU64(at(from, 8*i), hits)
		VPSUBQ(a.phiFrom, hits, t)
		VPCMPUQ(U8(2), a.phiWidth, t, there, inPhi)
		KMOVB(inPhi, count.As32())
		POPCNTL(count.As32(), count.As32())
		ADDQ(count, compared)
		VPSLLQ(U8(24), hits, t)
		VPSRAQ(U8(44), t, t)
		VPSUBQ(a.zFrom, t, t)
		VPCMPUQ(U8(2), a.zWidth, t, inPhi, inside)
		keep512(hits, inside, out)
	}
}

// keep512 packs in a register, since packing into memory is slow on some processors.
func keep512(hits reg.VecVirtual, kept reg.OpmaskVirtual, out reg.GPVirtual) {
	bits := GP64()
	VPCOMPRESSQ_Z(hits, kept, hits)
	VMOVDQU64(hits, at(out, 0))
	KMOVB(kept, bits.As32())
	advance(out, bits)
}
