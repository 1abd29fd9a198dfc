//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Both kernels keep: R8 data, R9 the record's end, SI the place, DI the next offset,
// R13 the end of offsets, R10 run, R11 id, R12 the magic, version and board that
// must come next, and R14, which is not 0 once a CRC has been wrong.
#define BEGIN \
	MOVQ data_base+0(FP), R8     \
	MOVQ data_len+8(FP), R9      \
	ADDQ R8, R9                  \
	MOVQ from+24(FP), SI         \
	ADDQ R8, SI                  \
	MOVL run+32(FP), R10         \
	MOVQ id+40(FP), R11          \
	MOVQ firstBoard+48(FP), R12  \
	SHLL $16, R12                \
	ORL  $0x014B, R12            \
	MOVQ offsets_base+56(FP), DI \
	MOVQ offsets_len+64(FP), R13 \
	LEAQ (DI)(R13*4), R13        \
	XORL R14, R14

// FRAME checks all of the fragment at SI but its CRC, and notes its offset. It
// leaves its length in CX and its end in DX, and reads nothing past R9.
#define FRAME \
	LEAQ  32(SI), DX        \
	CMPQ  DX, R9            \
	JA    irregular         \
	MOVL  4(SI), CX         \
	LEAQ  -32(CX), BX       \
	TESTQ $~0xfff8, BX      \
	JNZ   irregular         \
	CMPQ  CX, $65536        \
	JA    irregular         \
	LEAQ  (SI)(CX*1), DX    \
	CMPQ  DX, R9            \
	JA    irregular         \
	CMPL  (SI), R12         \
	JNE   irregular         \
	CMPQ  -24(DX), R11      \
	JNE   irregular         \
	MOVQ  -16(DX), AX       \
	CMPQ  AX, beamNs+80(FP) \
	JNE   irregular         \
	CMPL  -8(DX), R10       \
	JNE   irregular         \
	MOVQ  SI, AX            \
	SUBQ  R8, AX            \
	MOVL  AX, (DI)          \
	ADDQ  $4, DI            \
	ADDL  $0x10000, R12

// WEIGH adds to the sum, Z0, the products of the 8 words in DATA and in WEIGHTS.
#define WEIGH(DATA, WEIGHTS) \
	VPCLMULQDQ $0x00, WEIGHTS, DATA, Z6   \
	VPCLMULQDQ $0x11, WEIGHTS, DATA, DATA \
	VPTERNLOGQ $0x96, Z6, DATA, Z0

// func indexAVX512(data []byte, from int, run uint32, id uint64, firstBoard int, offsets []uint32, beamNs int64, c *constants) bool
TEXT ·indexAVX512(SB), NOSPLIT, $0-97
	BEGIN
	MOVQ            c+88(FP), R15
	VMOVDQU64       constants_weights+0(R15), Z16
	VMOVDQU64       constants_weights+64(R15), Z17
	VMOVDQU64       constants_weights+128(R15), Z18
	VMOVDQU64       constants_weights+192(R15), Z19
	VMOVDQU64       constants_weights+256(R15), Z20
	VBROADCASTI32X4 constants_fold(R15), Z21
	MOVL            $-1, AX
	VMOVD           AX, X8              // the CRC's initial value, for a fragment's first 4 bytes
	JMP             more

fragment:
	FRAME
	VPXOR     X0, X0, X0
	VMOVDQA64 Z8, Z7
	SHRL      $3, CX

unit:
	// K1 to K5 select the words that are left, of which there are CX.
	MOVL        $40, BX
	CMPL        CX, BX
	CMOVLCS     CX, BX
	MOVQ        $-1, AX
	BZHIQ       BX, AX, AX
	KMOVQ       AX, K1
	KSHIFTRQ    $8, K1, K2
	KSHIFTRQ    $16, K1, K3
	KSHIFTRQ    $24, K1, K4
	KSHIFTRQ    $32, K1, K5
	VPXORQ.Z    (SI), Z7, K1, Z1
	VMOVDQU64.Z 64(SI), K2, Z2
	VMOVDQU64.Z 128(SI), K3, Z3
	VMOVDQU64.Z 192(SI), K4, Z4
	VMOVDQU64.Z 256(SI), K5, Z5

	// Each length leads to the next head, so a miss would stall the walk. Prefetches never fault.
	PREFETCHT0 2048(SI)
	PREFETCHT0 2112(SI)
	PREFETCHT0 2176(SI)
	PREFETCHT0 2240(SI)
	PREFETCHT0 2304(SI)

	WEIGH(Z1, Z16)
	WEIGH(Z2, Z17)
	WEIGH(Z3, Z18)
	WEIGH(Z4, Z19)
	WEIGH(Z5, Z20)
	SUBL        BX, CX
	JNZ         longer

	VEXTRACTI64X4 $1, Z0, Y1
	VPXOR         Y1, Y0, Y0
	VEXTRACTI128  $1, Y0, X1
	VPXOR         X1, X0, X0
	VMOVQ         X0, AX
	VPEXTRQ       $1, X0, SI
	CRC32Q        AX, CX
	CRC32Q        SI, CX
	XORL          constants_want(R15)(BX*4), CX
	ORL           CX, R14
	MOVQ          DX, SI

more:
	CMPQ  DI, R13
	JB    fragment
	VZEROUPPER
	SUBQ  SI, R9
	ORQ   R14, R9
	SETEQ ret+96(FP)
	RET

longer:
	VMOVDQA64 Z0, Z1
	VPXOR     X0, X0, X0
	VPXOR     X7, X7, X7
	WEIGH(Z1, Z21)
	ADDQ      $320, SI
	JMP       unit

irregular:
	VZEROUPPER
	MOVB $0, ret+96(FP)
	RET

// func indexSSE42(data []byte, from int, run uint32, id uint64, firstBoard int, offsets []uint32, beamNs int64) bool
TEXT ·indexSSE42(SB), NOSPLIT, $0-89
	BEGIN
	JMP more

fragment:
	FRAME
	MOVL $-1, AX
	LEAQ -8(DX), BX

word:
	CRC32Q (SI), AX
	ADDQ   $8, SI
	CMPQ   SI, BX
	JB     word

	// No branch waits for the CRC, so the next fragment's can start before it is done.
	CRC32L R10, AX
	NOTL   AX
	XORL   4(SI), AX
	ORL    AX, R14
	MOVQ   DX, SI

more:
	CMPQ  DI, R13
	JB    fragment
	SUBQ  SI, R9
	ORQ   R14, R9
	SETEQ ret+88(FP)
	RET

irregular:
	MOVB $0, ret+88(FP)
	RET
