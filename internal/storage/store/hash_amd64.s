#include "textflag.h"

DATA reversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reversal<>+8(SB)/8, $0x0001020304050607
GLOBL reversal<>(SB), RODATA|NOPTR, $16

// Adds the Karatsuba products of two blocks and their powers to Y0 (low), Y1 (middle) and Y2 (high).
#define ACCUMULATE(offset) \
	VMOVDQU offset(SI)(AX*1), Y4 \
	VMOVDQU offset(DI)(AX*1), Y5 \
	VPSHUFB Y3, Y4, Y4 \
	VPCLMULQDQ $0x00, Y5, Y4, Y6 \
	VPCLMULQDQ $0x11, Y5, Y4, Y7 \
	VPUNPCKLQDQ Y5, Y4, Y8 \
	VPUNPCKHQDQ Y5, Y4, Y9 \
	VPXOR Y9, Y8, Y8 \
	VPCLMULQDQ $0x01, Y8, Y8, Y8 \
	VPXOR Y6, Y0, Y0 \
	VPXOR Y7, Y2, Y2 \
	VPXOR Y8, Y1, Y1

#define STORE_SUM(wide, narrow, offset) \
	VEXTRACTI128 $1, wide, X4 \
	VPXOR X4, narrow, narrow \
	VMOVDQU narrow, offset(DX)

// func sumProducts(page *[4096]byte, powers *keyPowers, sums *[3]fieldElement)
TEXT ·sumProducts(SB), NOSPLIT, $0-24
	MOVQ page+0(FP), SI
	MOVQ powers+8(FP), DI
	MOVQ sums+16(FP), DX
	VBROADCASTI128 reversal<>(SB), Y3
	VPXOR Y0, Y0, Y0
	VPXOR Y1, Y1, Y1
	VPXOR Y2, Y2, Y2
	XORL AX, AX

loop:
	PREFETCHT0 4096(SI)(AX*1) // The next page usually follows. The CPU's own prefetcher stops at a page's end.
	ACCUMULATE(0)
	ACCUMULATE(32)
	ADDQ $64, AX
	CMPQ AX, $4096
	JB loop
	STORE_SUM(Y0, X0, 0)
	STORE_SUM(Y1, X1, 16)
	STORE_SUM(Y2, X2, 32)
	VZEROUPPER
	RET
