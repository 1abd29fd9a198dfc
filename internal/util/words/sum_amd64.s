//go:build !purego

#include "textflag.h"

// func sumAndMaxAVX2(numbers []uint32) (sum uint64, largest uint32)
TEXT ·sumAndMaxAVX2(SB), NOSPLIT, $0-36
	MOVQ  numbers_base+0(FP), SI
	MOVQ  numbers_len+8(FP), CX
	VPXOR Y0, Y0, Y0             // four sums
	VPXOR Y1, Y1, Y1             // eight maxima

eight:
	VPMOVZXDQ (SI), Y2
	VPMOVZXDQ 16(SI), Y3
	VPMAXUD   (SI), Y1, Y1
	VPADDQ    Y2, Y3, Y2
	VPADDQ    Y2, Y0, Y0
	ADDQ      $32, SI
	SUBQ      $8, CX
	JA        eight

	VEXTRACTI128 $1, Y0, X2
	VPADDQ       X2, X0, X0
	VPSHUFD      $0x4e, X0, X2
	VPADDQ       X2, X0, X0
	VMOVQ        X0, AX
	MOVQ         AX, sum+24(FP)
	VEXTRACTI128 $1, Y1, X2
	VPMAXUD      X2, X1, X1
	VPSHUFD      $0x4e, X1, X2
	VPMAXUD      X2, X1, X1
	VPSHUFD      $0xb1, X1, X2
	VPMAXUD      X2, X1, X1
	VMOVD        X1, AX
	MOVL         AX, largest+32(FP)
	VZEROUPPER
	RET
