#include "textflag.h"

DATA reversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reversal<>+8(SB)/8, $0x0001020304050607
GLOBL reversal<>(SB), RODATA|NOPTR, $16

DATA modulus<>+0(SB)/8, $0xc200000000000000
GLOBL modulus<>(SB), RODATA|NOPTR, $8

// The counter of each lane, relative to the first block.
DATA laneCounters<>+0(SB)/8, $1
DATA laneCounters<>+16(SB)/8, $2
GLOBL laneCounters<>(SB), RODATA|NOPTR, $32

// Derives the next round key in X0 from the previous one.
#define EXPAND(constant, offset) \
	VAESKEYGENASSIST constant, X0, X1 \
	VPSHUFD $0xff, X1, X1 \
	VPSLLDQ $4, X0, X2 \
	VPXOR X2, X0, X0 \
	VPSLLDQ $8, X0, X2 \
	VPXOR X2, X0, X0 \
	VPXOR X1, X0, X0 \
	VMOVDQU X0, offset(DI) \
	VMOVDQU X0, offset+16(DI)

// func expandKey(key *[16]byte, roundKeys *[11][32]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ key+0(FP), SI
	MOVQ roundKeys+8(FP), DI
	VMOVDQU (SI), X0
	VMOVDQU X0, (DI)
	VMOVDQU X0, 16(DI)
	EXPAND($0x01, 32)
	EXPAND($0x02, 64)
	EXPAND($0x04, 96)
	EXPAND($0x08, 128)
	EXPAND($0x10, 160)
	EXPAND($0x20, 192)
	EXPAND($0x40, 224)
	EXPAND($0x80, 256)
	EXPAND($0x1b, 288)
	EXPAND($0x36, 320)
	RET

// Adds the low, middle and high Karatsuba products of blocks and factor to Y8, Y9 and Y10.
#define ADD_PRODUCT(blocks, factor) \
	VMOVDQU factor, Y13 \
	VPCLMULQDQ $0x00, Y13, blocks, Y11 \
	VPXOR Y11, Y8, Y8 \
	VPCLMULQDQ $0x11, Y13, blocks, Y11 \
	VPXOR Y11, Y10, Y10 \
	VPUNPCKLQDQ Y13, blocks, Y11 \
	VPUNPCKHQDQ Y13, blocks, Y12 \
	VPXOR Y12, Y11, Y11 \
	VPCLMULQDQ $0x01, Y11, Y11, Y11 \
	VPXOR Y11, Y9, Y9

#define CLEAR_PRODUCTS \
	VPXOR Y8, Y8, Y8 \
	VPXOR Y9, Y9, Y9 \
	VPXOR Y10, Y10, Y10

// Combines those products, and divides them by x^128 modulo x^128 + x^127 + x^126 + x^121 + 1, into Y10. Y14 holds modulus.
#define REDUCE \
	VPXOR Y8, Y9, Y9 \
	VPXOR Y10, Y9, Y9 \
	VPCLMULQDQ $0x00, Y14, Y8, Y11 \
	VPSHUFD $0x4e, Y8, Y8 \
	VPXOR Y8, Y9, Y9 \
	VPXOR Y11, Y9, Y9 \
	VPCLMULQDQ $0x00, Y14, Y9, Y11 \
	VPSHUFD $0x4e, Y9, Y9 \
	VPXOR Y9, Y10, Y10 \
	VPXOR Y11, Y10, Y10

// func multiplyLanes(product, factor *fieldLanes)
TEXT ·multiplyLanes(SB), NOSPLIT, $0-16
	MOVQ product+0(FP), DI
	MOVQ factor+8(FP), SI
	VPBROADCASTQ modulus<>(SB), Y14
	VMOVDQU (DI), Y0
	CLEAR_PRODUCTS
	ADD_PRODUCT(Y0, (SI))
	REDUCE
	VMOVDQU Y10, (DI)
	VZEROUPPER
	RET

// Y4 holds the next counter blocks with their bytes reversed, Y5 their increment and Y6 reversal.
#define BEGIN_BLOCKS(blocks) \
	VPSHUFB Y6, Y4, blocks \
	VPADDD Y5, Y4, Y4 \
	VPXOR (DX), blocks, blocks

#define ROUND(instruction, offset) \
	VMOVDQU offset(DX), Y13 \
	instruction Y13, Y0, Y0 \
	instruction Y13, Y1, Y1 \
	instruction Y13, Y2, Y2 \
	instruction Y13, Y3, Y3

// Stores the output, and leaves the ciphertext in blocks with its bytes reversed.
#define END_BLOCKS(blocks, offset) \
	VPXOR offset(SI)(AX*1), blocks, blocks \
	VMOVDQU blocks, offset(DI)(AX*1) \
	VMOVDQU offset(BX)(AX*1), blocks \
	VPSHUFB Y6, blocks, blocks

// func cryptAndHash(keys *wideGCMKeys, first *[16]byte, output, input, ciphertext *byte, length int, sums *fieldLanes)
TEXT ·cryptAndHash(SB), NOSPLIT, $0-56
	MOVQ keys+0(FP), DX
	MOVQ first+8(FP), R8
	MOVQ output+16(FP), DI
	MOVQ input+24(FP), SI
	MOVQ ciphertext+32(FP), BX
	MOVQ length+40(FP), CX
	VPBROADCASTQ modulus<>(SB), Y14
	VBROADCASTI128 reversal<>(SB), Y6
	VBROADCASTI128 laneCounters<>+16(SB), Y5
	VBROADCASTI128 (R8), Y4
	VPSHUFB Y6, Y4, Y4
	VPADDD laneCounters<>(SB), Y4, Y4
	VPXOR Y7, Y7, Y7
	XORL AX, AX

loop:
	BEGIN_BLOCKS(Y0)
	BEGIN_BLOCKS(Y1)
	BEGIN_BLOCKS(Y2)
	BEGIN_BLOCKS(Y3)
	ROUND(VAESENC, 32)
	ROUND(VAESENC, 64)
	ROUND(VAESENC, 96)
	ROUND(VAESENC, 128)
	ROUND(VAESENC, 160)
	ROUND(VAESENC, 192)
	ROUND(VAESENC, 224)
	ROUND(VAESENC, 256)
	ROUND(VAESENC, 288)
	ROUND(VAESENCLAST, 320)
	END_BLOCKS(Y0, 0)
	END_BLOCKS(Y1, 32)
	END_BLOCKS(Y2, 64)
	END_BLOCKS(Y3, 96)
	CLEAR_PRODUCTS
	ADD_PRODUCT(Y0, 416(DX))
	ADD_PRODUCT(Y1, 384(DX))
	ADD_PRODUCT(Y2, 352(DX))
	ADD_PRODUCT(Y7, 448(DX))
	REDUCE
	VPXOR Y3, Y10, Y7
	ADDQ $128, AX
	CMPQ AX, CX
	JB loop
	MOVQ sums+48(FP), DX
	VMOVDQU Y7, (DX)
	VZEROUPPER
	RET
