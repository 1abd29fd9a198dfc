//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These kernels are for processors without AVX-512. They take 4 words a turn. They avoid PEXT and
// PDEP, which take hundreds of cycles on AMD's processors before Zen 3.
// All keep: SI the next word, CX the words left, and Y0 phi.

// firstWords+32-8*n is a mask for the first n of 4 words.
DATA firstWords<>+0(SB)/8, $-1
DATA firstWords<>+8(SB)/8, $-1
DATA firstWords<>+16(SB)/8, $-1
DATA firstWords<>+24(SB)/8, $-1
GLOBL firstWords<>(SB), RODATA|NOPTR, $64

// LEFT sets Y to a mask of the words that are left.
#define LEFT(Y) \
	MOVL    $4, AX               \
	SUBQ    CX, AX               \
	MOVL    $0, DX               \
	CMOVQLT DX, AX               \
	LEAQ    firstWords<>(SB), DX \
	VMOVDQU (DX)(AX*8), Y

// EACH sets each word of Y, whose lower half is X, to AX.
#define EACH(X, Y) \
	VMOVQ        AX, X \
	VPBROADCASTQ X, Y

// LESS sets each word of Y to N-R.
#define LESS(N, R, X, Y) \
	MOVQ N, AX \
	SUBQ R, AX \
	EACH(X, Y)

// BETWEEN sets each word of Y to the bits from FROM up to TO.
#define BETWEEN(FROM, TO, X, Y) \
	MOVQ  $-1, AX      \
	SHLXQ FROM, AX, AX \
	BZHIQ TO, AX, AX   \
	EACH(X, Y)

// LOAD sets Y1 to the next words, and Y2 to the same with the rise in the place of phi. Y3 is a mask of those that
// there are, and Y4 must be a mask of phi.
#define LOAD \
	LEFT(Y3)                   \
	VPMASKMOVQ (SI), Y3, Y1    \
	VPERMQ     $0x93, Y1, Y15  \
	VPBLENDD   $3, Y0, Y15, Y2 \
	VMOVDQA    Y15, Y0         \
	VPAND      Y4, Y2, Y2      \
	VPSUBQ     Y2, Y1, Y2      \
	ADDQ       $32, SI

// The next two kernels keep: DI the packed bytes, and R10 to R13 timeTo, zTo, riseTo and size.
#define BEGIN \
	SHRQ         $3, CX             \
	VPBROADCASTQ phi+48(FP), Y0     \
	MOVQ         timeTo+56(FP), R10 \
	MOVQ         zTo+64(FP), R11    \
	MOVQ         riseTo+72(FP), R12 \
	MOVQ         size+80(FP), R13   \
	XORL         BX, BX

// APPEND writes the packed word in AX after the BX bits in R8, which belong at DI.
#define APPEND \
	SHLXQ BX, AX, AX \
	ORQ   AX, R8     \
	MOVQ  R8, (DI)   \
	DECQ  CX         \
	JZ    done       \
	ADDL  R13, BX    \
	MOVL  BX, AX     \
	ANDL  $56, AX    \
	SHRXQ AX, R8, R8 \
	SHRL  $3, AX     \
	ADDQ  AX, DI     \
	ANDL  $7, BX

// TAKE adds to Y2 the bits of MASK, once Y1 is shifted down by SHIFT.
#define TAKE(SHIFT, MASK) \
	VPSRLVQ SHIFT, Y1, Y3 \
	VPAND   MASK, Y3, Y3  \
	VPOR    Y3, Y2, Y2

// func squeezeAVX2(out, words []byte, phi uint64, timeTo, zTo, riseTo, size uint)
TEXT ·squeezeAVX2(SB), NOSPLIT, $0-88
	MOVQ out_base+0(FP), DI
	MOVQ words_base+24(FP), SI
	MOVQ words_len+32(FP), CX
	BEGIN
	XORL R8, R8
	MOVQ $0xffffff0000000000, AX
	EACH(X4, Y4)
	LESS($const_timeAt, R10, X5, Y5)
	LESS($const_zAt, R11, X6, Y6)
	LESS($const_phiAt, R12, X7, Y7)
	BETWEEN(BX, R10, X8, Y8)
	BETWEEN(R10, R11, X9, Y9)
	BETWEEN(R11, R12, X10, Y10)
	BETWEEN(R12, R13, X11, Y11)

four:
	LOAD
	VPSRLVQ      Y7, Y2, Y2
	VPAND        Y11, Y2, Y2
	TAKE(Y6, Y10)
	TAKE(Y5, Y9)
	VPAND        Y8, Y1, Y1
	VPOR         Y1, Y2, Y2
	VEXTRACTI128 $1, Y2, X1
	VMOVQ        X2, AX
	APPEND
	VPEXTRQ      $1, X2, AX
	APPEND
	VMOVQ        X1, AX
	APPEND
	VPEXTRQ      $1, X1, AX
	APPEND
	JMP          four

done:
	VZEROUPPER
	RET

// NEXT leaves in R the packed word that begins at bit BX. It never goes past the last, which begins at bit R9.
#define NEXT(R) \
	MOVQ    BX, AX        \
	SHRQ    $3, AX        \
	MOVL    BX, DX        \
	ANDL    $7, DX        \
	SHRXQ   DX, (DI)(AX*1), R \
	ADDQ    R13, BX       \
	CMPQ    BX, R9        \
	CMOVQHI R9, BX

// SIGNED adds a signed field of Y1 to Y2. It is shifted up to the top of the word by UP, down by DOWN so that it fills
// the word's upper half, and from there to its place AT, where MASK covers it.
#define SIGNED(UP, DOWN, AT, MASK) \
	VPSLLVQ UP, Y1, Y3       \
	VPSRAVD DOWN, Y3, Y3     \
	VPSRLQ  $(32-AT), Y3, Y3 \
	VPAND   MASK, Y3, Y3     \
	VPOR    Y3, Y2, Y2

// func expandAVX2(in, words []byte, phi uint64, timeTo, zTo, riseTo, size uint)
TEXT ·expandAVX2(SB), NOSPLIT, $0-88
	MOVQ   in_base+0(FP), DI
	MOVQ   words_base+24(FP), SI
	MOVQ   words_len+32(FP), CX
	BEGIN
	LEAQ   -1(CX), R9
	IMULQ  R13, R9
	BETWEEN(BX, R10, X4, Y4)
	LESS($64, R11, X5, Y5)
	LEAQ   32(R10), DX
	LESS(DX, R11, X6, Y6)
	VPSLLQ $32, Y6, Y6
	LESS($64, R12, X7, Y7)
	LEAQ   32(R11), DX
	LESS(DX, R12, X8, Y8)
	VPSLLQ $32, Y8, Y8
	LESS($const_phiAt, R12, X9, Y9)
	BETWEEN(R12, R13, X10, Y10)
	MOVQ   $0xff000, AX
	EACH(X11, Y11)
	MOVQ   $0xfffff00000, AX
	EACH(X12, Y12)

four:
	NEXT(R8)
	VMOVQ       R8, X1
	NEXT(R8)
	VPINSRQ     $1, R8, X1, X1
	NEXT(R8)
	VMOVQ       R8, X2
	NEXT(R8)
	VPINSRQ     $1, R8, X2, X2
	VINSERTI128 $1, X2, Y1, Y1

	// phi is the sum of the rises so far.
	VPAND      Y10, Y1, Y2
	VPSLLVQ    Y9, Y2, Y2
	VPSLLDQ    $8, Y2, Y3
	VPADDQ     Y3, Y2, Y2
	VPSHUFD    $0xee, Y2, Y3
	VPERM2I128 $0x08, Y3, Y3, Y3
	VPADDQ     Y3, Y2, Y2
	VPADDQ     Y0, Y2, Y2
	VPERMQ     $0xff, Y2, Y0

	SIGNED(Y5, Y6, const_timeAt, Y11)
	SIGNED(Y7, Y8, const_zAt, Y12)
	VPAND   Y4, Y1, Y1
	VPOR    Y1, Y2, Y2
	CMPQ    CX, $4
	JLE     last
	VMOVDQU Y2, (SI)
	ADDQ    $32, SI
	SUBQ    $4, CX
	JMP     four

last:
	LEFT(Y3)
	VPMASKMOVQ Y2, Y3, (SI)
	VZEROUPPER
	RET

// REDUCE leaves in AX the union of the words of Y, whose lower half is X.
#define REDUCE(Y, X) \
	VEXTRACTI128 $1, Y, X1 \
	VPOR         X1, X, X  \
	VPUNPCKHQDQ  X, X, X1  \
	VPOR         X1, X, X  \
	VMOVQ        X, AX

// func surveyAVX2(words []byte, phi uint64) (plain, edges uint64)
TEXT ·surveyAVX2(SB), NOSPLIT, $0-48
	MOVQ         words_base+0(FP), SI
	MOVQ         words_len+8(FP), CX
	SHRQ         $3, CX
	VPBROADCASTQ phi+24(FP), Y0
	MOVQ         $0xffffff0000000000, AX
	EACH(X4, Y4)
	VPXOR        X5, X5, X5
	VPXOR        X6, X6, X6

four:
	LOAD
	VPAND  Y3, Y2, Y2
	VPOR   Y2, Y5, Y5
	VPSRLQ $1, Y1, Y2
	VPXOR  Y1, Y2, Y2
	VPOR   Y2, Y6, Y6
	SUBQ   $4, CX
	JG     four

	REDUCE(Y5, X5)
	MOVQ AX, plain+32(FP)
	REDUCE(Y6, X6)
	MOVQ AX, edges+40(FP)
	VZEROUPPER
	RET
