//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// The first two kernels take 8 words a turn. They keep: SI the next word, CX the words left, DI the packed bytes,
// DX how many of those are left, R9 all ones, R10 to R13 timeTo, zTo, riseTo and size, Z0 phi and Z15 the group's shifts.
#define BEGIN \
	SHRQ         $3, CX             \
	VPBROADCASTQ phi+48(FP), Z0     \
	MOVQ         layout+56(FP), R8  \
	MOVQ         timeTo+64(FP), R10 \
	MOVQ         zTo+72(FP), R11    \
	MOVQ         riseTo+80(FP), R12 \
	MOVQ         size+88(FP), R13   \
	MOVQ         $-1, R9            \
	VMOVDQU64    group_shift(R8), Z15

// BELOW sets each word of Z to the bits below BIT.
#define BELOW(BIT, Z) \
	BZHIQ        BIT, R9, AX \
	VPBROADCASTQ AX, Z

// LESS sets each word of Z to N-R.
#define LESS(N, R, Z) \
	MOVQ         N, AX \
	SUBQ         R, AX \
	VPBROADCASTQ AX, Z

#define EACH(N, Z) \
	MOVQ         N, AX \
	VPBROADCASTQ AX, Z

// FIRST sets the lowest bits of K, as many as LEFT says.
#define FIRST(LEFT, K) \
	MOVL    $64, BX    \
	CMPQ    LEFT, BX   \
	CMOVQLT LEFT, BX   \
	BZHIQ   BX, R9, AX \
	KMOVQ   AX, K

// TAKE replaces the bits of TO that MASK has by those of FROM.
#define TAKE(FROM, MASK, TO) VPTERNLOGQ $0xb8, FROM, MASK, TO

#define NEXT \
	ADDQ $64, SI \
	ADDQ R13, DI \
	SUBQ R13, DX \
	SUBQ $8, CX

// func squeezeAVX512(out, words []byte, phi uint64, layout *group, timeTo, zTo, riseTo, size uint)
TEXT ·squeezeAVX512(SB), NOSPLIT, $0-96
	MOVQ      out_base+0(FP), DI
	MOVQ      out_len+8(FP), DX
	MOVQ      words_base+24(FP), SI
	MOVQ      words_len+32(FP), CX
	BEGIN
	VMOVDQU64 group_even(R8), Z13
	VMOVDQU64 group_odd(R8), Z14
	EACH($0xffffff0000000000, Z4)
	LESS($const_timeAt, R10, Z5)
	LESS($const_zAt, R11, Z6)
	LESS($const_phiAt, R12, Z7)
	BELOW(R10, Z8)
	BELOW(R11, Z9)
	BELOW(R12, Z10)
	BELOW(R13, Z11)

eight:
	FIRST(CX, K1)
	FIRST(DX, K2)
	VMOVDQU64.Z (SI), K1, Z1
	VALIGNQ     $7, Z0, Z1, Z2
	VMOVDQA64   Z1, Z0
	VPANDQ      Z4, Z2, Z2
	VPSUBQ.Z    Z2, Z1, K1, Z2 // with the rise in the place of phi
	VPSRLVQ     Z7, Z2, Z2
	VPSRLVQ     Z6, Z1, Z3
	TAKE(Z3, Z10, Z2)
	VPSRLVQ     Z5, Z1, Z3
	TAKE(Z3, Z9, Z2)
	TAKE(Z1, Z8, Z2)
	VPANDQ      Z11, Z2, Z2
	VPSLLVQ     Z15, Z2, Z2
	VPERMB      Z2, Z13, Z1
	VPERMB      Z2, Z14, Z2
	VPORQ       Z1, Z2, Z2
	VMOVDQU8    Z2, K2, (DI)
	NEXT
	JG          eight
	VZEROUPPER
	RET

// func expandAVX512(in, words []byte, phi uint64, layout *group, timeTo, zTo, riseTo, size uint)
TEXT ·expandAVX512(SB), NOSPLIT, $0-96
	MOVQ      in_base+0(FP), DI
	MOVQ      in_len+8(FP), DX
	MOVQ      words_base+24(FP), SI
	MOVQ      words_len+32(FP), CX
	BEGIN
	VMOVDQU64 group_spread(R8), Z14

	// A signed field is shifted up to the top of the word, and from there down to its place.
	BELOW(R10, Z4)
	LESS($64, R11, Z5)
	LEAQ   (64-const_timeAt)(R10), BX
	LESS(BX, R11, Z6)
	LESS($64, R12, Z7)
	LEAQ   (64-const_zAt)(R11), BX
	LESS(BX, R12, Z8)
	LESS($const_phiAt, R12, Z9)
	SUBQ   R12, R13
	BELOW(R13, Z10)
	ADDQ   R12, R13
	VPSLLQ $const_phiAt, Z10, Z10
	EACH($0xff000, Z11)
	EACH($0xfffff00000, Z12)
	EACH($7, Z16)
	VPXOR  X13, X13, X13

eight:
	FIRST(CX, K1)
	FIRST(DX, K2)
	VMOVDQU8.Z (DI), K2, Z1
	VPERMB     Z1, Z14, Z1
	VPSRLVQ    Z15, Z1, Z1

	// phi is the sum of the rises so far.
	VPSLLVQ Z9, Z1, Z2
	VPANDQ  Z10, Z2, Z2
	VALIGNQ $7, Z13, Z2, Z3
	VPADDQ  Z3, Z2, Z2
	VALIGNQ $6, Z13, Z2, Z3
	VPADDQ  Z3, Z2, Z2
	VALIGNQ $4, Z13, Z2, Z3
	VPADDQ  Z3, Z2, Z2
	VPADDQ  Z0, Z2, Z2
	VPERMQ  Z2, Z16, Z0

	TAKE(Z1, Z4, Z2)
	VPSLLVQ   Z5, Z1, Z3
	VPSRAVQ   Z6, Z3, Z3
	TAKE(Z3, Z11, Z2)
	VPSLLVQ   Z7, Z1, Z3
	VPSRAVQ   Z8, Z3, Z3
	TAKE(Z3, Z12, Z2)
	VMOVDQU64 Z2, K1, (SI)
	NEXT
	JG        eight
	VZEROUPPER
	RET

// REDUCE leaves in AX the union of the 8 words of Z, whose lower parts are Y and X.
#define REDUCE(Z, Y, X) \
	VEXTRACTI64X4 $1, Z, Y1   \
	VPOR          Y1, Y, Y    \
	VEXTRACTI128  $1, Y, X1   \
	VPOR          X1, X, X    \
	VPUNPCKHQDQ   X, X, X1    \
	VPOR          X1, X, X    \
	VMOVQ         X, AX

// func surveyAVX512(words []byte, phi uint64) (plain, edges uint64)
TEXT ·surveyAVX512(SB), NOSPLIT, $0-48
	MOVQ         words_base+0(FP), SI
	MOVQ         words_len+8(FP), CX
	SHRQ         $3, CX
	VPBROADCASTQ phi+24(FP), Z0       // the 8 words before
	MOVQ         $0xffffff0000000000, AX
	VPBROADCASTQ AX, Z3
	VPXOR        X4, X4, X4
	VPXOR        X5, X5, X5
	MOVL         $8, DX
	MOVL         $0xff, DI

eight:
	MOVQ        CX, BX
	CMPQ        CX, DX
	CMOVQHI     DX, BX
	BZHIL       BX, DI, AX
	KMOVW       AX, K1
	VMOVDQU64.Z (SI), K1, Z1
	VALIGNQ     $7, Z0, Z1, Z2
	VPANDQ      Z3, Z2, Z2
	VPSUBQ      Z2, Z1, Z2
	VPORQ       Z2, Z4, K1, Z4
	VPSRLQ      $1, Z1, Z2
	VPTERNLOGQ  $0xf6, Z1, Z2, Z5 // Z5 |= Z1 ^ Z2
	VMOVDQA64   Z1, Z0
	ADDQ        $64, SI
	SUBQ        BX, CX
	JNZ         eight

	REDUCE(Z4, Y4, X4)
	MOVQ AX, plain+32(FP)
	REDUCE(Z5, Y5, X5)
	MOVQ AX, edges+40(FP)
	VZEROUPPER
	RET
