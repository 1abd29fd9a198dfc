//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Both kernels keep: R15 the walk, R8 the address that has offset 0, R9 the record's end,
// SI the next fragment, DI its offset's address, R13 the end of the row, R10 run, R11 id, R12 the magic,
// version and board that must come next, and R14, which is not 0 once a CRC has been wrong.
#define BEGIN \
	MOVQ w+0(FP), R15          \
	MOVQ walk_records(R15), SI \
	MOVQ SI, R8                \
	SUBQ walk_place(R15), R8   \
	MOVL walk_fill(R15), R10   \
	XORL R14, R14

// PREFETCHW_AX asks for the line at AX, in order to write it. Go's assembler has no name for the instruction.
#define PREFETCHW_AX BYTE $0x0F; BYTE $0x0D; BYTE $0x08

// EVENT turns AX from a record's number into its event's place, and sets the walk's news unless that event's clock has
// the beam time BX already. It spoils BX, CX and DI.
#define EVENT \
	MOVQ   walk_clocks(R15), DI      \
	TESTQ  DI, DI                    \
	JZ     placed                    \
	MOVQ   walk_places(R15), CX      \
	MOVL   (CX)(AX*4), AX            \
	CMPQ   AX, (walk_clocks+8)(R15)  \
	JAE    stop                      \
	IMUL3Q $Clock__size, AX, CX      \
	MOVQ   Clock_first(DI)(CX*1), DI \
	BTCQ   $63, BX                   \
	XORQ   DI, BX                    \
	CMPQ   DI, $1                    \
	SBBQ   CX, CX                    \
	ORQ    CX, BX                    \
	ORQ    BX, walk_news(R15)        \
	placed:

// RECORD starts on the next record, if there is one and it lies within the bytes. Its last fragment gives the beam time.
// It asks for the row of the eighth event after it, which another core has probably just written for another readout.
#define RECORD \
	MOVQ  walk_regular(R15), AX     \
	CMPQ  AX, (walk_lengths+8)(R15) \
	JAE   stop                      \
	MOVQ  walk_lengths(R15), BX     \
	MOVL  (BX)(AX*4), CX            \
	CMPL  CX, $32                   \
	JB    stop                      \
	LEAQ  (SI)(CX*1), R9            \
	MOVQ  walk_records(R15), BX     \
	ADDQ  (walk_records+8)(R15), BX \
	CMPQ  R9, BX                    \
	JA    stop                      \
	MOVQ  -16(R9), BX               \
	MOVQ  BX, walk_beamNs(R15)      \
	EVENT                           \
	MOVQ  walk_id(R15), R11         \
	ADDQ  AX, R11                   \
	IMULQ walk_stride(R15), AX      \
	MOVQ  walk_offsets(R15), DI     \
	LEAQ  (DI)(AX*4), DI            \
	MOVQ  walk_stride(R15), AX      \
	SHLQ  $5, AX                    \
	ADDQ  DI, AX                    \
	PREFETCHW_AX                    \
	MOVQ  walk_boards(R15), R13     \
	LEAQ  (DI)(R13*4), R13          \
	MOVQ  walk_firstBoard(R15), R12 \
	SHLL  $16, R12                  \
	ORL   $0x014B, R12

// NEXT follows a fragment. After the row's last one it counts the record, unless bytes are left over or a CRC was wrong.
#define NEXT \
	MOVQ DX, SI            \
	CMPQ DI, R13           \
	JB   fragment          \
	SUBQ SI, R9            \
	ORQ  R14, R9           \
	JNZ  stop              \
	INCQ walk_regular(R15) \
	SUBQ R8, DX            \
	MOVQ DX, walk_end(R15) \
	JMP  record

// FRAME checks all of the fragment at SI but its CRC, and notes its offset. It
// leaves its length in CX and its end in DX, and reads nothing past R9.
#define FRAME \
	LEAQ  32(SI), DX           \
	CMPQ  DX, R9               \
	JA    stop                 \
	MOVL  4(SI), CX            \
	LEAQ  -32(CX), BX          \
	TESTQ $~0x7ffff8, BX       \
	JNZ   stop                 \
	CMPQ  CX, $0x800000        \
	JA    stop                 \
	LEAQ  (SI)(CX*1), DX       \
	CMPQ  DX, R9               \
	JA    stop                 \
	CMPL  (SI), R12            \
	JNE   stop                 \
	CMPQ  -24(DX), R11         \
	JNE   stop                 \
	MOVQ  -16(DX), AX          \
	CMPQ  AX, walk_beamNs(R15) \
	JNE   stop                 \
	CMPL  -8(DX), R10          \
	JNE   stop                 \
	MOVQ  SI, AX               \
	SUBQ  R8, AX               \
	MOVL  AX, (DI)             \
	ADDQ  $4, DI               \
	ADDL  $0x10000, R12

// CLAIM takes the next 256 bytes of the walk's copy, which is about a mean fragment. It leaves
// their source in BX and their destination in AX, or jumps to NONE if fewer are left.
#define CLAIM(NONE) \
	MOVQ (walk_copying+copying_Done)(R15), AX  \
	LEAQ 256(AX), BX                           \
	CMPQ BX, (walk_copying+copying_Bytes)(R15) \
	JA   NONE                                  \
	MOVQ BX, (walk_copying+copying_Done)(R15)  \
	MOVQ (walk_copying+copying_Src)(R15), BX   \
	ADDQ AX, BX                                \
	ADDQ (walk_copying+copying_Dst)(R15), AX

// STREAM copies one cache line of what has been claimed. There is a copy to claim from only on processors with AVX2.
#define STREAM(AT) \
	VMOVDQU  (AT+0)(BX), Y0  \
	VMOVDQU  (AT+32)(BX), Y1 \
	VMOVNTDQ Y0, (AT+0)(AX)  \
	VMOVNTDQ Y1, (AT+32)(AX)

// WEIGH adds to the sum, Z0, the products of the 8 words in DATA and in WEIGHTS.
#define WEIGH(DATA, WEIGHTS) \
	VPCLMULQDQ $0x00, WEIGHTS, DATA, Z6   \
	VPCLMULQDQ $0x11, WEIGHTS, DATA, DATA \
	VPTERNLOGQ $0x96, Z6, DATA, Z0

// func walkAVX512(w *walk, c *constants)
TEXT ·walkAVX512(SB), NOSPLIT, $0-16
	BEGIN
	MOVQ            c+8(FP), AX
	VMOVDQU64       constants_weights+0(AX), Z16
	VMOVDQU64       constants_weights+64(AX), Z17
	VMOVDQU64       constants_weights+128(AX), Z18
	VMOVDQU64       constants_weights+192(AX), Z19
	VMOVDQU64       constants_weights+256(AX), Z20
	VBROADCASTI32X4 constants_fold(AX), Z21
	MOVL            $-1, AX
	VMOVD           AX, X8              // the CRC's initial value, for a fragment's first 4 bytes

record:
	RECORD

fragment:
	FRAME
	VPXOR     X0, X0, X0
	VMOVDQA64 Z8, Z7
	SHRL      $3, CX

unit:
	CLAIM(nothingToCopy)
	VMOVDQU64 (BX), Z1
	VMOVDQU64 64(BX), Z2
	VMOVDQU64 128(BX), Z3
	VMOVDQU64 192(BX), Z4
	VMOVNTDQ  Z1, (AX)
	VMOVNTDQ  Z2, 64(AX)
	VMOVNTDQ  Z3, 128(AX)
	VMOVNTDQ  Z4, 192(AX)

copied:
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
	MOVQ          c+8(FP), AX
	XORL          constants_want(AX)(BX*4), CX
	ORL           CX, R14
	NEXT

nothingToCopy:
	// Each length leads to the next head, so a miss would stall the walk. Prefetches never fault. Records
	// that are being copied are in the cache already.
	PREFETCHT0 2048(SI)
	PREFETCHT0 2112(SI)
	PREFETCHT0 2176(SI)
	PREFETCHT0 2240(SI)
	PREFETCHT0 2304(SI)
	JMP        copied

longer:
	VMOVDQA64 Z0, Z1
	VPXOR     X0, X0, X0
	VPXOR     X7, X7, X7
	WEIGH(Z1, Z21)
	ADDQ      $320, SI
	JMP       unit

stop:
	VZEROUPPER
	RET

// func walkSSE42(w *walk)
TEXT ·walkSSE42(SB), NOSPLIT, $0-8
	BEGIN

record:
	RECORD

fragment:
	FRAME
	CLAIM(copied)
	STREAM(0)
	STREAM(64)
	STREAM(128)
	STREAM(192)

copied:
	// The CRC takes all but the fragment's last word. It begins with those that do not make a round of four, without a
	// branch. It may read three words, since no fragment has fewer.
	MOVL    $-1, AX
	SUBQ    $8, CX
	MOVL    AX, BX
	CRC32Q  (SI), BX
	TESTL   $8, CX
	CMOVLNE BX, AX
	MOVL    CX, BX
	ANDL    $8, BX
	ADDQ    BX, SI
	MOVL    AX, BX
	CRC32Q  (SI), BX
	CRC32Q  8(SI), BX
	TESTL   $16, CX
	CMOVLNE BX, AX
	ANDQ    $-32, CX
	NEGQ    CX
	JZ      last

round:
	CRC32Q -8(DX)(CX*1), AX
	CRC32Q 0(DX)(CX*1), AX
	CRC32Q 8(DX)(CX*1), AX
	CRC32Q 16(DX)(CX*1), AX
	ADDQ   $32, CX
	JNZ    round

last:
	// No branch waits for the CRC, so the next fragment's can start before it is done.
	CRC32L R10, AX
	NOTL   AX
	XORL   -4(DX), AX
	ORL    AX, R14
	NEXT

stop:
	CMPQ (walk_copying+copying_Bytes)(R15), $0
	JEQ  done
	VZEROUPPER

done:
	RET
