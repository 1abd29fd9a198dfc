//go:build !purego

#include "textflag.h"

// func lines(from unsafe.Pointer, bytes uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), AX
	MOVQ bytes+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JB         line
	RET

// func each(data []byte, offsets []uint32)
TEXT ·each(SB), NOSPLIT, $0-48
	MOVQ data_base+0(FP), DI
	MOVQ data_len+8(FP), DX
	MOVQ offsets_base+24(FP), SI
	MOVQ offsets_len+32(FP), CX

next:
	SUBQ       $1, CX
	JB         done
	MOVL       (SI), AX
	ADDQ       $4, SI
	CMPQ       AX, DX
	JAE        next
	PREFETCHT0 (DI)(AX*1)
	PREFETCHT0 64(DI)(AX*1)
	PREFETCHT0 128(DI)(AX*1)
	PREFETCHT0 192(DI)(AX*1)
	PREFETCHT0 256(DI)(AX*1)
	JMP        next

done:
	RET
