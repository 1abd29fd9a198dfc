//go:build !purego

#include "textflag.h"

// func someLengths(lengths, offsets []uint32) (done int)
TEXT ·someLengths(SB), NOSPLIT, $0-56
	MOVQ lengths_base+0(FP), DI
	MOVQ lengths_len+8(FP), CX
	MOVQ offsets_base+24(FP), SI
	ANDQ $-8, CX
	XORL AX, AX
	JMP  more

eight:
	MOVOU (SI)(AX*4), X0
	MOVOU 4(SI)(AX*4), X1
	MOVOU 16(SI)(AX*4), X2
	MOVOU 20(SI)(AX*4), X3
	PSUBL X0, X1
	PSUBL X2, X3
	MOVOU X1, (DI)(AX*4)
	MOVOU X3, 16(DI)(AX*4)
	ADDQ  $8, AX

more:
	CMPQ AX, CX
	JLT  eight
	MOVQ AX, done+48(FP)
	RET

// FOLD stores the bits of any of a register's four numbers.
#define FOLD(X, TO) \
	PSHUFD $0x4e, X, X0 \
	POR    X0, X        \
	PSHUFD $0xb1, X, X0 \
	POR    X0, X        \
	MOVL   X, TO

// func surveySome(offsets []uint32) (done int, all, lessOne uint32)
TEXT ·surveySome(SB), NOSPLIT, $0-40
	MOVQ    offsets_base+0(FP), SI
	MOVQ    offsets_len+8(FP), CX
	SUBQ    $4, CX
	XORL    AX, AX
	PXOR    X2, X2
	PXOR    X3, X3
	PCMPEQL X4, X4 // minus one
	JMP     more

four:
	MOVOU (SI)(AX*4), X0
	MOVOU 4(SI)(AX*4), X1
	POR   X0, X2
	PSUBL X0, X1
	PADDL X4, X1
	POR   X1, X3
	ADDQ  $4, AX

more:
	CMPQ AX, CX
	JLT  four
	MOVQ AX, done+24(FP)
	FOLD(X2, AX)
	MOVL AX, all+32(FP)
	FOLD(X3, AX)
	MOVL AX, lessOne+36(FP)
	RET
