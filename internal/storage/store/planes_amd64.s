#include "textflag.h"

// Shuffles of two words: to pairs of their corresponding bytes, and back.
DATA interleaving<>+0(SB)/8, $0x0b030a0209010800
DATA interleaving<>+8(SB)/8, $0x0f070e060d050c04
GLOBL interleaving<>(SB), RODATA|NOPTR, $16
DATA separation<>+0(SB)/8, $0x0e0c0a0806040200
DATA separation<>+8(SB)/8, $0x0f0d0b0907050301
GLOBL separation<>(SB), RODATA|NOPTR, $16

// Interleaves first and second into first (their low halves) and second (their high halves).
#define UNPACK(LOW, HIGH, first, second) \
	HIGH second, first, Y8 \
	LOW second, first, first \
	VMOVDQA Y8, second

// Transposes the 8 by 8 pairs of bytes in each lane of Y0 to Y7. The rows of the result are Y0, Y4, Y2, Y6, Y1, Y5, Y3 and Y7.
#define TRANSPOSE_PAIRS \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y0, Y1) \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y2, Y3) \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y4, Y5) \
	UNPACK(VPUNPCKLWD, VPUNPCKHWD, Y6, Y7) \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Y0, Y2) \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Y1, Y3) \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Y4, Y6) \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, Y5, Y7) \
	UNPACK(VPUNPCKLQDQ, VPUNPCKHQDQ, Y0, Y4) \
	UNPACK(VPUNPCKLQDQ, VPUNPCKHQDQ, Y1, Y5) \
	UNPACK(VPUNPCKLQDQ, VPUNPCKHQDQ, Y2, Y6) \
	UNPACK(VPUNPCKLQDQ, VPUNPCKHQDQ, Y3, Y7)

// An iteration takes 32 words at SI. The low lanes have the first 16, and the high lanes the others.
#define LOAD_WORDS(offset, narrow, wide) \
	VMOVDQU offset(SI), narrow \
	VINSERTI128 $1, (128+offset)(SI), wide, wide \
	VPSHUFB Y9, wide, wide

#define STORE_WORDS(offset, narrow, wide) \
	VPSHUFB Y9, wide, wide \
	VMOVDQU narrow, offset(SI) \
	VEXTRACTI128 $1, wide, (128+offset)(SI)

// Planes 0 to 3 are at DI, and 4 to 7 at DX. BX is the length of a plane, and AX three times that.
#define LOCATE_PLANES \
	MOVQ CX, BX \
	SHRQ $3, BX \
	LEAQ (BX)(BX*2), AX \
	LEAQ (DI)(BX*4), DX

#define ADVANCE \
	ADDQ $256, SI \
	ADDQ $32, DI \
	ADDQ $32, DX \
	SUBQ $256, CX

// func splitWidePlanes(planes, data *byte, length int)
TEXT ·splitWidePlanes(SB), NOSPLIT, $0-24
	MOVQ planes+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ length+16(FP), CX
	VBROADCASTI128 interleaving<>(SB), Y9
	LOCATE_PLANES

loop:
	LOAD_WORDS(0, X0, Y0)
	LOAD_WORDS(16, X1, Y1)
	LOAD_WORDS(32, X2, Y2)
	LOAD_WORDS(48, X3, Y3)
	LOAD_WORDS(64, X4, Y4)
	LOAD_WORDS(80, X5, Y5)
	LOAD_WORDS(96, X6, Y6)
	LOAD_WORDS(112, X7, Y7)
	TRANSPOSE_PAIRS
	VMOVDQU Y0, (DI)
	VMOVDQU Y4, (DI)(BX*1)
	VMOVDQU Y2, (DI)(BX*2)
	VMOVDQU Y6, (DI)(AX*1)
	VMOVDQU Y1, (DX)
	VMOVDQU Y5, (DX)(BX*1)
	VMOVDQU Y3, (DX)(BX*2)
	VMOVDQU Y7, (DX)(AX*1)
	ADVANCE
	JG loop
	VZEROUPPER
	RET

// func joinWidePlanes(data, planes *byte, length int)
TEXT ·joinWidePlanes(SB), NOSPLIT, $0-24
	MOVQ data+0(FP), SI
	MOVQ planes+8(FP), DI
	MOVQ length+16(FP), CX
	VBROADCASTI128 separation<>(SB), Y9
	LOCATE_PLANES

loop:
	VMOVDQU (DI), Y0
	VMOVDQU (DI)(BX*1), Y1
	VMOVDQU (DI)(BX*2), Y2
	VMOVDQU (DI)(AX*1), Y3
	VMOVDQU (DX), Y4
	VMOVDQU (DX)(BX*1), Y5
	VMOVDQU (DX)(BX*2), Y6
	VMOVDQU (DX)(AX*1), Y7
	TRANSPOSE_PAIRS
	STORE_WORDS(0, X0, Y0)
	STORE_WORDS(16, X4, Y4)
	STORE_WORDS(32, X2, Y2)
	STORE_WORDS(48, X6, Y6)
	STORE_WORDS(64, X1, Y1)
	STORE_WORDS(80, X5, Y5)
	STORE_WORDS(96, X3, Y3)
	STORE_WORDS(112, X7, Y7)
	ADVANCE
	JG loop
	VZEROUPPER
	RET
