#include "textflag.h"

// func flushCacheLines(buffer []byte)
TEXT ·flushCacheLines(SB), NOSPLIT, $0-24
	MOVQ buffer_base+0(FP), SI
	MOVQ buffer_len+8(FP), CX

next:
	CLFLUSH (SI)
	ADDQ    $64, SI
	SUBQ    $64, CX
	JG      next
	MFENCE
	RET

// func readCacheLines(buffer []byte)
TEXT ·readCacheLines(SB), NOSPLIT, $0-24
	MOVQ buffer_base+0(FP), SI
	MOVQ buffer_len+8(FP), CX

next:
	MOVBLZX (SI), AX
	ADDQ    $64, SI
	SUBQ    $64, CX
	JG      next
	LFENCE
	RET
