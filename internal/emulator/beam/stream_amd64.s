//go:build !purego

#include "textflag.h"

// LINE leaves in Z3 the next 64 bytes of the blank, with the identity filled in.
// Bit i+2 of AX says that word i is an ID, bit i+1 that it is a time, and bit i
// that it is a run and CRC.
#define LINE \
	MOVL       (BX), AX       \
	SHRXL      CX, AX, AX     \
	KMOVW      AX, K1         \
	KSHIFTRW   $1, K1, K2     \
	KSHIFTRW   $2, K1, K3     \
	VMOVDQU64  (SI), Z3       \
	VPXORQ     Z2, Z3, K1, Z3 \
	VPXORQ     Z1, Z3, K2, Z3 \
	VPXORQ     Z0, Z3, K3, Z3 \
	PREFETCHT1 (R8)           \
	ADDQ       $64, R8        \
	ADDQ       $64, SI        \
	INCQ       BX

// func streamAVX512(dst *byte, n int, src, tails *byte, shift int, next *byte, fill ids.Fill, id uint64, beamNs int64)
// dst and n are multiples of 8, and n is at least 128.
TEXT ·streamAVX512(SB), NOSPLIT, $0-72
	// Z0, Z1, Z2: the three words to xor into each tail.
	MOVQ         id+56(FP), R9
	MOVQ         beamNs+64(FP), R10
	MOVL         fill+48(FP), R11
	XORL         AX, AX
	CRC32Q       R9, AX
	CRC32Q       R10, AX
	CRC32L       R11, AX
	SHLQ         $32, AX
	ORQ          R11, AX
	VPBROADCASTQ R9, Z0
	VPBROADCASTQ R10, Z1
	VPBROADCASTQ AX, Z2

	MOVQ dst+0(FP), DI
	MOVQ n+8(FP), DX
	MOVQ src+16(FP), SI
	MOVQ tails+24(FP), BX
	MOVQ shift+32(FP), CX
	MOVQ next+40(FP), R8

	// K4 and K5: our words in the first and last lines, which neighbours share.
	ADDQ  DI, DX
	MOVL  $0xff, R9
	MOVL  DI, AX
	ANDL  $63, AX
	SHRL  $3, AX
	SHLXL AX, R9, AX
	KMOVW AX, K4
	MOVL  DX, AX
	ANDL  $63, AX
	SHRL  $3, AX
	BZHIL AX, R9, AX
	KMOVW AX, K5
	ANDQ  $-64, DI
	ANDQ  $-64, DX

	LINE
	VMOVDQA64 Z3, K4, (DI)
	ADDQ      $64, DI

whole:
	LINE
	VMOVNTDQ Z3, (DI)
	ADDQ     $64, DI
	CMPQ     DI, DX
	JB       whole

	LINE
	VMOVDQA64 Z3, K5, (DI)
	VZEROUPPER
	RET

// HALF leaves in OUT the 32 bytes of the blank at AT(SI), with the identity filled in. The low six bits of BITS say
// which of the words are parts of a tail, as in LINE. They choose the row of tailWords that puts each part of Y0 in its place.
#define HALF(AT, BITS, OUT) \
	ANDL    $63, BITS          \
	SHLL    $5, BITS           \
	VMOVDQU (R12)(BITS*1), OUT \
	VPERMD  Y0, OUT, OUT       \
	VPXOR   AT(SI), OUT, OUT

// LINE2 is LINE for AVX2. It leaves the 64 bytes in Y3 and Y4.
#define LINE2 \
	MOVL       (BX), AX   \
	SHRXL      CX, AX, AX \
	MOVL       AX, R9     \
	SHRL       $4, R9     \
	HALF(0, AX, Y3)       \
	HALF(32, R9, Y4)      \
	PREFETCHT1 (R8)       \
	ADDQ       $64, R8    \
	ADDQ       $64, SI    \
	INCQ       BX

// func streamAVX2(dst *byte, n int, src, tails *byte, shift int, next *byte, fill ids.Fill, id uint64, beamNs int64)
// dst and n are multiples of 8, and n is at least 128. The frame holds the first and last lines, which neighbours share.
TEXT ·streamAVX2(SB), NOSPLIT, $64-72
	// Y0: a zero word, and then the three words to xor into each tail.
	MOVQ    id+56(FP), R9
	MOVQ    beamNs+64(FP), R10
	MOVL    fill+48(FP), R11
	XORL    AX, AX
	MOVQ    AX, 0(SP)
	CRC32Q  R9, AX
	CRC32Q  R10, AX
	CRC32L  R11, AX
	SHLQ    $32, AX
	ORQ     R11, AX
	MOVQ    R9, 8(SP)
	MOVQ    R10, 16(SP)
	MOVQ    AX, 24(SP)
	VMOVDQU 0(SP), Y0
	LEAQ    ·tailWords(SB), R12

	MOVQ dst+0(FP), DI
	MOVQ n+8(FP), DX
	MOVQ src+16(FP), SI
	MOVQ tails+24(FP), BX
	MOVQ shift+32(FP), CX
	MOVQ next+40(FP), R8

	// Our words begin at byte R10 of the first line, and end at byte R11 of the last.
	ADDQ DI, DX
	MOVL DI, R10
	ANDL $63, R10
	MOVL DX, R11
	ANDL $63, R11
	ANDQ $-64, DI
	ANDQ $-64, DX

	LINE2
	VMOVDQU Y3, 0(SP)
	VMOVDQU Y4, 32(SP)

first:
	MOVQ 0(SP)(R10*1), AX
	MOVQ AX, (DI)(R10*1)
	ADDL $8, R10
	CMPL R10, $64
	JB   first
	ADDQ $64, DI

whole:
	LINE2
	VMOVNTDQ Y3, (DI)
	VMOVNTDQ Y4, 32(DI)
	ADDQ     $64, DI
	CMPQ     DI, DX
	JB       whole

	LINE2
	VMOVDQU Y3, 0(SP)
	VMOVDQU Y4, 32(SP)

last:
	SUBQ $8, R11
	JB   done
	MOVQ 0(SP)(R11*1), AX
	MOVQ AX, (DI)(R11*1)
	JMP  last

done:
	VZEROUPPER
	RET

// func identityCRCSSE42(fill ids.Fill, id uint64, beamNs int64) uint32
TEXT ·identityCRCSSE42(SB), NOSPLIT, $0-28
	XORL   AX, AX
	MOVL   fill+0(FP), BX
	CRC32Q id+8(FP), AX
	CRC32Q beamNs+16(FP), AX
	CRC32L BX, AX
	MOVL   AX, ret+24(FP)
	RET
