//go:build !purego

#include "textflag.h"

// The first two kernels keep: SI the next word, R8 the words' end, DI packed bytes, CX the next
// bit from there, BX the last phi in its place, R9 kept, R10 size and R11 the bits of phi.
#define BEGIN \
	ADDQ SI, R8                   \
	MOVQ phi+48(FP), BX           \
	MOVQ kept+56(FP), R9          \
	MOVQ size+64(FP), R10         \
	MOVQ $0xffffff0000000000, R11 \
	XORL CX, CX

// func squeezeBMI2(out, words []byte, phi, kept uint64, size uint)
TEXT ·squeezeBMI2(SB), NOSPLIT, $0-72
	MOVQ out_base+0(FP), DI
	MOVQ words_base+24(FP), SI
	MOVQ words_len+32(FP), R8
	BEGIN
	XORL DX, DX // the bits of the byte at DI

word:
	MOVQ  (SI), AX
	MOVQ  AX, R13
	SUBQ  BX, AX
	ANDQ  R11, R13
	MOVQ  R13, BX
	PEXTQ R9, AX, AX
	SHLXQ CX, AX, AX
	ORQ   AX, DX
	MOVQ  DX, (DI)
	ADDL  R10, CX
	MOVL  CX, AX
	ANDL  $56, AX
	SHRXQ AX, DX, DX
	SHRL  $3, AX
	ADDQ  AX, DI
	ANDL  $7, CX
	ADDQ  $8, SI
	CMPQ  SI, R8
	JB    word
	RET

// func expandBMI2(words, in []byte, phi, kept uint64, size uint, signs uint64)
TEXT ·expandBMI2(SB), NOSPLIT, $0-80
	MOVQ words_base+0(FP), SI
	MOVQ words_len+8(FP), R8
	MOVQ in_base+24(FP), DI
	BEGIN

	// Flipping a sign makes a field unsigned. It is then biased by its full width's sign, and that is flipped.
	MOVQ signs+72(FP), R12
	MOVQ $0x8000080000, R13
	MOVQ R13, DX
	SUBQ R12, DX

word:
	MOVL  CX, AX
	SHRL  $3, AX
	MOVQ  (DI)(AX*1), AX
	MOVL  CX, R14
	ANDL  $7, R14
	SHRXQ R14, AX, AX
	PDEPQ R9, AX, AX
	XORQ  R12, AX
	ADDQ  DX, AX
	XORQ  R13, AX
	ADDQ  AX, BX
	MOVQ  BX, (SI)
	ANDQ  R11, BX
	ADDL  R10, CX
	ADDQ  $8, SI
	CMPQ  SI, R8
	JB    word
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
