//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// MOVE copies 128 bytes with the given store instruction.
#define MOVE(STORE, AT, FROM, TO) \
	VMOVDQU (AT+0)(FROM), Y0  \
	VMOVDQU (AT+32)(FROM), Y1 \
	VMOVDQU (AT+64)(FROM), Y2 \
	VMOVDQU (AT+96)(FROM), Y3 \
	STORE   Y0, (AT+0)(TO)    \
	STORE   Y1, (AT+32)(TO)   \
	STORE   Y2, (AT+64)(TO)   \
	STORE   Y3, (AT+96)(TO)

// func stageAVX2(dst *byte, room int, blanks *byte, starts *int, collisions *int32, times *int64, n int, fill ids.Fill, first uint64, last *copying) (events, bytes int)
// A fragment is copied in steps of 256 bytes, and the next one overwrites the excess. Most fragments take one step, so
// the processor seldom guesses a length wrong.
TEXT ·stageAVX2(SB), NOSPLIT, $16-96
	MOVQ dst+0(FP), DI
	MOVQ room+8(FP), AX
	ADDQ DI, AX
	MOVQ AX, limit-8(SP)

	// The copy goes on from R12 to R13, as long as a whole step is left.
	MOVQ last+72(FP), AX
	MOVQ copying_Src(AX), R12
	MOVQ copying_Dst(AX), R13
	MOVQ copying_Bytes(AX), BX
	LEAQ -256(R12)(BX*1), BX
	MOVQ BX, lastStep-16(SP)
	ADDQ copying_Done(AX), R12
	ADDQ copying_Done(AX), R13

	MOVQ first+64(FP), R8
	XORL CX, CX

event:
	MOVQ collisions+32(FP), AX
	MOVQ starts+24(FP), BX
	MOVQ blanks+16(FP), R11
	MOVL (const_prefetchAhead*4)(AX)(CX*4), DX
	MOVQ (BX)(DX*8), DX
	PREFETCHT0 (R11)(DX*1)
	PREFETCHT0 64(R11)(DX*1)
	PREFETCHT0 128(R11)(DX*1)
	PREFETCHT0 192(R11)(DX*1)
	PREFETCHT0 255(R11)(DX*1)

	// The blank lies from SI to R11.
	MOVL (AX)(CX*4), DX
	MOVQ (BX)(DX*8), SI
	ADDQ R11, SI
	ADDQ 8(BX)(DX*8), R11
	LEAQ (DI)(R11*1), AX
	SUBQ SI, AX
	CMPQ AX, limit-8(SP)
	JA   done

	// R8 is the ID, R9 the time, and R10 what to xor into the run and CRC.
	MOVQ   times+40(FP), AX
	MOVQ   (AX)(CX*8), R9
	MOVL   fill+56(FP), AX
	XORL   R10, R10
	CRC32Q R8, R10
	CRC32Q R9, R10
	CRC32L AX, R10
	SHLQ   $32, R10
	ORQ    AX, R10

fragment:
	MOVQ SI, AX
	MOVQ DI, BX
	MOVL 4(SI), DX
	ADDQ DX, SI
	ADDQ DX, DI

step:
	MOVE(VMOVDQU, 0, AX, BX)
	MOVE(VMOVDQU, 128, AX, BX)
	CMPQ R12, lastStep-16(SP)
	JG   stepped
	MOVE(VMOVNTDQ, 0, R12, R13)
	MOVE(VMOVNTDQ, 128, R12, R13)
	ADDQ $256, R12
	ADDQ $256, R13

stepped:
	ADDQ $256, AX
	ADDQ $256, BX
	CMPQ AX, SI
	JB   step

	MOVQ -8(SI), AX
	XORQ R10, AX
	MOVQ R8, -24(DI)
	MOVQ R9, -16(DI)
	MOVQ AX, -8(DI)
	CMPQ SI, R11
	JB   fragment

	INCQ R8
	INCQ CX
	CMPQ CX, n+48(FP)
	JB   event

done:
	MOVQ last+72(FP), AX
	SUBQ copying_Src(AX), R12
	MOVQ R12, copying_Done(AX)
	SUBQ dst+0(FP), DI
	MOVQ CX, events+80(FP)
	MOVQ DI, bytes+88(FP)
	VZEROUPPER
	RET
