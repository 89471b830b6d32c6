#include "textflag.h"

// func flushCacheLine(line *cacheLine)
TEXT ·flushCacheLine(SB), NOSPLIT, $0-8
	MOVQ    line+0(FP), AX
	CLFLUSH (AX)
	RET
