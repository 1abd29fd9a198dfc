//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA lanes<>+0(SB)/8, $0x0706050403020100
GLOBL lanes<>(SB), RODATA|NOPTR, $8

// SCRAMBLE is scramble, from FROM to Z1.
#define SCRAMBLE(FROM) \
	VPSRLQ  $30, FROM, Z2 \
	VPXORQ  Z2, FROM, Z2  \
	VPMULLQ Z11, Z2, Z2   \
	VPSRLQ  $27, Z2, Z1   \
	VPXORQ  Z2, Z1, Z1    \
	VPMULLQ Z12, Z1, Z1   \
	VPSRLQ  $31, Z1, Z2   \
	VPXORQ  Z2, Z1, Z1

// func pickQuietAVX512(picked *[64]int32, state, bound uint64, first, count int) (others uint64)
TEXT ·pickQuietAVX512(SB), NOSPLIT, $0-48
	MOVQ         picked+0(FP), DI
	MOVQ         $const_golden, AX
	VPBROADCASTQ AX, Z10
	MOVQ         $const_firstFactor, AX
	VPBROADCASTQ AX, Z11
	MOVQ         $const_secondFactor, AX
	VPBROADCASTQ AX, Z12
	VPBROADCASTQ bound+16(FP), Z13
	VPBROADCASTQ first+24(FP), Z14
	VPBROADCASTQ count+32(FP), Z9

	// Z0 has the states of eight events, and Z10 their step.
	VPMOVZXBQ    lanes<>(SB), Z0
	VPMULLQ      Z10, Z0, Z0
	VPBROADCASTQ state+8(FP), Z1
	VPADDQ       Z1, Z0, Z0
	VPSLLQ       $3, Z10, Z10
	XORL         BX, BX
	MOVL         $8, CX

eight:
	SCRAMBLE(Z0)
	VPSRLQ  $11, Z1, Z2
	VPCMPUQ $5, Z13, Z2, K1 // not less
	KMOVB   K1, AX
	ORQ     AX, BX
	RORQ    $8, BX

	// This is scaleTo, by halves.
	SCRAMBLE(Z1)
	VPMULUDQ Z9, Z1, Z2
	VPSRLQ   $32, Z1, Z1
	VPMULUDQ Z9, Z1, Z1
	VPSRLQ   $32, Z2, Z2
	VPADDQ   Z2, Z1, Z1
	VPSRLQ   $32, Z1, Z1
	VPADDQ   Z14, Z1, Z1
	VPMOVQD  Z1, (DI)

	VPADDQ Z10, Z0, Z0
	ADDQ   $32, DI
	DECL   CX
	JNZ    eight

	MOVQ BX, others+40(FP)
	VZEROUPPER
	RET
